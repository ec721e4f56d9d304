package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestARebuiltStreamsRefusedCommitsBreakNoChain(t *testing.T) {
	for _, c := range []struct {
		version model.ClusterVersion
		epoch   uint32
		broken  bool
	}{{model.Version7, 1, false}, {model.Version7, 0, true}, {model.Version6, 1, true}} {
		r := newRigAt(t, c.version)
		r.submit(r.commit(alice, 2, 3))
		old := r.commit(alice, 0, 2)
		old.Kind, old.Epoch = model.ClaimRefusal, c.epoch
		r.submit(old)
		require.Equal(t, c.broken, r.get(alice).OwesSync, "%+v", c)
	}
}

func TestACommitInARebuiltStreamLetsNoneOfItsRefusedOnesBreakTheChain(t *testing.T) {
	for epoch, broken := range []bool{true, false} {
		r := newRigAt(t, model.Version7)
		old, next := r.commit(alice, 0, 2), r.commit(alice, 3, 4)
		old.Kind, old.Epoch, next.Epoch = model.ClaimRefusal, uint32(epoch), 1
		r.submit(r.commit(alice, 2, 3), next)
		require.NoError(t, r.flush())
		require.NoError(t, r.load())
		r.submit(old)
		require.Equal(t, broken, r.get(alice).OwesSync, "refused in epoch %d", epoch)
	}
}
