package dst

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// TestOutages bounds, in simulated time, how long one fault leaves three voters
// without a leader that commits. A slow apply may add its own length, and no more.
func TestOutages(t *testing.T) {
	const forever = time.Hour
	only := func(s *server) func(model.NodeID) bool { return func(id model.NodeID) bool { return id == s.ID } }
	for _, c := range []struct {
		name  string
		limit time.Duration
		fault func(w *world, leader *server)
	}{
		{"leader dies", time.Second, func(_ *world, s *server) { s.restartDelay = forever; s.crash() }},
		{"leader is not heard", time.Second, func(w *world, s *server) { w.nemesis.cut(only(s), true, false, forever) }},
		{"leader does not hear", 1500 * ms, func(w *world, s *server) { w.nemesis.cut(only(s), false, true, forever) }},
		{"leader's disk stalls", 1500 * ms, func(_ *world, s *server) { s.slowUntil = forever }},
		{"leader hands over", 100 * ms, func(w *world, s *server) { w.nemesis.handOver(s) }},
		{"leader dies and all disks are slow", 3 * time.Second, func(w *world, leader *server) {
			for _, s := range w.servers {
				s.syncTime = 450 * ms
			}
			leader.restartDelay = forever
			leader.crash()
		}},
		{"all restart", time.Second, func(w *world, _ *server) {
			for _, s := range w.servers {
				s.crash()
			}
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			var outages []time.Duration
			eachSteadyGroup(t, func(w *world, leader *server) {
				began, term := w.now, w.oracle.term
				w.nemesis.slowSpells = slices.DeleteFunc(w.nemesis.slowSpells, func(s spell) bool { return s.end <= began })
				c.fault(w, leader)
				for w.oracle.term == term && w.now < began+20*time.Second {
					w.runUntil(w.now + ms)
				}
				outage := w.now - began
				for _, s := range w.nemesis.slowSpells {
					outage -= min(s.end, w.now) - max(s.start, began)
				}
				outages = append(outages, outage)
			})
			slices.Sort(outages)
			t.Logf("median %v, 99th percentile %v, worst %v", outages[len(outages)/2], outages[len(outages)*99/100], slices.Max(outages))
			require.Less(t, slices.Max(outages), c.limit)
		})
	}
}

func TestAFollowersTroubleCostsNoElection(t *testing.T) {
	t.Parallel()
	eachSteadyGroup(t, func(w *world, leader *server) {
		term, follower := w.oracle.term, w.servers[int(leader.ID)%3]
		follower.restartDelay = w.between(0, 500*ms)
		follower.crash()
		w.runUntil(w.now + time.Second)
		w.nemesis.cut(func(id model.NodeID) bool { return id == follower.ID }, false, true, w.now+time.Second)
		w.runUntil(w.now + 1500*ms)
		if status := follower.sequencer.Core.Status(); status.Term != term || status.Leader != leader.ID || status.Waiting != "" {
			failf("term %d of %d did not last: %+v", term, leader.ID, status)
		}
	})
}

func eachSteadyGroup(t *testing.T, script func(w *world, leader *server)) {
	eachGroup(t, 0, script)
	eachGroup(t, slowApplies, script)
}

func eachGroup(t *testing.T, share float64, script func(w *world, leader *server)) {
	for seed := *first; seed < *first+*seeds; seed++ {
		_, err := play(seed, sabotage{}, io.Discard, func(w *world) {
			w.build(3)
			w.nemesis.slowApplies = share
			for !w.nemesis.plan.reached && w.now < faultTime {
				w.runUntil(w.now + 100*ms)
			}
			w.runUntil(w.now + w.between(300*ms, 500*ms))
			script(w, w.leader())
		})
		require.NoError(t, err)
	}
}
