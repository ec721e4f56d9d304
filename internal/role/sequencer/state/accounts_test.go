package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestFeedsWordOnAnyDIDIsKeptForAnHourOrTwo(t *testing.T) {
	r, changePeriod := newRig(t), time.Hour
	feed := func(identity model.Identity) {
		r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: "did:plc:x", Identity: identity, FromFeed: true}}}})
	}
	expectAfter := func(elapsed time.Duration, want *model.Identity) {
		r.must(Command{Tick: &Tick{Elapsed: elapsed}})
		for range 2 {
			got, err := r.RecentChange("did:plc:x")
			require.NoError(t, err)
			if require.Equal(t, want == nil, got == nil); want != nil {
				require.Equal(t, *want, got.Identity)
			}
			require.NoError(t, r.flush())
		}
	}
	expectAfter(changePeriod-1, nil)
	moved := model.Identity{Host: "c.example.com", Key: key1}
	feed(moved)
	expectAfter(changePeriod, &moved)
	feed(model.Identity{})
	expectAfter(0, &model.Identity{})
	expectAfter(changePeriod, &model.Identity{})
	expectAfter(1, nil)
	require.NotContains(t, string(image(t, r.Machine)), "did:plc:x")
}

func TestChainingCommitsAreSequencedOnceAndMarkNothing(t *testing.T) {
	r := newRig(t)
	claims := []model.Claim{r.commit(alice, 4, 5), r.claim(model.ClaimIdentity, bob), r.commit(alice, 5, 6), r.status(bob, "")}
	r.submit(claims...)
	r.submit(claims...)
	r.expect("alice 4>5", "bob identity", "alice 5>6", `bob status ""`)
	require.Empty(t, r.markedOn(hostA))
}

func TestClaimingWhatRelayedIncludesChangesNothing(t *testing.T) {
	r := newRig(t)
	claims := []model.Claim{r.commit(alice, 4, 5), r.commit(alice, 5, 6), r.commit(alice, 7, 8), r.commit(alice, 2, 3)}
	r.submit(claims...)
	before := r.get(alice)
	for i, c := range claims {
		included := before.Relayed.Includes(c.Host, c.Epoch, c.HostSeq, c.Head.Rev)
		require.Equal(t, i < 2, included, "the third is parked, and the fourth is a rewind")
		if included {
			r.submit(c)
		}
	}
	require.Equal(t, before, r.get(alice))
	r.expect("alice 4>5", "alice 5>6")
}

func TestCommitWithTheRightSinceAndAnotherTreeIsParked(t *testing.T) {
	r := newRig(t)
	forked := r.commit(alice, 1, 2)
	forked.PrevData = head(9).Root
	r.submit(r.commit(alice, 0, 1), forked)
	r.expect("alice 0>1")
	require.Equal(t, []string{alice}, r.markedOn(hostA))
}

func TestOutOfOrderCommitsAreReleasedInChainOrder(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 3, 4), r.commit(alice, 2, 3))
	r.submit(r.commit(bob, 0, 1), r.commit(alice, 1, 2), r.commit(bob, 1, 2))
	r.expect("alice 0>1", "bob 0>1", "alice 1>2", "alice 2>3", "alice 3>4", "bob 1>2")
	require.Zero(t, r.get(alice).Parked)
}

func TestResyncReleasesWhatChainsFromIt(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 2, 3), r.commit(alice, 3, 4))
	basis := r.get(alice)
	r.resync(basis, 3)
	r.resync(basis, 9) // its basis is gone
	r.expect("alice 0>1", "alice 2>3 as sync", "alice 3>4")
	require.Empty(t, r.markedOn(hostA))
}

func TestFindingClearsOnlyTheMarkThatItSaw(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.claim(model.ClaimRefusal, alice))
	basis := r.get(alice)
	r.submit(r.claim(model.ClaimRefusal, alice))
	r.must(Command{Finding: &model.Finding{Kind: model.InStep, Basis: basis.Basis()}})
	require.Equal(t, []string{alice}, r.markedOn(hostA))
	r.must(Command{Finding: &model.Finding{Kind: model.InStep, Basis: r.get(alice).Basis()}})
	require.Empty(t, r.markedOn(hostA))
}

