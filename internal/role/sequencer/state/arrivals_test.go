package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAnAccountThatASweepFoundIsNewAtItsFirstCommit(t *testing.T) {
	r := newRig(t)
	r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{{DID: alice, Listed: model.Listed{Rev: 1, Commit: head(1).Commit}}}}})
	r.TakeArrivals()
	r.submit(r.commit(alice, 1, 2), r.commit(alice, 2, 3))
	require.Equal(t, map[model.HostID]int64{hostA: 1}, r.TakeArrivals())
}
