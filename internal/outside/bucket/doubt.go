package bucket

import (
	"errors"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// LateTime is how long after the client has hung up a server is expected to apply a write, if it ever does.
const LateTime = time.Minute

// doubt sees each try of each request, refuses answers that are not the bucket's, and notes the writes whose outcome is not known.
type doubt struct {
	aws.HTTPClient
	last atomic.Pointer[time.Time]
}

// errPage is how a gateway's notice shows. Taken for success, it would be an empty listing, or a delete that was done.
var errPage = errors.New("the answer is a web page, and not the bucket's")

func (d *doubt) Do(request *http.Request) (*http.Response, error) {
	answer, err := d.send(request)
	if err == nil && answer.StatusCode == http.StatusOK && strings.HasPrefix(answer.Header.Get("Content-Type"), "text/html") {
		return nil, errors.Join(errPage, answer.Body.Close())
	}
	return answer, err
}

func (d *doubt) send(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPut || strings.HasSuffix(request.URL.Path, Probe) {
		return d.HTTPClient.Do(request)
	}
	var sent atomic.Bool
	trace := &httptrace.ClientTrace{WroteRequest: func(wrote httptrace.WroteRequestInfo) { sent.Store(wrote.Err == nil) }}
	answer, err := d.HTTPClient.Do(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	// A gateway that gives up does not speak for the server behind it.
	if err != nil && sent.Load() || err == nil && (answer.StatusCode == http.StatusBadGateway || answer.StatusCode == http.StatusGatewayTimeout) {
		d.last.Store(new(time.Now()))
	}
	return answer, err
}

// Unanswered reports whether a write that was sent whole, and got no answer, may still be applied.
func (b *Bucket) Unanswered() bool {
	last := b.doubt.last.Load()
	return last != nil && time.Since(*last) < LateTime
}
