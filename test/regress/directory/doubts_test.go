//go:build regress

package directory

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func (w *world) restartLeader() {
	var leader int
	harness.Await(w.t, func() error {
		cluster, err := w.nodes[0].Cluster(w.t.Context())
		if err != nil {
			return err
		}
		if leader = slices.IndexFunc(w.nodes, func(n *harness.Node) bool { return n.ClusterAddr == cluster.Leader }); leader < 0 {
			return fmt.Errorf("the leader is %q", cluster.Leader)
		}
		return nil
	})
	w.nodes[leader].Stop(w.t)
	w.nodes[leader].Start(w.t)
	w.nodes[leader].AwaitEdge(w.t)
}

// G23.
func TestTheHostOfALostMoveIsRefusedAfterTwoChangesOfLeader(t *testing.T) {
	for _, before := range []int{0, 1, 2} {
		t.Run(fmt.Sprint(before, " before the next operation"), func(t *testing.T) {
			w, a := newWorld(t, 3), atptest.NewAccount("moves")
			w.publish(a, w.home)
			first := w.post(a, w.home)
			w.requireCommits(a.DID, first)
			time.Sleep(5 * time.Millisecond)
			w.other.Send(t, a.SyncFrame(1), a.Export(0))
			w.publish(a, w.other)
			harness.Follow(t, w.nodes[0].URL, 0).Await(t, "the move", func(h harness.History) bool { return len(h.Of(a.DID, harness.Identity)) > 0 })

			w.loseLastOperation()
			for range before {
				w.restartLeader()
			}
			w.publish(atptest.NewAccount("next"), w.home)
			for range 2 - before {
				w.restartLeader()
			}
			w.nodes[0].AwaitCursor(t, w.other.URL, w.post(a.Fork(), w.other).Seq)
			w.requireCommits(a.DID, first, w.post(a, w.home))
		})
	}
}

func TestTheHostOfADIDWhoseCreationIsLostWaitsUntilItIsRepeated(t *testing.T) {
	w, a := newWorld(t, 1), atptest.NewAccount("lost")
	time.Sleep(5 * time.Millisecond)
	w.publish(a, w.home)
	first := w.post(a, w.home)
	w.requireCommits(a.DID, first)
	w.loseLastOperation()
	time.Sleep(5 * time.Millisecond)
	w.publish(atptest.NewAccount("next"), w.home)
	second := w.post(a, w.home)
	w.nodes[0].AwaitCursor(t, w.home.URL, second.Seq)
	time.Sleep(time.Minute)
	require.Equal(t, first.Head, harness.Follow(t, w.nodes[0].URL, 0).AwaitHead(t, a.DID, first.Head.CID).Head(a.DID))

	w.publish(a, w.home)
	w.requireCommits(a.DID, first, second)
}

// H4.
func TestAStrangerWhoCopiesARevCausesNoSync(t *testing.T) {
	w, a := newWorld(t, 1), atptest.NewAccount("new")
	w.publish(a, w.home)
	w.post(a, w.other)
	first := w.post(a, w.home)
	time.Sleep(time.Minute)
	w.requireCommits(a.DID, first, w.post(a, w.home))
}

// AC3. Neither host lists its accounts.
func TestAnAccountThatMovedToASilentHostIsFoundByItsFormerHostsCommit(t *testing.T) {
	for name, former := range map[string]bool{"a former host": true, "a stranger": false} {
		t.Run(name, func(t *testing.T) {
			w, a := newWorld(t, 1), atptest.NewAccount("moved")
			mark := atptest.NewAccount("first")
			passed := w.post(mark, w.home).Seq
			time.Sleep(10 * time.Second)
			if former {
				w.publish(a, w.other)
			}
			w.publish(a, w.home)
			time.Sleep(time.Second)
			w.post(a, w.other)
			w.home.Send(t, a.SyncFrame(passed), a.Export(0)) // so only its calls show it
			time.Sleep(2 * time.Minute)
			got := harness.Follow(t, w.nodes[0].URL, 0).AwaitHead(t, mark.DID, w.post(mark, w.home).Head.CID)
			require.Equal(t, former, len(got.Of(a.DID, harness.Sync)) == 1)
		})
	}
}

func TestFirstCommitsThatAMoveOvertookGiveASyncThoughTheirReaderRestarts(t *testing.T) {
	for _, c := range []struct {
		restarts bool
		strays   int
	}{{false, 1}, {true, 0}, {true, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w, a := newWorld(t, 1), atptest.NewAccount("moved")
			w.publish(a, w.other)
			w.publish(a, w.home)
			w.post(a, w.other)
			last, left := w.post(a, w.other), a.Fork()
			for range c.strays {
				last = w.post(left, w.other)
			}
			w.awaitHead(a, w.post(a, w.home))
			if w.nodes[0].AwaitCursor(t, w.other.URL, last.Seq); c.restarts {
				w.nodes[0].Kill()
				w.nodes[0].Start(t)
				w.nodes[0].AwaitEdge(t)
			}
			harness.Follow(t, w.nodes[0].URL, 0).Await(t, "a #sync", func(got harness.History) bool { return len(got.Of(a.DID, harness.Sync)) > 0 })
		})
	}
}

func TestCommitsThatANewKeyOvertookGiveASyncThoughTheirReaderRestarts(t *testing.T) {
	for _, c := range []struct{ restarts, writesOn bool }{{false, true}, {false, false}, {true, true}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w, a := newWorld(t, 1), atptest.NewAccount("rotates")
			w.publish(a, w.home)
			time.Sleep(10 * time.Second) // the first sweep is over
			overtaken := []*atptest.Commit{a.Post(), a.Post()}
			a.RotateKey()
			w.publish(a, w.home)
			time.Sleep(time.Second)
			for _, commit := range overtaken {
				w.home.Send(t, commit.Frame(w.home.Sent().Last().Seq+1), a.Export(0))
			}
			if w.nodes[0].AwaitCursor(t, w.home.URL, w.home.Sent().Last().Seq); c.restarts {
				w.nodes[0].Kill()
				w.nodes[0].Start(t)
				w.nodes[0].AwaitEdge(t)
			}
			if !c.writesOn { // its head cannot be verified, so it stays marked
				require.Eventually(t, func() bool { return strings.Contains(w.nodes[0].Metrics(t), "driftwood_cluster_accounts_marked 1") }, time.Minute, time.Second)
				return
			}
			w.post(a, w.home)
			harness.Follow(t, w.nodes[0].URL, 0).Await(t, "a #sync", func(got harness.History) bool { return len(got.Of(a.DID, harness.Sync)) > 0 })
		})
	}
}

// X3.
func TestAnAccountsFirstCommitsGoOutThoughItsRecordIsMinutesLate(t *testing.T) {
	if !harness.Simulated() {
		t.Skip("it takes too long on the real clock")
	}
	w, a := newWorld(t, 1), atptest.NewAccount("early")
	first, second := w.post(a, w.home), w.post(a, w.home)
	w.nodes[0].AwaitCursor(t, w.home.URL, second.Seq)
	time.Sleep(10 * time.Minute)
	w.publish(a, w.home)
	w.requireCommits(a.DID, first, second)
}
