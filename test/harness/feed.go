package harness

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"
)

// Feed is one connection to subscribeRepos. It does not redial. It is safe for concurrent use.
type Feed struct {
	mu      sync.Mutex
	history History
	ended   error
	changed chan struct{}
}

// Subscribe reads the stream of a relay or a host, after a cursor, until the test ends.
func Subscribe(t *testing.T, url string, cursor int64) *Feed {
	t.Helper()
	conn, err := dialFeed(t.Context(), url, cursor)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	f := &Feed{changed: make(chan struct{})}
	go f.read(conn)
	return f
}

func (f *Feed) read(conn io.ReadWriter) {
	for {
		var e Event
		frame, err := wsutil.ReadServerBinary(conn)
		if err == nil {
			e, err = Decode(frame)
		}
		if !f.add(e, err) {
			return
		}
	}
}

// add takes an event, or the error that ends the feed.
func (f *Feed) add(e Event, err error) (goesOn bool) {
	if errors.Is(err, errHalt) {
		return true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ended = err; err == nil {
		f.history = append(f.history, e)
	}
	close(f.changed)
	f.changed = make(chan struct{})
	return err == nil
}

func (f *Feed) state() (History, <-chan struct{}, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clip(f.history), f.changed, f.ended
}

// History returns the events so far.
func (f *Feed) History() History {
	history, _, _ := f.state()
	return history
}

// Await returns the events so far, once they meet a condition.
func (f *Feed) Await(t *testing.T, what string, met func(History) bool) History {
	t.Helper()
	timeout := time.After(Patience)
	for {
		history, changed, err := f.state()
		if met(history) {
			return history
		}
		if err == nil {
			select {
			case <-changed:
			case <-timeout:
				err = errors.New("it did not come")
			}
		}
		require.NoError(t, err, "waiting for %s, after %d events that end with %v", what, len(history), history[max(0, len(history)-5):])
	}
}

// AwaitRefusal waits until the stream ends with a named error, before any event.
func (f *Feed) AwaitRefusal(t *testing.T, name string) {
	t.Helper()
	Await(t, func() error {
		history, _, ended := f.state()
		require.Empty(t, history)
		if ended == nil {
			return errors.New("the stream is still open")
		}
		require.ErrorContains(t, ended, name)
		return nil
	})
}

// AwaitHead waits until a #commit or a #sync has brought an account to a commit.
func (f *Feed) AwaitHead(t *testing.T, did, commit string) History {
	t.Helper()
	return f.Await(t, did+" at "+commit, func(h History) bool { return h.Head(did).CID == commit })
}

// AwaitStatus waits until an account's last #account has a status, or with "" is active.
func (f *Feed) AwaitStatus(t *testing.T, did, status string) History {
	t.Helper()
	return f.Await(t, fmt.Sprintf("%s with status %q", did, status), func(h History) bool {
		last := h.Of(did, Account).Last()
		return last.Status == status && last.Active == (status == "")
	})
}

// AwaitAbsent waits until an account's last #account says that it is inactive, and gives no reason.
func (f *Feed) AwaitAbsent(t *testing.T, did string) History {
	t.Helper()
	return f.Await(t, did+" to be absent", func(h History) bool {
		last := h.Of(did, Account).Last()
		return last.Seq != 0 && !last.Active && last.Status == ""
	})
}

// RequireReplay checks that each node's feed begins with the same bytes as a history.
func RequireReplay(t *testing.T, history History, nodes ...*Node) {
	t.Helper()
	require.NotEmpty(t, history)
	for _, n := range nodes {
		replay := Subscribe(t, n.URL, 0).Await(t, "the replay", func(h History) bool { return len(h) >= len(history) })
		for i, e := range history {
			require.Equal(t, e.Frame, replay[i].Frame, "%s replays %v as %v", n.URL, e, replay[i])
		}
	}
}
