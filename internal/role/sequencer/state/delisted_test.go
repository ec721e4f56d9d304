package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAnInactiveAccountThatLeavesItsHostsListDoesNotBecomeActive(t *testing.T) {
	for version, want := range map[model.ClusterVersion]model.Status{model.Version6: {}, model.Version7: model.Absent} {
		r := newRigAt(t, version)
		list := func(listed model.Listed) {
			r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{{DID: alice, Listed: listed}}}})
		}
		list(model.Listed{Rev: 1, Commit: head(1).Commit, Status: model.Status{Inactive: true, Reason: "deactivated"}})
		r.submit(r.claim(model.ClaimIdentity, alice))
		list(model.Listed{})
		a := r.get(alice)
		require.Equal(t, want, a.Status())
		require.Equal(t, want.Inactive, a.StatusSeq != 0, "consumers are told")
	}
}
