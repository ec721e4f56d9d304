package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestConsumersAreToldOfAnAccountThatIsOnlyListed(t *testing.T) {
	find := func(status model.Status) func(*rig) {
		return func(r *rig) {
			r.must(Command{Finding: &model.Finding{Kind: model.StatusDiffers, Basis: r.get(alice).Basis(), Status: status}})
		}
	}
	for name, c := range map[string]struct {
		listed model.Status
		change func(*rig)
		want   []string
	}{
		"its next commit": {change: func(r *rig) { r.submit(r.commit(alice, 5, 6)) }, want: []string{"alice 5>6"}},
		"a backlog":       {change: func(r *rig) { r.submit(r.commit(alice, 3, 4)) }, want: []string{"alice 3>4"}},
		"a gap":           {change: func(r *rig) { r.submit(r.commit(alice, 6, 7)); r.resync(r.get(alice), 7) }, want: []string{"alice 6>7 as sync"}},
		"a gap, and a sweep": {change: func(r *rig) {
			r.submit(r.commit(alice, 6, 7))
			r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{{DID: alice, Listed: model.Listed{Rev: 7}}}}})
			r.resync(r.get(alice), 7)
		}, want: []string{"alice 6>7 as sync"}},
		"a made-up rev": {change: func(r *rig) { r.submit(r.commit(alice, 2, 6)) }, want: []string{"alice 2>6"}},
		"a rewind":      {change: func(r *rig) { r.submit(r.commit(alice, 2, 6)); r.resync(r.get(alice), 6) }, want: []string{"alice 2>6", "alice own sync 6"}},
		"a move": {change: func(r *rig) {
			r.resolve(alice, hostB, key1)
			require.NotZero(r.t, r.get(alice).Settling, "its new host has time to activate it")
		}},
		"a swap":        {change: func(r *rig) { r.submit(r.commit(alice, 6, 7), r.commit(alice, 5, 6)) }, want: []string{"alice 5>6", "alice 6>7"}},
		"a deletion":    {change: find(model.Deleted), want: []string{`alice own status "deleted"`}},
		"an activation": {listed: model.Status{Inactive: true, Reason: "deactivated"}, change: find(model.Status{}), want: []string{`alice own status ""`}},
		"a tombstone": {change: func(r *rig) {
			r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: alice, FromFeed: true}}}})
		}, want: []string{`alice own status "deleted"`}},
		"a new key": {change: func(r *rig) {
			r.resolve(alice, hostA, key2)
			r.must(Command{Tick: &Tick{Elapsed: time.Minute, Retention: time.Hour}})
		}, want: []string{"alice own identity"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			listed := model.Listed{Rev: 5, Commit: head(5).Commit, Status: c.listed}
			r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{{DID: alice, Listed: listed}}}})
			c.change(r)
			r.expect(c.want...)
		})
	}
}

func TestFirstCommitsThatAreDroppedAreToldOf(t *testing.T) {
	rev := tid.TID(start.UnixMicro()) << 10
	r := newRig(t)
	r.submit(r.commit(alice, rev, rev+1), r.commit(alice, 1, rev))
	require.True(t, r.get(alice).OwesSync, "they changed places")

	const carol = "did:plc:carol"
	r.resolve(carol, hostA, key1)
	refused := r.claim(model.ClaimRefusal, carol)
	refused.Head.Rev = rev
	r.submit(refused)
	r.feed()
	next := r.commit(carol, rev, rev+1)
	r.submit(next)
	r.expect(label(next) + " as sync")
}

func TestAPauseWithNoReasonNeedsNoSync(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	pause := r.status(alice, "")
	pause.Status.Inactive = true
	r.submit(pause, r.status(alice, ""), r.commit(alice, 1, 2))
	require.Equal(t, "alice 1>2", r.feed()[3])
}

func TestAnIdentityFromDuringATakedownIsMadeUp(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.moderate(control.TakeDownAccount, alice, false)
	r.submit(r.claim(model.ClaimIdentity, alice))
	r.must(Command{Tick: &Tick{Elapsed: time.Minute, Retention: time.Hour}})
	r.moderate(control.TakeDownAccount, alice, true)
	r.must(Command{Finding: &model.Finding{Kind: model.InStep, Basis: r.get(alice).Basis()}})
	r.expect("alice 0>1", `alice own status "takendown"`, `alice own status ""`, "alice own identity")
}

func TestNoIdentityIsRepeatedAfterAReset(t *testing.T) {
	r := newRig(t)
	var claims []model.Claim
	for range 40 {
		claims = append(claims, r.claim(model.ClaimIdentity, alice))
	}
	r.submit(claims...)
	r.feed()
	for _, again := range claims {
		again.Epoch++
		r.submit(again)
	}
	r.expect()
}

