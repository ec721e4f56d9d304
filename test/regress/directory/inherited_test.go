//go:build regress

package directory

import (
	"fmt"
	"testing"
	"time"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// withEitherReader runs a story twice. Its handOver waits until the cursor has passed a host's events, and in one run then restarts the relay.
func withEitherReader(t *testing.T, story func(w *world, handOver func(*harness.Host))) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			w := newWorld(t, 1)
			story(w, func(host *harness.Host) {
				if w.nodes[0].AwaitCursor(t, host.URL, host.Sent().Last().Seq); restarts {
					w.nodes[0].Kill()
					w.nodes[0].Start(t)
					w.nodes[0].AwaitEdge(t)
				}
			})
		})
	}
}

func TestAStrangersCommitsThatWereSetAsideCauseNoSync(t *testing.T) {
	withEitherReader(t, func(w *world, handOver func(*harness.Host)) {
		a := atptest.NewAccount("new")
		w.publish(a, w.home)
		w.post(a, w.other)
		first := w.post(a, w.home)
		w.requireCommits(a.DID, first)
		handOver(w.other)
		time.Sleep(time.Minute)
		w.requireCommits(a.DID, first, w.post(a, w.home))
	})
}

// Their audit logs take a minute to read, which is longer than any reader keeps a frame.
func TestAStrangerWithManyAccountsCausesNoSync(t *testing.T) {
	withEitherReader(t, func(w *world, handOver func(*harness.Host)) {
		accounts := make([]*atptest.Account, 600)
		for i := range accounts {
			accounts[i] = atptest.NewAccount(fmt.Sprint("new", i))
			w.publish(accounts[i], w.home)
		}
		for _, a := range accounts {
			w.post(a, w.other)
		}
		firsts := map[*atptest.Account]harness.Event{}
		for i := 0; i < len(accounts); i += 10 {
			firsts[accounts[i]] = w.post(accounts[i], w.home)
		}
		handOver(w.other)
		time.Sleep(3 * time.Minute)
		for a, first := range firsts {
			w.requireCommits(a.DID, first, w.post(a, w.home))
		}
	})
}

func TestCommitsThatAMoveOvertookGiveASyncThoughTheFirstIsDaysOld(t *testing.T) {
	for _, chainBegun := range []bool{false, true} {
		t.Run(fmt.Sprint("chainBegun=", chainBegun), func(t *testing.T) {
			withEitherReader(t, func(w *world, handOver func(*harness.Host)) {
				a := w.moveAfterAnOldCommit()
				if w.post(a, w.other); chainBegun {
					w.awaitHead(a, w.post(a, w.home))
				}
				if handOver(w.other); !chainBegun {
					time.Sleep(time.Minute)
					w.post(a, w.home)
				}
				harness.Follow(w.t, w.nodes[0].URL, 0).Await(w.t, "a #sync", func(got harness.History) bool { return len(got.Of(a.DID, harness.Sync)) > 0 })
			})
		})
	}
}

func TestAFormerHostsCommitsGiveASyncThoughAuditLogsKeepFailing(t *testing.T) {
	withEitherReader(t, func(w *world, handOver func(*harness.Host)) {
		w.auditsFail.Store(true)
		a := w.moveAfterAnOldCommit()
		w.post(a, w.other)
		w.awaitHead(a, w.post(a, w.home))
		handOver(w.other)
		harness.Follow(w.t, w.nodes[0].URL, 0).Await(w.t, "a #sync", func(got harness.History) bool { return len(got.Of(a.DID, harness.Sync)) > 0 })
	})
}

func TestAStrayThatWasSetAsideCausesNoSync(t *testing.T) {
	withEitherReader(t, func(w *world, handOver func(*harness.Host)) {
		a := atptest.NewAccount("moved")
		w.publish(a, w.other)
		w.publish(a, w.home)
		w.post(a.Fork(), w.other)
		handOver(w.other)
		time.Sleep(time.Minute)
		w.requireCommits(a.DID, w.post(a, w.home))
	})
}

// moveAfterAnOldCommit returns an account that has left the other host, which has since sent a commit from before the replay window.
func (w *world) moveAfterAnOldCommit() *atptest.Account {
	a := atptest.NewAccount("moved")
	w.publish(a, w.other)
	w.publish(a, w.home)
	a.Now = func() time.Time { return time.Now().Add(-100 * time.Hour) }
	w.post(a, w.other)
	a.Now = time.Now
	return a
}

func TestCommitsThatCameBeforeTheirKeyOrTheirMoveGoOut(t *testing.T) {
	for _, moves := range []bool{false, true} {
		t.Run(fmt.Sprint("moves=", moves), func(t *testing.T) {
			withEitherReader(t, func(w *world, handOver func(*harness.Host)) {
				a := atptest.NewAccount("early")
				w.publish(a.Fork(), w.home)
				first := w.post(a, w.home)
				w.requireCommits(a.DID, first)
				time.Sleep(10 * time.Second)
				host := w.other
				if !moves {
					a.RotateKey()
					host = w.home
				}
				second, third := w.post(a, host), w.post(a, host)
				handOver(host)
				time.Sleep(5 * time.Second)
				fourth := w.post(a, host)
				time.Sleep(5 * time.Second)
				w.publish(a, host)
				w.requireCommits(a.DID, first, second, third, fourth, w.post(a, host))
			})
		})
	}
}