func TestAfterAMoveOnlyTheNewHostCounts(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.submitDisputed(r.commit(alice, 2, 3))
	basis := r.get(alice)
	r.resolve(alice, hostB, key1)
	refused := r.submit(r.commit(alice, 1, 2), r.status(alice, "deactivated"), from(hostB, r.commit(alice, 1, 2)))
	require.Equal(t, []model.RefusedClaim{{Index: 0, Verdict: model.WrongHost, Shelved: true}, {Index: 1, Verdict: model.WrongHost}}, refused)
	r.resync(basis, 8)
	require.Equal(t, []string{alice}, r.markedOn(hostB))
	r.named(r.get(alice), 2)
	r.expect("alice 0>1", "alice own identity", "alice 1>2") // and not the old host's parked commit
	require.Empty(t, r.markedOn(hostA))
}

func TestReplacedKeyCountsNeitherForNewNorForParkedCommits(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.submitDisputed(r.commit(alice, 2, 3))
	r.resolve(alice, hostA, key2)
	require.Equal(t, []model.RefusedClaim{{Verdict: model.WrongKey, Key: key2, Shelved: true}}, r.submit(r.commit(alice, 1, 2)))
	signedAgain := r.commit(alice, 1, 2)
	signedAgain.Key = key2
	r.submit(signedAgain)
	r.expect("alice 0>1", "alice own identity", "alice 1>2")
}

func TestCommitsWaitWhileTheAccountIsInactive(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.status(alice, "deactivated"), r.commit(alice, 1, 2))
	r.expect("alice 0>1", `alice status "deactivated"`)
	r.must(Command{Finding: &model.Finding{Kind: model.StatusDiffers, Basis: r.get(alice).Basis()}})
	r.expect(`alice own status ""`, "alice 1>2")
}

func TestStatusFromTheStreamOutranksAnOlderCheck(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	basis := r.get(alice)
	r.submit(r.status(alice, "suspended"))
	r.must(Command{Finding: &model.Finding{Kind: model.StatusDiffers, Basis: basis.Basis()}})
	r.expect("alice 0>1", `alice status "suspended"`)
}

func TestStatusReplayedInANewEpochIsDropped(t *testing.T) {
	r := newRig(t)
	off, on, later := r.status(alice, "deactivated"), r.status(alice, ""), r.status(alice, "suspended")
	r.submit(off, on)
	r.feed()
	off.Epoch, on.Epoch, later.Epoch, later.HostSeq = 1, 1, 1, 1
	r.submit(off, on, later)
	r.expect(`alice status "suspended"`)
	require.Equal(t, []string{alice}, r.markedOn(hostA))
}

func TestRevsNeverGoBack(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 4, 5), r.commit(alice, 2, 3))
	r.resync(r.get(alice), 3)
	r.must(Command{Finding: &model.Finding{Kind: model.HostRewound, Basis: r.get(alice).Basis()}})
	require.Equal(t, "desynchronized", new(r.get(alice)).Status().Reason)
	r.submit(r.commit(alice, 3, 6))
	r.resync(r.get(alice), 6)
	r.expect("alice 4>5", `alice own status "desynchronized"`, "alice 3>6 as sync", `alice own status ""`)
	require.Zero(t, new(r.get(alice)).Status())
}

func TestTakedownIsAnnouncedAndItsReversalAsksForACheck(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.moderate(control.TakeDownAccount, alice, false)
	r.submit(r.commit(alice, 1, 2), r.status(alice, ""))
	page, err := r.Takedowns(&control.Page{Limit: 10})
	require.NoError(t, err)
	require.Len(t, page.Accounts, 1)
	require.Empty(t, r.markedOn(hostA))
	r.moderate(control.TakeDownAccount, alice, true)
	r.expect("alice 0>1", `alice own status "takendown"`, `alice own status ""`)
	require.Equal(t, []string{alice}, r.markedOn(hostA))
}

