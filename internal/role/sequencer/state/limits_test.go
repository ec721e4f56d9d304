package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (r *rig) limit(action control.Action, subject string, accounts int64) {
	r.must(Command{Moderate: &control.Moderation{Action: action, Subject: subject, Accounts: &accounts}})
}

func (r *rig) heldOn(host model.HostID) (dids []string) {
	accounts, err := r.Held(&control.AccountsOfHost{Host: host, Limit: 100})
	require.NoError(r.t, err)
	for _, a := range accounts {
		require.True(r.t, a.Held)
		dids = append(dids, a.DID)
	}
	h, _ := r.Host(hostNames[host])
	require.EqualValues(r.t, len(dids), h.Held)
	return dids
}

func TestTheNarrowestLimitHolds(t *testing.T) {
	r := newRig(t)
	expect := func(want ...int64) {
		t.Helper()
		for range 2 {
			var got []int64
			r.Hosts(0)(func(h model.Host) bool { got = append(got, h.Limits.Accounts); return true })
			require.Equal(t, want, got)
			require.NoError(t, r.flush())
			require.NoError(t, r.load())
		}
	}
	r.limit(control.LimitDomain, "b.example.com", 30)
	r.limit(control.LimitDomain, "", 10)
	expect(10, 30)
	r.limit(control.LimitDomain, "example.com", 20)
	r.must(Command{Crawl: &control.Crawl{Names: []string{"c.example.com", "notexample.com"}}})
	expect(20, 30, 20, 10)
	r.limit(control.LimitHost, hostNames[hostA], 0)
	expect(0, 30, 20, 10)
	r.moderate(control.LimitHost, hostNames[hostA], true)
	r.moderate(control.LimitDomain, "example.com", true)
	expect(10, 30, 10, 10)
}

func TestOnlySurplusAccountsAreHeld(t *testing.T) {
	const carol = "did:plc:carol"
	r := newRig(t)
	r.resolve(carol, hostA, key1)
	r.limit(control.LimitDomain, "", 1)
	refused := r.submit(r.commit(alice, 0, 1), r.commit(bob, 0, 1), r.status(carol, ""), r.commit(alice, 1, 2))
	require.Equal(t, []model.RefusedClaim{{Index: 1, Verdict: model.OverLimit}, {Index: 2, Verdict: model.OverLimit}}, refused)
	r.expect("alice 0>1", "alice 1>2")
	require.Equal(t, map[model.HostID]int64{hostA: 3}, r.TakeArrivals())
	r.must(Command{Suspect: &control.Suspicion{Host: hostA, DIDs: []string{bob}}})
	require.Empty(t, r.markedOn(hostA), "a held account costs no check")

	release := Command{Hosts: &HostChanges{Release: []string{bob, carol}}}
	r.must(release)
	require.Equal(t, []string{bob, carol}, r.heldOn(hostA))
	r.limit(control.LimitHost, hostNames[hostA], 2)
	r.must(release)
	require.Equal(t, []string{carol}, r.heldOn(hostA))
	require.Equal(t, []string{bob}, r.markedOn(hostA))

	r.submit(r.commit(bob, 1, 2), r.commit(bob, 2, 3))
	r.expect("bob 1>2 as sync", "bob 2>3") // consumers lack its first commit

	r.resolve(carol, hostB, key1)
	require.Empty(t, r.heldOn(hostA))
	r.submit(from(hostB, r.commit(carol, 0, 1)))
	r.named(r.get(carol), 1)
	r.expect("carol 0>1")
	r.resolve(alice, hostB, key1)
	require.Empty(t, r.heldOn(hostB), "an account that consumers know is never held")
}

func TestNoAccountIsHeldBeforeTheUpgrade(t *testing.T) {
	r := newRigAt(t, model.Version1)
	r.limit(control.LimitHost, hostNames[hostA], 1)
	require.Empty(t, r.submit(r.commit(alice, 0, 1), r.commit(bob, 0, 1)))
}

func TestRestoringAHostLeavesOtherTakedowns(t *testing.T) {
	const carol = "did:plc:carol"
	r, dids := newRig(t), []string{alice, bob, carol}
	r.moderate(control.TakeDownAccount, alice, false)
	require.Equal(t, 2, r.must(Command{TakeDown: &HostTakedown{DIDs: dids}}).Added)
	r.moderate(control.TakeDownAccount, bob, false)
	require.Equal(t, 1, r.must(Command{TakeDown: &HostTakedown{DIDs: dids, Undo: true}}).Added)
	require.Equal(t, []bool{true, true, false}, []bool{r.get(alice).TakenDown, r.get(bob).TakenDown, r.get(carol).TakenDown})
}
