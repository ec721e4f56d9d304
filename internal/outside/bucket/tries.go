package bucket

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"

	"driftwood.example/driftwood/internal/system/work"
)

// tries sees each try of each request, refuses answers that are not the bucket's, and notes the writes whose outcome is not known.
type tries struct {
	aws.HTTPClient
	unanswered atomic.Uint64
}

// errPage is how a gateway's notice shows. Taken for success, it would be an empty listing, or a delete that was done.
var errPage = errors.New("the answer is not the bucket's")

// Do leaves the bytes of objects, read or written, for the caller to check.
func (d *tries) Do(request *http.Request) (*http.Response, error) {
	answer, err := d.send(request)
	if err != nil || answer.StatusCode != http.StatusOK || request.Method == http.MethodPut || request.Header.Get("Range") != "" {
		return answer, err
	}
	body, err := io.ReadAll(answer.Body)
	if err = errors.Join(err, answer.Body.Close()); err != nil {
		return nil, err
	}
	name := rootOf(body)
	if !strings.HasSuffix(name, "Result") && name != "VersioningConfiguration" && (request.Method != http.MethodDelete || len(body) > 0) {
		return nil, errPage
	}
	answer.Body = io.NopCloser(bytes.NewReader(body))
	if len(body) > longAnswer {
		answer.Body = &inSlot{Reader: answer.Body}
	}
	return answer, nil
}

// A longAnswer takes the SDK a millisecond to parse, and a page of a listing takes it twenty.
const longAnswer = 16 << 10

// inSlot has its reader compute in a slot until it is closed.
type inSlot struct {
	io.Reader
	slot   *work.Slot
	closed bool
}

func (s *inSlot) Read(part []byte) (int, error) {
	if s.closed {
		return 0, http.ErrBodyReadAfterClose
	} else if s.slot == nil {
		s.slot = new(work.Enter(work.Upkeep))
	}
	*s.slot = s.slot.Renew()
	return s.Reader.Read(part)
}

func (s *inSlot) Close() error {
	if s.slot != nil {
		s.slot.Leave()
	}
	s.slot, s.closed = nil, true
	return nil
}

// rootOf returns "" for what is not XML.
func rootOf(body []byte) string {
	tokens := xml.NewDecoder(bytes.NewReader(body))
	for {
		token, err := tokens.Token()
		if root, found := token.(xml.StartElement); found || err != nil {
			return root.Name.Local
		}
	}
}

func (d *tries) send(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPut || strings.HasSuffix(request.URL.Path, Probe) {
		return d.HTTPClient.Do(request)
	}
	if permit, ok := request.Context().Value(permitKey{}).(func(context.Context) error); ok && request.Body != nil {
		ctx := request.Context()
		request = request.WithContext(ctx)
		request.Body = permitted{request.Body, func() error { return permit(ctx) }}
	}
	var sent atomic.Bool
	trace := &httptrace.ClientTrace{WroteRequest: func(wrote httptrace.WroteRequestInfo) { sent.Store(wrote.Err == nil) }}
	answer, err := d.HTTPClient.Do(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	// A gateway that gives up does not speak for the server behind it.
	if err != nil && sent.Load() || err == nil && (answer.StatusCode == http.StatusBadGateway || answer.StatusCode == http.StatusGatewayTimeout) {
		d.unanswered.Add(1)
	}
	return answer, err
}

// Unanswered counts the writes that were sent whole and got no answer. Each may be applied at any later time.
func (b *Bucket) Unanswered() uint64 { return b.tries.unanswered.Load() }

type permitKey struct{}

// WithPermit has each write ask just before each part of it is sent. An error cuts the write short, so that no server applies it.
func WithPermit(ctx context.Context, permit func(context.Context) error) context.Context {
	return context.WithValue(ctx, permitKey{}, permit)
}

type permitted struct {
	io.ReadCloser
	permit func() error
}

func (p permitted) Read(part []byte) (int, error) {
	n, err := p.ReadCloser.Read(part)
	if n > 0 {
		if refusal := p.permit(); refusal != nil {
			return 0, refusal
		}
	}
	return n, err
}
