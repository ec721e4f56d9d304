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
