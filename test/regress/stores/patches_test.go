//go:build regress

package stores

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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
	w.add("DRIFTWOOD_REWRITE_AFTER=10s")
	return w.fillShared(server)
}

func (w *world) fillShared(server *fakebucket.Server) *shared {
	s := &shared{world: w, server: server, guest: atptest.NewAccount("guest")}
	w.directory.Publish(s.guest.DID, s.guest.Document(w.host.URL))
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
		again := late.Load().Clone(s.Context())
		again.Body, _ = again.GetBody() // it cannot fail for bytes
		answer, err := http.DefaultClient.Do(again)
		require.NoError(s, err)
		require.NoError(s, answer.Body.Close())
	}
}

func (s *shared) awaitErased(count uint64) {
	s.await(func(c wire.Cluster) bool { return c.Window.Erased == count && archived(c) })
}

func TestAPatchGoesStraightIntoTheBucketAndNoSweepTakesIt(t *testing.T) {
	w := newWorld(t)
	s := w.share(w.withBucket())
	release := make(chan struct{})
	apply := s.onPatch(func(_ http.ResponseWriter, r *http.Request) bool {
		select {
		case <-release:
		case <-r.Context().Done():
		}
		return false
	})
	require.False(t, holds(w.first, s.authorSecret))
	apply() // so the object is there, and the store has yet to hear of it
	var sweeps atomic.Int64
	s.server.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("versioning") { // it follows the deletions
			sweeps.Add(1)
		}
		require.False(t, r.Method == http.MethodDelete && sweeps.Load() == 0 && strings.HasSuffix(r.URL.Path, ".segment"), "the draft's object is deleted")
		return false
	})
	w.add(storeOnly) // a store begins with a sweep
	w.eventually("a sweep", func() bool { return sweeps.Load() > 0 })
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

// Each fault meets a patch's upload that has no answer yet, and that the bucket has or has not applied.
func TestAFaultInAPatchsUploadLosesNothingAndBringsNothingBack(t *testing.T) {
	t.Parallel()
	cutPower := func(s *shared, between func()) {
		for _, n := range s.nodes {
			n.CutPower(s.T)
		}
		between()
		for _, n := range s.nodes {
			n.Start(s.T)
		}
	}
	restore := func(s *shared, meanwhile func()) {
		backup := filepath.Join(s.TempDir(), "backup")
		s.first.Do(s.T, "backup", backup)
		meanwhile()
		cutPower(s, func() {
			require.NoError(s, os.RemoveAll(filepath.Join(s.first.Data, "sequencer")))
			_, err := harness.Run(s.T, nil, "restore", "--data", s.first.Data, backup)
			require.NoError(s, err)
		})
	}
	for name, fault := range map[string]func(s *shared, uploader *harness.Node){
		"no power":     func(s *shared, _ *harness.Node) { cutPower(s, func() {}) },
		"a new leader": func(s *shared, _ *harness.Node) { s.crash(s.first) },
		"a sweep":      func(s *shared, _ *harness.Node) { s.add(storeOnly) },
		"a long pause": func(_ *shared, uploader *harness.Node) {
			defer uploader.Pause()()
			time.Sleep(6 * time.Minute)
		},
		"a restore":      func(s *shared, _ *harness.Node) { restore(s, func() {}) },
		"a late restore": func(s *shared, _ *harness.Node) { restore(s, func() { s.awaitErased(1) }) },
	} {
		for _, applied := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", applied), func(t *testing.T) {
				w := newWorld(t)
				server := w.withBucket()
				server.KeepVersions(t)
				w.add(noStore, "DRIFTWOOD_REWRITE_AFTER=10s")
				stores := map[string]*harness.Node{"a": w.add(storeOnly, "AWS_ACCESS_KEY_ID=a"), "b": w.add(storeOnly, "AWS_ACCESS_KEY_ID=b")}
				s := w.fillShared(server)
				saved, uploader := w.relayed().Of(w.author.DID, harness.Commit), make(chan *harness.Node, 1)
				apply := s.onPatch(func(answer http.ResponseWriter, r *http.Request) bool {
					_, credential, _ := strings.Cut(r.Header.Get("Authorization"), "Credential=")
					uploader <- stores[credential[:1]]
					return hang(answer, r)
				})
				if applied {
					apply()
				}
				fault(s, <-uploader)
				harness.AwaitHealth(t, w.nodes...)
				w.first.GiveWord(t)
				s.awaitErased(1)
				require.False(t, server.Holds(t, s.guestSecret))
				w.restart(w.first)
				w.first.AwaitEdge(t)
				require.True(t, slices.EqualFunc(saved, w.relayed().Of(w.author.DID, harness.Commit), sameFrame))
				w.first.GiveWord(t)
				w.erase()
				apply()
				require.False(t, server.Holds(t, s.authorSecret))
			})
		}
	}
}
