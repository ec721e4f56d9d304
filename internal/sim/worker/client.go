// Package worker lets one coordinator drive network parts and pools of consumers over HTTP, in this process or on other machines.
// A worker serves only the simulator's data and a fixed set of calls. It dials only the addresses on its own command line.
package worker

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"
)

const (
	maxRequest  = 64 << 20
	clockProbes = 16
	callTimeout = 5 * time.Minute
)

var httpClient = &http.Client{Transport: &http.Transport{}, Timeout: callTimeout}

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
		_ = gob.NewEncoder(w).Encode(answer) // the caller sees an answer that is cut short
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
	// Clock is how far the worker's clock is ahead of ours, in microseconds, as of the last SyncClock.
	Clock int64
}

func call[Answer any](ctx context.Context, c *Client, name string, request any) (answer Answer, err error) {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(request); err != nil {
		return answer, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Address+"/control/"+name, &body)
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
		return answer, fmt.Errorf("%s refused %s: %s", c.Address, name, bytes.TrimSpace(text))
	}
	if err := gob.NewDecoder(response.Body).Decode(&answer); err != nil {
		return answer, fmt.Errorf("read the answer of %s to %s: %w", c.Address, name, err)
	}
	return answer, nil
}

func (c *Client) tell(ctx context.Context, name string, request any) error {
	_, err := call[nothing](ctx, c, name, request)
	return err
}

// SyncClock sets Clock from the quickest of several round trips. It is wrong by at most half of that trip.
func (c *Client) SyncClock(ctx context.Context) error {
	quickest := time.Duration(math.MaxInt64)
	for range clockProbes {
		sent := time.Now()
		theirs, err := call[int64](ctx, c, "clock", nothing(false))
		if err != nil {
			return err
		}
		if trip := time.Since(sent); trip < quickest {
			quickest, c.Clock = trip, theirs-sent.Add(trip/2).UnixMicro()
		}
	}
	return nil
}

// ResyncClock measures the clock again after a run, and sets Clock to the mean of the two. It returns how far they differed.
func (c *Client) ResyncClock(ctx context.Context) (time.Duration, error) {
	before := c.Clock
	err := c.SyncClock(ctx)
	drift := c.Clock - before
	c.Clock = before + drift/2
	return (time.Duration(drift) * time.Microsecond).Abs(), err
}

// Begin starts the worker's schedule, with time zero at start on our clock.
func (c *Client) Begin(ctx context.Context, start time.Time) error {
	return c.tell(ctx, "begin", start.UnixMicro()+c.Clock)
}

// Exit ends the worker.
func (c *Client) Exit(ctx context.Context) error { return c.tell(ctx, "exit", nothing(false)) }
