package accounts

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// restartWithoutStores starts the whole relay again. Its stores say what they hold only after a while.
func (w *world) restartWithoutStores(away time.Duration) {
	w.tracef("the relay restarts, and its stores are away for %v", away)
	w.leader.apply(&state.Command{FirstSeq: w.leader.Summary().Bounds.Head + 1000}, w.now)
	w.consumer.seq = w.leader.Summary().Bounds.Head
	var held []model.ExtentID
	for _, e := range w.leader.Extents(func(*model.Extent) bool { return true }) {
		held = append(held, e.ID)
	}
	for at := time.Duration(0); at <= away+time.Second; at += time.Second {
		w.after(at, w.excuseLongWaits)
	}
	for _, n := range w.nodes {
		n.restart()
		w.after(away, func() { w.leader.apply(&state.Command{Copies: &control.StoreReport{Node: n.id, Whole: held}}, w.now) })
	}
}

const storesAway excuse = "its account had waited for a minute, and the stores were still away"

func (w *world) excuseLongWaits() {
	for _, a := range w.accounts {
		if slices.ContainsFunc(a.onTheirWay, func(c *commit) bool { return c.read && !c.passed && w.now-c.sent >= 58*time.Second }) {
			a.excuse(storesAway)
		}
	}
}

// strand has commits parked, and then makes a change while they cannot go out. It shows those that have been read by then.
func (w *world) strand(a *account, mostAway time.Duration, show func(*commit)) {
	var sent []*commit
	restarts := w.chance(0.5)
	if restarts {
		a.home.write(a)
	} else {
		w.setStatusAtOnce(a, deactivated)
		a.repo().status = model.Status{}
	}
	for range 1 + w.rand.IntN(4) {
		w.post(a, 1)
		sent = append(sent, a.repo().head)
	}
	w.after(w.between(time.Second, 1500*ms), func() {
		for _, c := range sent {
			if c.read {
				show(c)
			}
		}
		if restarts {
			w.restartWithoutStores(w.between(0, mostAway))
		}
		switch {
		case a.repo().status.Inactive:
		case restarts && w.chance(0.3):
			w.deactivate(a, true, true)
		default:
			w.changeIdentity(a, pick(w, w.hosts))
		}
	})
}

func (w *world) setStatusAtOnce(a *account, status model.Status) {
	a.repo().status = status
	a.home.sendStatus(a)
}

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func TestEveryStrandedCommitGoesOut(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		var parked []*commit
		_, err := play(seed, sabotage{}, output(t), func(w *world) {
			w.build()
			a := w.accounts[0]
			a.faulty = true
			w.postAndWait(a)
			w.strand(a, 50*time.Second, func(c *commit) { parked = append(parked, c) })
			w.runUntil(w.now + w.between(2*time.Second, time.Minute))
			w.post(a, 2)
			w.runUntil(faultTime)
		})
		require.NoError(t, err)
		for _, c := range parked {
			require.True(t, c.delivered, c.block)
		}
	})
}

func TestStrandingAmongAllFaults(t *testing.T) {
	stranding := fault{"stranding", loud, func(w *world, a *account) { w.strand(a, 80*time.Second, func(*commit) {}) }}
	eachSeed(t, func(t *testing.T, seed uint64) {
		_, err := play(seed, sabotage{}, output(t), func(w *world) {
			w.sweepInterval, w.wrongClocks = pick(w, []time.Duration{0, 45 * time.Second}), w.chance(0.3)
			w.build()
			w.drawFaults()
			for range 1 + w.rand.IntN(6) {
				w.after(w.between(0, faultTime), func() { w.strike(stranding, pick(w, w.accounts)) })
			}
			w.runUntil(faultTime)
			w.heal()
		})
		require.NoError(t, err)
	})
}
