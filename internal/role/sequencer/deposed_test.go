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
	over := r.leadership.Load().term
	r.restart()
	r.head()
	present := r.leadership.Load()
	deposed := &leadership{Service: r.Service, ctx: t.Context(), term: over, upkeep: present.upkeep, fence: present.fence}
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
	_, err := o.lookup(ctx, &bob.DID)
	require.ErrorIs(t, err, context.Canceled)
	held := !o.calls.TryLock()
	if !held {
		o.calls.Unlock()
	}
	require.True(t, held)
}
