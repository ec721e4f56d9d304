package sequencer

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// A reader takes the answer to FilesKnown as proof that the order it has read is the present one.
func TestALeaderThatHasYetToLearnOfItsEndVouchesForNoLoss(t *testing.T) {
	r := newRig(t, Config{})
	over := r.leadership.Load().Raft
	r.restart()
	r.head()
	present := r.leadership.Load()
	deposed := &leadership{Term: r.newTerm(t.Context(), over), upkeep: present.upkeep, identities: present.identities, clock: present.clock}
	deposed.bulletin.Store(new(bulletin))
	r.leadership.Store(deposed)

	_, err := control.FilesKnown.Call(t.Context(), r.Net, rpc.LoneAddr, &control.None{})
	require.ErrorIs(t, err, control.ErrNotLeader)
}

// V3.
func TestTheStateIsNotClosedUnderALookupWhoseCallerHasGone(t *testing.T) {
	r := newRig(t, Config{})
	o := r.leadership.Load()
	ctx, leave := context.WithCancel(t.Context())
	answer := make(chan struct{})
	defer close(answer)
	r.directory.cache(bob, oldHost)
	r.directory.do(func() { r.directory.beforeAnswer = func() { leave(); <-answer } })
	_, err := o.identities.Lookup(ctx, &bob.DID)
	require.ErrorIs(t, err, context.Canceled)
	ended := make(chan struct{})
	go func() { o.AwaitCalls(); close(ended) }()
	// Calls are refused only while AwaitCalls waits for one.
	r.eventually(func() bool { return o.Serve(t.Context(), func(context.Context) error { return nil }) != nil })
	select {
	case <-ended:
		t.Fatal("the term could end under the lookup")
	default:
	}
}