func TestAHeadThatIsSignedAgainGoesOut(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	again := r.claim(model.ClaimSync, alice)
	again.Head = head(1)
	again.Head.Commit = head(2).Commit
	r.submit(again, again)
	r.expect("alice 0>1", "alice sync 1")
}

func TestAHeldAccountGetsNoIdentity(t *testing.T) {
	r := newRig(t)
	r.limit(control.LimitHost, hostNames[hostA], 1)
	r.submit(r.commit(bob, 0, 1))
	r.feed()
	listed := model.Listed{Rev: 5, Commit: head(5).Commit}
	r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{{DID: alice, Listed: listed}}}})
	require.True(t, r.get(alice).Held)
	r.resolve(alice, hostA, key2)
	r.tickFor(time.Minute)
	r.expect()
}

func (r *rig) list(status model.Status) {
	listed := model.Listed{Rev: 5, Commit: head(5).Commit, Status: status}
	r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{{DID: alice, Listed: listed}}}})
}

func TestAnAccountThatIsListedAsInactiveIsActiveOnlyOnItsHostsWord(t *testing.T) {
	deactivated := model.Status{Inactive: true, Reason: "deactivated"}
	r := newRig(t)
	r.list(deactivated)
	r.submit(r.commit(alice, 5, 6))
	r.expect()
	r.find(model.StatusDiffers, model.Status{})
	r.expect(ownActive, "alice 5>6")

	r = newRig(t)
	r.list(deactivated)
	r.moderate(control.TakeDownAccount, alice, false)
	r.moderate(control.TakeDownAccount, alice, true)
	r.expect(`alice own status "takendown"`, `alice own status "deactivated"`)
}

func TestAListedAccountIsFollowedToItsNewHost(t *testing.T) {
	for name, detour := range map[string]bool{"directly": false, "by way of an unusable document": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.list(model.Status{})
			r.limit(control.LimitHost, hostNames[hostB], 1)
			r.resolve(bob, hostB, key1)
			r.submit(from(hostB, r.commit(bob, 0, minute(5))))
			r.named(r.get(bob), minute(5))
			r.conclude(model.Finding{Kind: model.InStep, Basis: r.get(bob).Basis()})
			if detour {
				r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: alice, Identity: model.Unusable, FromFeed: true}}}})
			}
			r.resolve(alice, hostB, key1)
			require.Equal(t, []string{alice}, r.markedOn(hostB))
			require.False(t, r.get(alice).Held)
		})
	}
}

func TestConsumersAreToldWhenAListedAccountIsLetThrough(t *testing.T) {
	r := newRig(t)
	r.limit(control.LimitHost, hostNames[hostA], 1)
	r.submit(r.commit(bob, 0, 1))
	r.list(model.Status{})
	r.resolve(alice, hostA, key2)
	r.tickFor(time.Minute)
	r.feed()
	r.limit(control.LimitHost, hostNames[hostA], 2)
	r.must(Command{Hosts: &HostChanges{Release: []string{alice}}})
	require.Equal(t, []string{alice}, r.markedOn(hostA))
	r.resync(r.get(alice), 5)
	r.expect("alice own identity", ownActive, "alice own sync 5")
}

func TestAHeadThatIsSignedAgainGoesOutAfterItsCheck(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.must(Command{Suspect: &control.Suspicion{Host: hostA, DIDs: []string{alice}}})
	again := head(1)
	again.Commit = head(2).Commit
	frame := model.Payload(nil).Append(event.NewSync(alice, 1, []byte{0xa0}), start)
	finding := Command{Finding: &model.Finding{Kind: model.Resynced, Basis: r.get(alice).Basis(), Head: again, Frame: frame}}
	r.must(finding)
	r.must(finding)
	r.expect("alice 0>1", "alice own sync 1")
	require.Empty(t, r.markedOn(hostA))
}

func TestASyncOfItsListedHeadMakesNoAccountActive(t *testing.T) {
	takenDown := model.Status{Inactive: true, Reason: "takendown"}
	r := newRig(t)
	r.list(takenDown)
	sync := r.claim(model.ClaimSync, alice)
	sync.Head = head(5)
	r.submit(sync)
	r.expect()
	require.Equal(t, takenDown, new(r.get(alice)).Status())
}

func TestASyncJustBeforeAListedAccountIsActivatedGoesOut(t *testing.T) {
	r := newRig(t)
	r.list(model.Status{Inactive: true, Reason: "deactivated"})
	r.submit(r.sync(alice, 5), r.status(alice, ""))
	r.expect(`alice status ""`, "alice sync 5")
}
