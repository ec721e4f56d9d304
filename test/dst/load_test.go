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

const (
	peakRate     = 6000
	crowdReaders = 3
	capacity     = crowdReaders * float64(time.Second/eventCost)
)

// TestLoad gives three readers the real network's hosts at its peak rate, and then one trouble.
// Load may change only a rate, and a fault may move only what it must.
func TestLoad(t *testing.T) {
	for _, c := range []struct {
		name     string
		story    func(*world) (culprit model.NodeID)
		sabotage sabotage
		symptom  string
	}{
		{"a pause of a reader that leads", func(w *world) model.NodeID {
			r, leader := pick(w, w.readers), w.leader()
			r.run.pausedUntil, leader.process.pausedUntil = w.now+time.Second, w.now+time.Second
			w.runUntil(w.now + 12*time.Second)
			w.limit("dials", w.crowd.dials, 499)
			w.limit("verdicts", w.oracle.tally["verdict"], 2) // one on each of its two halves
			w.limitWaits(1200*ms, 1500*ms)
			delete(w.oracle.blamed, leader.ID)
			w.crowd.terms++
			return r.id
		}, sabotage{noBudget: true}, "dials"},
		{"a loss and a return", func(w *world) model.NodeID {
			r := pick(w, w.readers)
			r.run.dead = true
			w.await(1500*ms, "its hosts are all assigned elsewhere", func() bool { return w.assigned(r) == 0 })
			w.runUntil(w.now + 7*time.Second)
			w.limit("verdicts", w.oracle.tally["verdict"], 1)
			w.limitWaits(1200*ms, 7*time.Second) // each survivor has 2.3 s of dials, and 40% of its time to spare
			r.start()
			w.runUntil(w.now + 12*time.Second)
			w.limitWaits(250*ms, 250*ms)
			w.limit("verdicts", w.oracle.tally["verdict"], 1)
			return r.id
		}, sabotage{unboundedWork: true}, "verdict"},
		{"overload", func(w *world) model.NodeID {
			const lasts = 6 * time.Second
			w.crowd.rate = 1.5 * capacity
			w.runUntil(w.now + lasts)
			w.limit("events short of capacity", int(capacity*lasts.Seconds())-len(w.crowd.waits), int(capacity*lasts.Seconds()/20))
			w.limit("moves", w.oracle.tally["move"], 0)
			w.limitWaits(lasts, 500*ms)
			return 0
		}, sabotage{unboundedWork: true}, "short of capacity"},
		{"a return to two readers that cannot cope", func(w *world) model.NodeID {
			r := pick(w, w.readers)
			r.run.dead, w.crowd.rate = true, 0.75*capacity
			w.runUntil(w.now + 3*time.Second)
			r.start()
			w.await(time.Second, "the throttling begins", w.throttled)
			w.await(30*time.Second, "the throttling ends", func() bool { return !w.throttled() })
			w.tracef("the throttling has ended")
			return r.id
		}, sabotage{throttleStopsAll: true}, "the throttling ends"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			script := func(w *world) {
				w.gatherCrowd()
				delete(w.oracle.blamed, c.story(w))
				if len(w.oracle.blamed) > 0 {
					failf("wrong verdict: on %d", slices.Sorted(maps.Keys(w.oracle.blamed)))
				}
				w.limit("elections", len(w.oracle.leaders)-w.crowd.terms, 0)
			}
			for seed := *first; seed < *first+max(*seeds/12, 1); seed++ {
				_, err := play(seed, sabotage{}, output(t), script)
				require.NoError(t, err)
			}
			_, err := play(*first, sabotage{later: &c.sabotage}, io.Discard, script)
			require.ErrorContains(t, err, c.symptom)
		})
	}
}

// gatherCrowd returns once every host is read at the peak rate, with the counts at zero.
func (w *world) gatherCrowd() {
	w.planned, w.nemesis.sparesInstalls, w.crowd = true, true, newCrowd(w)
	w.build(3)
	w.await(time.Minute, "all hosts are dialled", func() bool { return w.crowd.dials >= crowdSize })
	w.crowd.rate = peakRate
	w.runUntil(w.now + w.between(time.Second, 2*time.Second))
	w.limitWaits(250*ms, 250*ms)
	w.crowd.dials, w.crowd.terms, w.oracle.tally["move"] = 0, len(w.oracle.leaders), 0
	if w.sabotage.later != nil {
		w.sabotage = *w.sabotage.later
	}
}

func (w *world) throttled() bool {
	return slices.ContainsFunc(w.readers, func(r *reader) bool { return r.sockets.queue.Throttle(w.clock()) != 0 })
}

func (w *world) assigned(r *reader) (hosts int) {
	for h := range w.leader().sequencer.machine.Hosts(0) {
		if h.Node == r.id {
			hosts++
		}
	}
	return hosts
}

func (w *world) limit(what string, got, most int) {
	if w.tracef("%s: %d", what, got); got > most {
		failf("too many %s: %d, over %d", what, got, most)
	}
}

// limitWaits bounds the p99 since the last call.
func (w *world) limitWaits(all, small time.Duration) {
	p99 := func(waits []time.Duration) time.Duration {
		return slices.Sorted(slices.Values(waits))[len(waits)*99/100]
	}
	c := w.crowd
	w.limit("ms of p99", int(p99(c.waits)/ms), int(all/ms))
	w.limit("ms of small hosts' p99", int(p99(c.smallWaits)/ms), int(small/ms))
	c.waits, c.smallWaits = nil, nil
}
