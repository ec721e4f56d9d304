package origin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/role/edge/follow"
)

const (
	// idleConnections carry a replay's reads ahead, which would otherwise each pay for a handshake.
	idleConnections = 64
	// misdirections in a row make a call fail.
	misdirections = 32
	// A call ends once nothing has come for so long. A read of history may wait for a bucket, and the others for an election.
	readPatience, patience = 20 * time.Second, 3 * time.Second
)

// Link makes calls to the origin, and follows no redirect with the key. It is safe for concurrent use.
type Link struct {
	URL            string
	key, userAgent string
	transport      *http.Transport
}

// NewLink takes a URL with no path.
func NewLink(url, key, userAgent string) *Link {
	return &Link{url, key, userAgent, &http.Transport{
		DialContext: (&net.Dialer{Timeout: patience}).DialContext, TLSHandshakeTimeout: patience, ResponseHeaderTimeout: time.Minute,
		MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: time.Minute, DisableCompression: true, ReadBufferSize: 64 << 10,
	}}
}

// RoundTrip tries again where a balancer has led to another of its followers. A request with a body needs GetBody.
func (l *Link) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(follow.FollowsHeader, l.URL)
	for try := 1; ; try++ {
		answer, err := l.transport.RoundTrip(r)
		if err != nil || answer.StatusCode != http.StatusMisdirectedRequest || try == misdirections {
			return answer, err
		}
		answer.Body.Close()
		if r = r.Clone(r.Context()); r.GetBody != nil {
			r.Body, _ = r.GetBody() // it is in memory
		}
	}
}

// Sign makes a request the follower's.
func (l *Link) Sign(r *http.Request) {
	r.Header.Set("Authorization", "Bearer "+l.key)
	r.Header.Set("User-Agent", l.userAgent)
}

// Refusal is an answer other than 200.
type Refusal struct {
	Status  int    `json:"-"`
	Name    string `json:"error"`
	Message string `json:"message"`
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("the origin answers %d %.200q", r.Status, cmp.Or(r.Message, http.StatusText(r.Status)))
}

// ofKey reports that the origin itself has turned this follower away.
func (r *Refusal) ofKey() bool {
	return (r.Status == http.StatusUnauthorized || r.Status == http.StatusForbidden) && r.Name != ""
}

// lasts reports one that no later try is likely to change.
func (r *Refusal) lasts() bool {
	passing := []int{http.StatusTooManyRequests, http.StatusRequestTimeout, http.StatusMisdirectedRequest}
	return r.Status == http.StatusNotImplemented || r.Status < 500 && !slices.Contains(passing, r.Status)
}

// Advice says what to do about one that lasts.
func (r *Refusal) Advice() string {
	if r.ofKey() {
		return "--follow-key-file needs a key from `driftwood keys add NAME --follow` at the origin"
	}
	return "--follow needs the public port of a driftwood edge or follower, of this release or a later one"
}

var errSilent = errors.New("the origin does not answer")

// each visits the answers of a call.
func each[Q, A any](ctx context.Context, l *Link, call follow.Call[Q, A], request Q, patience time.Duration, visit func(*A) error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	silence := time.AfterFunc(patience, func() {
		end(errSilent)
		l.transport.CloseIdleConnections() // they may all lead to the same dead node
	})
	defer silence.Stop()
	body, err := l.post(ctx, call.Name, codec.Marshal(request))
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer body.Close()
	answers := codec.NewDecoder(watched{body, func() { silence.Reset(patience) }})
	for {
		answer := new(A)
		if err := answers.Decode(answer); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		} else if err := visit(answer); err != nil {
			return err
		}
	}
}

// ask makes a call that has one answer.
func ask[Q, A any](ctx context.Context, l *Link, call follow.Call[Q, A], request Q, patience time.Duration) (answer *A, err error) {
	err = each(ctx, l, call, request, patience, func(a *A) error { answer = a; return nil })
	if answer == nil {
		return nil, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	return answer, nil
}

func (l *Link) post(ctx context.Context, name string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.URL+follow.Prefix+"/"+name, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	l.Sign(request)
	request.Header.Set("Content-Type", follow.MediaType)
	request.Header["Idempotency-Key"] = nil // so it is sent again if its idle connection had been closed
	answer, err := l.RoundTrip(request)
	if err != nil {
		return nil, err
	} else if answer.StatusCode == http.StatusOK && answer.Header.Get("Content-Type") == follow.MediaType {
		return answer.Body, nil
	}
	if answer.StatusCode >= 500 {
		defer l.transport.CloseIdleConnections() // a balancer may lead the next one to a better node
	}
	defer answer.Body.Close()
	refusal := &Refusal{Status: answer.StatusCode}
	_ = json.NewDecoder(io.LimitReader(answer.Body, 4<<10)).Decode(refusal) // a proxy's has no JSON
	return nil, refusal
}

// watched tells of each read.
type watched struct {
	io.Reader
	read func()
}

func (w watched) Read(p []byte) (int, error) {
	defer w.read()
	return w.Reader.Read(p)
}
