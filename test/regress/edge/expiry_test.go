//go:build regress

package edge

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

const (
	firstVersion  = "/subscribe"
	secondVersion = "/xrpc/network.bsky.jetstream.subscribeEvents"
)

type record struct {
	Commit struct{ Rev string }
	Micros int64 `json:"time_us"`
	Kind   string
	Error  struct{ Name string }
	// Payload is that of the second version.
	Payload struct {
		Seq  int64
		RKey string
	}
}

// records returns a function that reads the next message of the first version.
func (w *world) records(query string) func() record { return w.messages(firstVersion + query) }

func (w *world) messages(target string) func() record {
	conn, input := w.dial(target)
	return func() (r record) {
		require.NoError(w.t, conn.SetReadDeadline(time.Now().Add(harness.Patience)))
		text, err := wsutil.ReadServerText(struct {
			io.Reader
			io.Writer
		}{input, conn})
		require.NoError(w.t, err)
		require.NoError(w.t, json.Unmarshal(text, &r))
		return r
	}
}

// tooOld reports whether the second version refuses a cursor.
func (w *world) tooOld(cursor int64, filter ...string) bool {
	conn, _, _, err := ws.Dial(w.t.Context(), fmt.Sprint("ws://", w.relay.Listen, secondVersion, "?cursor=", cursor, strings.Join(filter, "")))
	if errors.Is(err, ws.StatusError(http.StatusBadRequest)) {
		return true
	}
	require.NoError(w.t, err)
	conn.Close()
	return false
}

// expireOps writes a commit, waits until it has expired, and returns the time of its last op.
func (w *world) expireOps(a *author, count int) (times []int64) {
	next := w.records("")
	a.send(a.Commit(a.NewPosts(count)...))
	for count > 0 {
		if r := next(); r.Kind == "commit" {
			times, count = append(times, r.Micros), count-1
		}
	}
	harness.Await(w.t, func() error {
		if !w.tooOld(times[0] - 1) {
			return errors.New("the commit has not expired")
		}
		return nil
	})
	return times
}

// Stock clients resume at the time of their last message, and others at that plus one.
func TestOnlyAConsumerThatHasTheLastExpiredOpGoesOn(t *testing.T) {
	w := newWorld(t, "--retention", "10s")
	a := w.author()
	for _, ops := range []int{2, 1} {
		times := w.expireOps(a, ops)
		last := times[ops-1]
		for _, lacking := range []int64{times[0] - 1, times[0] + 1, last - 1}[:2*ops-1] {
			require.True(t, w.tooOld(lacking))
			require.Equal(t, "OutdatedCursor", w.records(fmt.Sprint("?cursor=", lacking))().Error.Name)
		}
		require.False(t, w.tooOld(last))
		require.False(t, w.tooOld(last+1))
		next := w.records(fmt.Sprint("?cursor=", last))
		a.send(a.Post())
		require.Equal(t, "commit", next().Kind)
	}
}
