package stream

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newPlayAt has a host that has been read up to a seq, and has just ended its connection.
func newPlayAt(t *testing.T, seed uint64, cursor int) *play {
	p := newPlay(t, seed)
	p.habits = habits{neverFuture: p.neverFuture}
	for range cursor {
		p.write()
	}
	p.read(1)
	p.hangUp()
	return p
}

func (p *play) writeSlowly(seconds int) {
	for range seconds / 5 {
		p.write()
		p.read(5)
	}
}

func TestOnlyWhatAHostCannotReplayIsPassedOver(t *testing.T) {
	for seed := range uint64(500) {
		cursor := int(seed % 10)
		p := newPlayAt(t, seed, cursor)
		for range 1 + p.random.IntN(100) {
			p.write()
		}
		p.cutsAt, p.page = 1+p.random.Int64N(p.seq), []int64{1, 20}[p.random.IntN(2)]
		p.writeSlowly(400)
		p.hangUp()
		p.write()
		p.read(10)
		missed := false
		for _, w := range p.log {
			p.check(w.taken || p.cannotReplay(w), "an event is never taken", w)
			missed = missed || !w.taken
		}
		require.Equal(t, missed, p.tracker.Position().Epoch > 0, "the host's list is compared if anything is missed: seed %d", seed)
	}
}

func TestAnEventInTheOverlapThatCannotBeReplayedCostsAFewDials(t *testing.T) {
	p := newPlayAt(t, 0, 10)
	p.cutsAt, p.page = 9, 1
	p.write()
	p.read(fewCuts + 1)
	require.True(t, p.log[10].taken)
}

func TestAHostThatCutsConnectionsAtRandomLosesNothing(t *testing.T) {
	for seed := range uint64(500) {
		p := newPlayAt(t, seed, 10)
		for range 20 {
			p.write()
		}
		p.cutsShare = 1
		p.read(60)
		p.cutsShare = 0.85
		p.read(600)
		for _, w := range p.log {
			p.check(w.taken, "an event is never taken", w)
		}
	}
}

func TestAHostThatCutsConnectionsForAWhileLosesNothing(t *testing.T) {
	for seed := range uint64(500) {
		p := newPlayAt(t, seed, int(seed%10))
		p.write()
		p.sendsOnlyLive, p.cutsShare = true, float64(seed%2)
		p.writeSlowly(60 + p.random.IntN(300))
		p.sendsOnlyLive, p.cutsShare = false, 0
		p.read(300)
		for _, w := range p.log {
			p.check(w.taken, "an event is never taken", w)
		}
		require.Zero(t, p.tracker.Position().Epoch)
	}
}
