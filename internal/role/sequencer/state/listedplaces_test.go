package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

func TestListedAccountsKeepNoWriterOut(t *testing.T) {
	const carol = "did:plc:carol"
	for _, version := range []model.ClusterVersion{model.Version6, model.Version7} {
		r := newRigAt(t, version)
		r.resolve(carol, hostA, key1)
		r.limit(control.LimitDomain, "", 1)
		for _, did := range []string{alice, bob, carol} {
			r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{{DID: did, Listed: model.Listed{Rev: 1, Commit: head(1).Commit}}}}})
		}
		require.Equal(t, []string{bob, carol}, r.heldOn(hostA))
		require.NoError(t, r.flush())
		require.NoError(t, r.load())
		r.submit(r.commit(bob, 1, 2), r.commit(carol, 1, 2), r.commit(alice, 1, 2), r.commit(bob, 2, 3), r.commit(carol, 2, 3))
		if version == model.Version6 {
			r.expect("alice 1>2")
			continue
		}
		r.expect(`bob own status ""`, "bob 1>2", "alice 1>2", "bob 2>3")
		require.Equal(t, []string{carol}, r.heldOn(hostA))
	}
}

func TestAnImportSetsNoLimitOnAKnownHost(t *testing.T) {
	for version, want := range map[model.ClusterVersion]int64{model.Version6: 100, model.Version7: 0} {
		r, limits := newRigAt(t, version), model.Limits{Accounts: 100}
		r.must(Command{Import: &control.Import{Hosts: []control.ImportedHost{{Name: hostNames[hostA], Limits: limits}, {Name: stranger, Limits: limits}}}})
		known, _ := r.Host(hostNames[hostA])
		added, _ := r.Host(stranger)
		require.Equal(t, []int64{want, 100}, []int64{known.Limits.Accounts, added.Limits.Accounts})
	}
}

func TestNoMoreAccountsWriteThanAHostsLimitAllows(t *testing.T) {
	r := newRig(t)
	r.limit(control.LimitDomain, "", 1)
	r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{{DID: alice, Listed: model.Listed{Rev: 1, Commit: head(1).Commit}}}}})
	r.submit(r.commit(bob, 0, 1), r.commit(alice, 1, 2))
	testkit.OpenBug(t, "doubled account limit", unless(r.get(alice).Head.Rev == 0 || r.get(bob).Head.Rev == 0, r.feed()))
}