func TestTombstoneIsAnnouncedAndCanBeOverruled(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: alice}}}})
	r.submit(r.commit(alice, 1, 2))
	r.resolve(alice, hostA, key1)
	r.expect("alice 0>1", `alice own status "deleted"`, `alice own status ""`)
	require.Equal(t, []string{alice}, r.markedOn(hostA))
	require.False(t, r.get(alice).Moved, "a head that its host lists would pass for one that it came with")
}

func TestChangeFeedDoesNotStoreStrangers(t *testing.T) {
	r := newRig(t)
	r.must(Command{Identities: &Identities{Cursor: "9", Changes: []IdentityChange{{DID: "did:plc:x", Identity: model.Identity{Host: "c.example.com", Key: key1}}}}})
	require.False(t, r.get("did:plc:x").Identity.Exists())
	require.Equal(t, "9", r.Summary().DirectoryCursor)
}

func TestListingAccountsMissesNone(t *testing.T) {
	r := newRig(t)
	r.resolve("did:plc:alice2", hostA, key1)
	r.resolve("did:plc:ann", hostA, key1) // has no commit
	r.submit(r.commit(bob, 0, 1), r.commit("did:plc:alice2", 0, 1), r.commit(alice, 0, 1))
	var dids []string
	for after, more := "", true; more; more = after != "" {
		page, err := r.ListAccounts(&control.Page{After: after, Limit: 1})
		require.NoError(t, err)
		for _, a := range page.Accounts {
			dids = append(dids, a.DID)
		}
		after = page.Next
	}
	require.Equal(t, []string{bob, "did:plc:alice2", alice}, dids)
}

func TestCheckOfAnInactiveAccountDoesNotOutliveItsActivation(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.status(alice, "deactivated"))
	r.resolve(alice, hostB, key1)
	basis := r.get(alice) // its new host says that it is inactive, so no head was compared
	r.submit(from(hostB, r.status(alice, "")))
	r.must(Command{Finding: &model.Finding{Kind: model.InStep, Basis: basis.Basis()}})
	require.Equal(t, []string{alice}, r.markedOn(hostB))
}

func TestMarkOfAnAccountWithNoHeadFollowsItsMove(t *testing.T) {
	r := newRig(t)
	r.submit(r.claim(model.ClaimRefusal, alice))
	r.resolve(alice, hostB, key1)
	require.Equal(t, []string{alice}, r.markedOn(hostB))
}

func TestEventDatedInTheFutureDoesNotSilenceLaterOnes(t *testing.T) {
	r := newRig(t)
	wrong, right := r.claim(model.ClaimIdentity, alice), r.status(alice, "deactivated")
	wrong.Time, right.Time = start.AddDate(70, 0, 0).UnixMicro(), start.UnixMicro()
	r.submit(wrong, right)
	r.expect("alice identity", `alice status "deactivated"`)
}

func TestTakedownOfAStrangerIsAnnouncedOnlyIfItTurnsUp(t *testing.T) {
	const stranger = "did:plc:stranger"
	r := newRig(t)
	r.moderate(control.TakeDownAccount, stranger, false)
	r.expect()
	r.resolve(stranger, hostA, key1)
	r.submit(r.commit(stranger, 0, 1))
	r.expect(`stranger own status "takendown"`)
}

func TestTakedownStopsIdentityEvents(t *testing.T) {
	r := newRig(t)
	r.moderate(control.TakeDownAccount, alice, false)
	r.submit(r.claim(model.ClaimIdentity, alice))
	r.expect(`alice own status "takendown"`)
}

func TestHostsAccountsFollowMoves(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(bob, 0, 1))
	r.resolve(alice, hostB, key1)
	for host, did := range map[model.HostID]string{hostA: bob, hostB: alice} {
		accounts, err := r.Hosted(&control.AccountsOfHost{Host: host, Limit: 10})
		require.NoError(t, err)
		require.Equal(t, []model.Account{r.get(did)}, accounts)
	}
}

func TestAHostThatAnAccountMovedToDuringItsBanIsCrawledAfterwards(t *testing.T) {
	const name = "new.example.com"
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.moderate(control.BanHost, name, false)
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: alice, Identity: model.Identity{Host: name, Key: key1}}}}})
	r.moderate(control.BanHost, name, true)
	require.Len(t, r.Candidates(), 1)
}
