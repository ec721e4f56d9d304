package dst

import (
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// TestPlanning gives the leader's decisions one fault at a time. They must mend it in time and blame
// no other node, and must fail with the symptom once their defence is taken away.
func TestPlanning(t *testing.T) {
	const forever = time.Hour
	for _, c := range []struct {
		name     string
		story    func(*world) (culprit model.NodeID)
		sabotage sabotage
		symptom  string
	}{
		{"a reader dies", func(w *world) model.NodeID {
			r := w.readers[slices.IndexFunc(w.readers, func(r *reader) bool { return r.id == w.leader().sequencer.hosts()[0].Node })]
			r.run.dead = true
			sent := w.sent() + 1
			w.await(2*time.Second, "its hosts are read again", func() bool { return slices.Min(w.oracle.complete[:]) >= sent })
			return r.id
		}, sabotage{hostsStay: true}, "its hosts are read again"},
		{"a store dies", func(w *world) model.NodeID {
			extents := w.leader().sequencer.machine.Extents(func(e *model.Extent) bool { return e.Sealed })
			s := w.serverOf(pick(w, extents[0].Stores))
			s.restartDelay = forever
			s.crash()
			w.await(repairAfter+5*time.Second, "its copies and its vote go to others", func() bool {
				return w.nemesis.plan.reached && !slices.Contains(w.nemesis.plan.voters, s.ID) && w.copiesAvoid(extents[0].ID, s.ID)
			})
			return s.ID
		}, sabotage{nobodyIsLost: true}, "its copies and its vote go to others"},
		{"the leader's disk turns slow", func(w *world) model.NodeID {
			s := w.leader()
			s.syncTime = 300 * ms
			w.await(3*time.Second, "it is demoted", func() bool { return w.seen(s.ID).Degraded != "" && w.leader() != s })
			s.syncTime = 0
			w.await(7*time.Second, "it gets its work back", func() bool { return w.seen(s.ID).Takes(model.Store) })
			return s.ID
		}, sabotage{disksSeemWell: true}, "it is demoted"},
		{"the leader stalls and nobody takes over", func(w *world) model.NodeID {
			for _, s := range w.servers {
				s.process.pausedUntil = w.now + 650*ms
			}
			w.runUntil(w.now + 2*time.Second)
			return 0
		}, sabotage{stallsCount: true}, "wrong verdict"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			script := func(w *world) {
				w.planned, w.nemesis.sparesInstalls = true, true
				w.build(3)
				w.runFor(5*time.Second, 6*time.Second)
				culprit := c.story(w)
				delete(w.oracle.blamed, culprit)
				if len(w.oracle.blamed) > 0 {
					failf("wrong verdict: on %d", slices.Sorted(maps.Keys(w.oracle.blamed)))
				}
			}
			for seed := *first; seed < *first+max(*seeds/6, 1); seed++ {
				_, err := play(seed, sabotage{}, output(t), script)
				require.NoError(t, err)
			}
			var err error
			for seed := *first; err == nil && seed < *first+20; seed++ {
				_, err = play(seed, c.sabotage, io.Discard, script)
			}
			require.ErrorContains(t, err, c.symptom)
		})
	}
}

func (w *world) await(limit time.Duration, what string, done func() bool) {
	for end := w.now + limit; !done(); w.runUntil(w.now + 20*ms) {
		if w.now > end {
			failf("not within %v: %s", limit, what)
		}
	}
}

// seen is a node as the leader has it.
func (w *world) seen(id model.NodeID) (n model.Node) {
	if leader := w.leader(); leader != nil {
		n, _ = leader.sequencer.machine.Summary().View.Node(id)
	}
	return n
}

func (w *world) copiesAvoid(id model.ExtentID, gone model.NodeID) bool {
	leader := w.leader()
	if leader == nil {
		return false
	}
	found := leader.sequencer.machine.Extents(func(e *model.Extent) bool { return e.ID == id })
	return len(slices.DeleteFunc(slices.Clone(found[0].Whole), func(store model.NodeID) bool { return store == gone })) >= model.Copies
}
