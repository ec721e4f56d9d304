// Package worker lets one coordinator drive network parts and pools of consumers over HTTP, in this process or on other machines.
// A worker serves only the simulator's data and a fixed set of calls. It dials only the addresses on its own command line.
package worker

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"driftwood.example/driftwood/internal/sim/certs"
)

const (
	maxRequest = 64 << 20
	// callTimeout leaves a stuck connection for a new one, long before TCP would. bulkTimeout is for records.
	callTimeout = 10 * time.Second
	bulkTimeout = 5 * time.Minute
)

var httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: certs.Client()}}

// ErrRefused is wrapped by the error of a call that the worker answered and would not carry out.
// A call that failed in any other way may be made again.
var ErrRefused = errors.New("refused")

// nothing is the body of a call or an answer that has none.
type nothing bool

// handle serves one call, whose request and answer are gobs.
func handle[Request, Answer any](mux *http.ServeMux, name string, serve func(Request) (Answer, error)) {
	mux.HandleFunc("POST /control/"+name, func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := gob.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest)).Decode(&request); err != nil {
			http.Error(w, "the request is not from this version of driftsim: "+err.Error(), http.StatusBadRequest)
			return
		}
		answer, err := serve(request)
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		_ = encode(gob.NewEncoder(w), &answer) // the caller sees an answer that is cut short
	})
}

// newMux serves the calls that every worker has. It calls exit when the coordinator has finished with the worker.
func newMux(exit func()) *http.ServeMux {
	mux := http.NewServeMux()
	handle(mux, "clock", func(nothing) (int64, error) { return time.Now().UnixMicro(), nil })
	handle(mux, "exit", func(nothing) (nothing, error) { exit(); return false, nil })
	return mux
}

// Client reaches one worker.
type Client struct {
	// Address is NAME:PORT.
	Address string
	TLS     bool
	// Clock is how far the worker's clock is ahead of ours, in microseconds, as of the last SyncClock.
	Clock int64
	// ClockError is the most by which that measurement can be wrong.
	ClockError time.Duration
}

func (c *Client) String() string { return c.Address }

// URL is the worker's address with its scheme.
func (c *Client) URL() string { return certs.URL(c.Address, c.TLS) }

func call[Answer any](ctx context.Context, c *Client, name string, request any) (Answer, error) {
	return callWithin[Answer](ctx, callTimeout, c, name, request)
}

func callWithin[Answer any](ctx context.Context, timeout time.Duration, c *Client, name string, request any) (answer Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(request); err != nil {
		return answer, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL()+"/control/"+name, &body)
	if err != nil {
		return answer, err
	}
	response, err := httpClient.Do(post)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 1000))
		return answer, fmt.Errorf("%s %w %s: %s", c.Address, ErrRefused, name, bytes.TrimSpace(text))
	}
	if err := decode(gob.NewDecoder(response.Body), &answer); err != nil {
		return answer, fmt.Errorf("read the answer of %s to %s: %w", c.Address, name, err)
	}
	return answer, nil
}

func (c *Client) tell(ctx context.Context, name string, request any) error {
	_, err := call[nothing](ctx, c, name, request)
	return err
}

// Begin starts the worker's schedule, with time zero at start on our clock.
func (c *Client) Begin(ctx context.Context, start time.Time) error {
	return c.tell(ctx, "begin", start.UnixMicro()+c.Clock)
}

// Exit ends the worker.
func (c *Client) Exit(ctx context.Context) error { return c.tell(ctx, "exit", nothing(false)) }
