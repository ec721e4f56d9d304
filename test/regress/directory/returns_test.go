//go:build regress

package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// AC5. The relay has never heard of the account until its host sends a commit from its absence.
func TestAStrayCommitIsRefusedThoughItsAccountWasNeverLookedUp(t *testing.T) {
	for name, pause := range map[string]time.Duration{"while the feed's word is kept": time.Second, "three hours later": 3 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			w, a := newWorld(t, 1), atptest.NewAccount("returns")
			w.publish(a, w.home)
			time.Sleep(10 * time.Second)
			w.publish(a, w.other)
			time.Sleep(time.Second)
			stray := a.Fork().Post()
			time.Sleep(time.Second)
			w.publish(a, w.home)
			time.Sleep(pause)
			w.home.Send(t, stray.Frame(w.home.Sent().Last().Seq+1), a.Export(0))
			w.requireCommits(a.DID, w.post(a, w.home))
		})
	}
}

// V19. The visit is overruled before the relay reads of it.
func TestAStrayCommitIsRefusedThoughTheVisitWasOverruled(t *testing.T) {
	for name, flags := range map[string][]string{"by the feed": nil, "by a mirror's import": {"--directory-mirror"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, a := &world{directory: newDirectory(t), t: t, home: harness.NewHost(t), other: harness.NewHost(t)}, atptest.NewAccount("recovers")
			var sent []harness.Event
			start := func() {
				w.nodes = harness.StartRelay(t, w.url, 1, flags...)
				require.NoError(t, w.nodes[0].RequestCrawl(t.Context(), w.home.Name))
			}
			if w.publish(a, w.home); flags == nil {
				start()
				sent = append(sent, w.post(a, w.home))
				w.requireCommits(a.DID, sent...)
				w.nodes[0].Stop(t)
				start = func() { w.nodes[0].Start(t); harness.AwaitHealth(t, w.nodes[0]) }
			}
			w.publish(a, w.other)
			w.editLastOf(a, func(op *operation) { op.overruled = true })
			time.Sleep(time.Second)
			stray := a.Fork().Post()
			time.Sleep(time.Second)
			if w.publish(a, w.home); flags != nil {
				for i := range w.ops {
					w.ops[i].at = w.ops[i].at.Add(-100 * time.Hour)
				}
			}
			start()
			time.Sleep(10 * time.Second)
			w.home.Send(t, stray.Frame(w.home.Sent().Last().Seq+1), a.Export(0))
			w.requireCommits(a.DID, append(sent, w.post(a, w.home))...)
		})
	}
}

// AC5. The round trip is older than what the relay reads of the change feed.
func TestAStrayCommitIsRefusedThoughNothingRecordsTheAbsence(t *testing.T) {
	a := atptest.NewAccount("returned long ago")
	w := newWorld(t, 1, a)
	w.noAudits.Store(true)
	w.home.Send(t, a.Fork().Post().Frame(w.home.Sent().Last().Seq+1), nil)
	w.requireCommits(a.DID, w.post(a, w.home))
}

// The commit reaches the relay first, and then waits for a poll that brings the change.
// One that the old host or key signed just after the change would give the relay the same bytes.
func TestASyncStandsInForACommitFromJustBeforeANewIdentity(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*world, *atptest.Account) *harness.Host
		want   []string
	}{
		"a new key": {
			func(w *world, a *atptest.Account) *harness.Host { a.RotateKey(); w.publish(a, w.home); return w.home },
			[]string{harness.Commit, harness.Identity, harness.Sync},
		},
		"a move": {
			func(w *world, a *atptest.Account) *harness.Host { w.publish(a, w.other); return w.other },
			[]string{harness.Commit, harness.Identity, harness.Sync},
		},
		"no change": {
			func(w *world, _ *atptest.Account) *harness.Host { return w.home },
			[]string{harness.Commit, harness.Commit, harness.Commit},
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := atptest.NewAccount("changes")
			w := newWorld(t, 1, a)
			w.requireCommits(a.DID, w.post(a, w.home))
			w.down.Store(true)
			w.post(a, w.home)
			time.Sleep(300 * time.Millisecond)
			host := c.change(w, a)
			w.down.Store(false)
			last := w.post(a, host)
			var got []string
			for _, e := range harness.Follow(t, w.nodes[0].URL, 0).AwaitHead(t, a.DID, last.Head.CID).Of(a.DID) {
				got = append(got, e.Type)
			}
			require.Equal(t, c.want, got)
		})
	}
}
