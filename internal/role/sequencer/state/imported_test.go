package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Consumers fetch the account at its activation, and a later import brings it to the head that they had.
func TestASyncIsOwedIfANewHostIsActivatedWithAnOlderTree(t *testing.T) {
	for _, sameTree := range []bool{false, true} {
		r := newEmptyRigAt(t, model.NewestVersion)
		r.beginAtB()
		r.hearOfMove(hostA, key1, 60)
		sync := r.sync(alice, minute(-1))
		if sameTree {
			sync.Head.Root = head(minute(0)).Root
		}
		r.submit(r.statusAt("", minute(60)), sync)
		require.Equal(t, !sameTree, r.get(alice).OwesSync)
		if !sameTree {
			r.feed()
			r.resync(r.get(alice), minute(0))
			r.expect("alice own identity", fmt.Sprint("alice own sync ", uint64(minute(0))))
		}
	}
}
