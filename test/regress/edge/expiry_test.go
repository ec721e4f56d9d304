//go:build regress

package edge

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

const (
	firstVersion  = "/subscribe"
	secondVersion = "/xrpc/network.bsky.jetstream.subscribeEvents"
)

type record struct {
	Micros int64 `json:"time_us"`
	Kind   string
	Error  struct{ Name string }
}

// records returns a function that reads the next message of the first version.
func (w *world) records(query string) func() record {
	conn, input := w.dial(firstVersion + query)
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
func (w *world) tooOld(cursor int64) bool {
	conn, _, _, err := ws.Dial(w.t.Context(), fmt.Sprint("ws://", w.relay.Listen, secondVersion, "?cursor=", cursor))
	if errors.Is(err, ws.StatusError(http.StatusBadRequest)) {
		return true
	}
	require.NoError(w.t, err)
	conn.Close()
	return false
}

// expireOps writes a commit, waits until it has expired, and returns the time of its last op.
func (w *world) expireOps(a *author, count int) (last int64) {
	next := w.records("")
	a.send(a.Commit(a.NewPosts(count)...))
	for count > 0 {
		if r := next(); r.Kind == "commit" {
			last, count = r.Micros, count-1
		}
	}
	harness.Await(w.t, func() error {
		if !w.tooOld(last - 2) {
			return errors.New("the commit has not expired")
		}
		return nil
	})
	return last
}

func TestTheTimeOfAnExpiredOpIsACursorUnlessItCouldSkipThatOp(t *testing.T) {
	w := newWorld(t, "--retention", "10s")
	a := w.author()

	last := w.expireOps(a, 2)
	require.True(t, w.tooOld(last), "it is also the first op's time plus one")
	require.Equal(t, "OutdatedCursor", w.records(fmt.Sprint("?cursor=", last))().Error.Name)
	require.False(t, w.tooOld(last+1))

	last = w.expireOps(a, 1)
	require.True(t, w.tooOld(last-1))
	require.False(t, w.tooOld(last))
	next := w.records(fmt.Sprint("?cursor=", last))
	a.send(a.Post())
	require.Equal(t, "commit", next().Kind)
}

// Stock clients resume at the time of their last message, which here cannot be told from the one before it plus one.
func TestAConsumerResumesAtTheLastOfSeveralOpsThatHaveExpired(t *testing.T) {
	w := newWorld(t, "--retention", "10s")
	var refused error
	if w.tooOld(w.expireOps(w.author(), 2)) {
		refused = errors.New("a consumer that missed nothing is refused")
	}
	testkit.OpenBug(t, "O2", refused)
}
