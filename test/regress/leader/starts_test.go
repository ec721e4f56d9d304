//go:build regress

package leader

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/test/harness"
)

func (w *world) cutAllPower() {
	for _, n := range w.nodes {
		n.CutPower(w.t)
	}
}

// K7.
func TestAfterAPowerCutVotersWaitOnlyForAnAddressThatTheyHaveNeverRunBeside(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(3))
	w.addAuthors(1)
	extend := func(n *node, addr string) { n.Join = append(slices.Clip(n.Join), addr) }
	unused, unknown := harness.FreeAddress(t), harness.FreeAddress(t)
	for _, n := range w.nodes {
		n.Kill()
		extend(n, unused)
		w.start(n)
		w.requireFlow(n)
		w.awaitHealth(w.nodes...)
	}
	time.Sleep(time.Second)
	w.cutAllPower()
	w.start(w.nodes...)
	w.requireFlow(w.nodes[0])

	w.cutAllPower()
	for _, n := range w.nodes {
		extend(n, unknown)
	}
	w.start(w.nodes...)
	time.Sleep(time.Minute)
	for _, n := range w.nodes {
		require.ErrorContains(t, n.Health(t.Context()), "waits for an answer")
		require.Contains(t, n.Output(), "waits for an answer from "+unknown)
	}
	for _, n := range w.nodes[:2] {
		n.Do(t, "cluster", "skip-recovery", "--yes")
	}
	w.requireFlow(w.nodes[2])
}

// Y12.
func TestAMemberThatMovesToADownVotersAddressIsHealthyAndTakesNoSeat(t *testing.T) {
	w := newWorld(t, append(alike(3), "edge"))
	w.addAuthors(1)
	voter, edge := w.nodes[2], w.nodes[3]
	w.requireFlow(edge)
	voter.Kill()
	edge.Stop(t)
	edge.ClusterAddr, edge.addr = voter.ClusterAddr, voter.addr
	w.start(edge)
	w.awaitHealth(edge)
	w.requireFlow(edge)
	require.Equal(t, 3, model.Count(w.status(edge).Nodes, func(m admin.Member) bool { return m.Voter }))
}

// Each event is dated between its host's send and a consumer's receipt, and no seq passes the time.
func TestWrongClocksAmongFaultsMisdateNoEvent(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(3))
	w.addAuthors(3)
	random := rand.New(rand.NewPCG(harness.Seed(), 0))
	all := spans{}
	w.requireFlow(w.nodes[0])
	for range 12 {
		n := w.nodes[random.IntN(len(w.nodes))]
		n.Machine(t).SetClock([]time.Duration{0, 0, 20 * time.Second, -20 * time.Second, time.Hour, -time.Hour, 24 * time.Hour}[random.IntN(7)])
		mend := func() {}
		switch random.IntN(5) {
		case 0:
			w.cutAllPower()
			w.start(w.nodes...)
		case 1:
			n.CutPower(t)
			mend = func() { w.start(n) }
		case 2:
			w.cut(n.addr, w.nodes[0].addr, w.nodes[1].addr, w.nodes[2].addr)
			mend = w.mend
		case 3:
			mend = n.Pause()
		}
		sent := time.Now()
		var events []harness.Event
		for range 10 {
			events = append(events, w.authors[random.IntN(len(w.authors))].post(t))
			time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
		}
		mend()
		history := w.requireFlow(n)
		require.LessOrEqual(t, history.Last().Seq, model.SeqAt(time.Now()))
		for _, e := range events {
			all[e.DID+e.Rev] = span{sent, time.Now()}
		}
		w.awaitHealth(w.nodes...)
	}
	w.requireDatesWithin(all, 2*time.Second, time.Second)
}
