package accounts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

// A change in the order of random draws can make a seed pass with its bug still there. Look for another seed then.
func openSeed(t *testing.T, id string, seed uint64, symptom string) {
	t.Parallel()
	_, err := simulate(seed, sabotage{}, output(t))
	if err != nil {
		require.ErrorContains(t, err, symptom)
	}
	testkit.OpenBug(t, id, err)
}

func TestAListedHeadGetsASyncAfterATombstoneIsUndone(t *testing.T) {
	t.Parallel()
	_, err := play(1, sabotage{}, output(t), func(w *world) {
		w.build()
		w.runUntil(faultTime)
		a := w.accounts[0]
		a.faulty = true
		w.spawn(w.life, func() { _, _ = w.leader.lookUp(a.did) })
		w.runUntil(w.now + 2*time.Second)
		w.post(a, 1)
		w.leader.apply(w.dropBacklog(a.home), w.now)
		w.publish(a, model.Identity{}, 0)
		w.runUntil(w.now + 2*time.Second)
		w.takeDown(a, 5*time.Second)
		w.runUntil(w.now + 64*time.Second)
		w.publish(a, a.identity(), 0)
	})
	if err != nil {
		require.ErrorContains(t, err, "has no commit on the feed")
	}
	testkit.OpenBug(t, "U4", err)
}

func TestEventsThatAHostLosesDuringACheckAreFound(t *testing.T) {
	openSeed(t, "U5", 6020, "incomplete: e at host2.test is at e 422 on the feed")
}
