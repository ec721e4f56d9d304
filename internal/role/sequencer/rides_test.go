package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// expectingABeat returns a leader of the term whose rides wait so long.
func (r *rig) expectingABeat(term *consensus.Term, within time.Duration) *leadership {
	o := &leadership{Term: r.newTerm(r.t.Context(), term), metrics: r.metrics, identities: r.leadership.Load().identities}
	o.beats = &beats{o: o, last: time.Now().Add(within)}
	return o
}

func TestASmallSweepIsAnsweredOnlyOnceTheNextBeatHasCommitted(t *testing.T) {
	r := newRig(t, Config{})
	over := r.leadership.Load().Raft
	r.restart()
	r.head()
	for term, want := range map[*consensus.Term]error{over: consensus.ErrTermOver, r.leadership.Load().Raft: nil} {
		o, answered := r.expectingABeat(term, time.Hour), make(chan error, 1)
		go func() {
			_, err := o.sweptAccounts(t.Context(), &[]string{alice.DID})
			answered <- err
		}()
		r.eventually(func() bool {
			o.beats.mu.Lock()
			defer o.beats.mu.Unlock()
			return o.beats.ride != nil
		})
		require.Empty(t, answered)
		o.beats.add(&model.Batch{Node: r.Self.ID})
		require.ErrorIs(t, <-answered, want)
	}
}

func TestARideLeavesByItselfIfNoBeatComes(t *testing.T) {
	const soon = 100 * time.Millisecond
	r := newRig(t, Config{})
	over := r.leadership.Load().Raft
	r.restart()
	host := call(r, control.GetHost, oldHost).Host
	present := r.leadership.Load().Raft

	require.ErrorIs(t, r.expectingABeat(over, soon).barrierWithBeat(t.Context()), consensus.ErrTermOver)
	require.NoError(t, r.expectingABeat(present, soon).barrierWithBeat(t.Context()))

	require.False(t, host.Swept)
	_, err := r.expectingABeat(present, soon).commitWithBeat(t.Context(), &state.Command{Compared: &control.Comparison{Host: host.ID}})
	require.NoError(t, err)
	require.True(t, call(r, control.GetHost, oldHost).Swept)
}
