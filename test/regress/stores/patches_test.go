//go:build regress

package stores

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// shared is a segment in a bucket, with many events of the author and one of a guest.
type shared struct {
	*world
	server                    *fakebucket.Server
	guest                     *atptest.Account
	authorSecret, guestSecret []byte
}

func (w *world) share(server *fakebucket.Server) *shared {
	s := &shared{world: w, server: server, guest: atptest.NewAccount("guest")}
	w.directory.Publish(s.guest.DID, s.guest.Document(w.host.URL))
	w.add("DRIFTWOOD_REWRITE_AFTER=10s")
	writes := s.guest.NewPosts(1)
	writes[0].Record, s.guestSecret = noise(100)
	w.host.Send(w.T, s.guest.Commit(writes...).Frame(w.host.Sent().Last().Seq+1), nil)
	s.authorSecret = w.send(20, 2000)
	w.relayed()
	w.await(archived)
	w.eventually("an empty store", func() bool { return !holds(w.first, s.authorSecret) })
	require.True(w, server.Holds(w, s.guestSecret))
	return s
}

// onPatch has a fault answer the next upload that has the author's events and not the guest's, and returns what hands that to the server.
func (s *shared) onPatch(fault fakebucket.Fault) (apply func()) {
	var late atomic.Pointer[http.Request]
	s.server.SetFault(func(answer http.ResponseWriter, r *http.Request) bool {
		if s.unconditional && fakebucket.LikeBackblaze(answer, r) {
			return true
		} else if r.Method != http.MethodPut || !strings.HasSuffix(r.URL.Path, ".segment") {
			return false
		}
		body, _ := io.ReadAll(r.Body) // a short one is no patch
		r.Body = io.NopCloser(bytes.NewReader(body))
		again, _ := http.NewRequestWithContext(context.WithoutCancel(r.Context()), r.Method, s.server.URL+r.URL.RequestURI(), bytes.NewReader(body))
		again.Header = r.Header.Clone()
		return bytes.Contains(body, s.authorSecret) && !bytes.Contains(body, s.guestSecret) && late.CompareAndSwap(nil, again) && fault(answer, r)
	})
	s.first.Do(s.T, "accounts", "redact", s.guest.DID, "--yes", "--no-wait")
	s.eventually("the upload", func() bool { return late.Load() != nil })
	return func() {
		answer, err := http.DefaultClient.Do(late.Load())
		require.NoError(s, err)
		require.NoError(s, answer.Body.Close())
	}
}

func (s *shared) awaitErased(count uint64) {
	s.await(func(c wire.Cluster) bool { return c.Window.Erased == count && archived(c) })
}

func TestAPatchGoesStraightIntoTheBucket(t *testing.T) {
	w := newWorld(t)
	s := w.share(w.withBucket())
	release := make(chan struct{})
	s.onPatch(func(_ http.ResponseWriter, r *http.Request) bool {
		select {
		case <-release:
		case <-r.Context().Done():
		}
		return false
	})
	require.False(t, holds(w.first, s.authorSecret))
	close(release)
	s.awaitErased(1)
	require.False(t, s.server.Holds(t, s.guestSecret))
	w.restart(w.first)
	harness.AwaitHealth(t, w.first)
	require.GreaterOrEqual(t, len(w.relayed()), 20)
}

func TestAPatchThatTheBucketRefusesGoesToTheStores(t *testing.T) {
	w := newWorld(t)
	s := w.share(w.withoutConditions())
	s.onPatch(fakebucket.Refuse(http.StatusForbidden, "QuotaExceeded"))
	s.awaitErased(1)
	require.True(t, s.server.Holds(t, s.authorSecret))
	w.erase()
	require.False(t, s.server.Holds(t, s.authorSecret))
}

func TestAPatchThatWasGivenUpCannotArriveAfterALaterErasure(t *testing.T) {
	w := newWorld(t)
	s := w.share(w.withBucket())
	apply := s.onPatch(hang)
	w.crash(w.first)
	s.awaitErased(1)
	w.erase()
	apply()
	require.False(t, s.server.Holds(t, s.authorSecret))
}

func TestAPatchThatCannotBeStoppedIsNamedByALaterErasureOnly(t *testing.T) {
	w := newWorld(t)
	s := w.share(w.withoutConditions())
	apply := s.onPatch(hang)
	w.crash(w.first)
	s.awaitErased(1)
	_, err := w.first.Try(t, "accounts", "redact", w.author.DID, "--yes")
	require.ErrorContains(t, err, "got no answer")
	apply()
	require.True(t, s.server.Holds(t, s.authorSecret))
	require.EqualValues(t, 1, w.status().Window.Erased)
}
