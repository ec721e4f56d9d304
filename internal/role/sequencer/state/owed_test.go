package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAResyncSendsEveryParkedCommit(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 2, 3), r.commit(alice, 4, 5), r.commit(alice, 5, 6), r.commit(alice, 8, 9), r.commit(alice, 10, 11))
	r.resync(r.get(alice), 8)
	r.expect("alice 0>1", "alice 2>3 as sync", "alice 4>5 as sync", "alice 5>6", "alice own sync 8", "alice 8>9")
	require.Equal(t, []string{alice}, r.markedOn(hostA), "a commit is still parked")

	r.must(Command{Finding: &model.Finding{Kind: model.Resynced, Basis: r.get(alice).Basis(), Head: model.Head{Rev: 12}}})
	r.expect("alice 10>11 as sync")
	require.Equal(t, []string{alice}, r.markedOn(hostA), "the host is further on")
}

func TestAnAccountThatConsumersDroppedReturnsWithASync(t *testing.T) {
	gone := func(status model.Status) func(*rig) {
		return func(r *rig) {
			r.must(Command{Finding: &model.Finding{Kind: model.StatusDiffers, Basis: r.get(alice).Basis(), Status: status}})
			r.submit(r.status(alice, ""))
		}
	}
	for name, leaveAndReturn := range map[string]func(*rig){
		"absent": gone(model.Absent), "found deleted": gone(model.Deleted),
		"deleted": func(r *rig) {
			r.submit(r.status(alice, "deleted"), r.status(alice, "deactivated"), r.status(alice, ""))
		},
		"redacted": func(r *rig) {
			r.must(Command{Redact: &model.Redaction{DIDs: []string{alice}}})
			r.moderate(control.TakeDownAccount, alice, true)
		},
	} {
		for _, writes := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t)
				r.submit(r.commit(alice, 0, 1))
				leaveAndReturn(r)
				r.feed()
				require.Equal(t, []string{alice}, r.markedOn(hostA))
				if writes {
					r.submit(r.commit(alice, 1, 2), r.commit(alice, 2, 3))
					r.expect("alice 1>2 as sync", "alice 2>3")
					return
				}
				r.resync(r.get(alice), 1)
				r.resync(r.get(alice), 1)
				r.submit(r.commit(alice, 1, 2))
				r.expect("alice own sync 1", "alice 1>2")
				require.Empty(t, r.markedOn(hostA))
			})
		}
	}
}

func TestAChainThatBeginsBehindARefusedCommitGetsASync(t *testing.T) {
	rev := func(age time.Duration) tid.TID { return tid.TID(start.Add(-age).UnixMicro()) << 10 }
	old, since, first := rev(100*time.Hour), rev(time.Minute), rev(time.Second)
	for name, c := range map[string]struct {
		refused, since tid.TID
		want           bool
	}{
		"the commit before":                 {since, since, true},
		"an earlier one":                    {rev(time.Hour), since, true},
		"a stranger's later one":            {first, since, false},
		"an old one, under a new identity":  {old, since, true},
		"a stranger's, for a quiet account": {since, old, false},
	} {
		for _, refusalFirst := range []bool{true, false} {
			r := newRig(t)
			refusal := from(hostB, r.claim(model.ClaimRefusal, alice))
			refusal.Head.Rev = c.refused
			commit := r.commit(alice, c.since, first)
			want := []string{label(commit)}
			if refusalFirst {
				r.submit(refusal, commit, refusal)
				require.False(t, r.get(alice).OwesSync, "%s: once is enough", name)
			} else {
				r.submit(commit, refusal)
				require.Equal(t, c.want && c.refused == c.since, r.get(alice).OwesSync, "%s: any host can send that", name)
				require.Equal(t, r.get(alice).OwesSync, r.get(alice).Mark != 0, name)
				r.submit(from(hostA, refusal))
				require.Equal(t, c.want, r.get(alice).OwesSync, name)
			}
			if refusalFirst && c.want {
				want[0] += " as sync"
			}
			require.Equal(t, want, r.feed(), name)
		}
	}
}

func TestAnOldRefusedCommitIsNoNewsUnderAnOldIdentity(t *testing.T) {
	r := newRig(t)
	r.now = minute(120).Time()
	refusal, first := from(hostB, r.claim(model.ClaimRefusal, alice)), r.commit(alice, minute(-1), minute(120))
	refusal.Head.Rev = minute(-100 * 60)
	r.submit(refusal, first)
	r.expect(label(first))
}

func TestAFirstCommitThatIsParkedAndThenOvertakenByAMoveIsToldOf(t *testing.T) {
	r := newRig(t)
	rev := tid.TID(start.UnixMicro()) << 10
	disputed := r.batch(r.commit(alice, 1, rev))
	disputed.Disputed = []int{0}
	r.must(Command{Batch: disputed})
	r.resolve(alice, hostB, key1)
	next := from(hostB, r.commit(alice, rev, rev+1))
	r.submit(next)
	r.named(r.get(alice), rev+1)
	r.expect(label(next) + " as sync")
}

func TestAChangeOfIdentityIsAnnouncedOnce(t *testing.T) {
	r := newRig(t)
	next := func(host model.HostID, since tid.TID) model.Claim {
		c := from(host, r.commit(alice, since, since+1))
		c.Key = key2
		return c
	}
	r.submit(r.commit(alice, 0, 1))
	r.resolve(alice, hostA, key2)
	r.resolve(bob, hostA, key2) // of whom nobody has heard
	r.submit(next(hostA, 1), next(hostA, 2))
	r.expect("alice 0>1", "alice own identity", "alice 1>2", "alice 2>3")

	r.resolve(alice, hostB, key2)
	r.submit(from(hostB, r.claim(model.ClaimIdentity, alice)), next(hostB, 3))
	r.named(r.get(alice), 4)
	r.resolve(alice, hostB, key2)
	r.must(Command{Finding: &model.Finding{Kind: model.InStep, Basis: r.get(alice).Basis()}})
	r.expect("alice identity", "alice 3>4")

	newHandle := IdentityChange{DID: alice, Identity: r.get(alice).Identity, FromFeed: true}
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{newHandle}}})
	require.Empty(t, r.markedOn(hostB), "it has no fault")
	r.must(Command{Tick: &Tick{Elapsed: time.Second, Retention: time.Hour}})
	r.expect()
	r.must(Command{Tick: &Tick{Elapsed: 4 * time.Second, Retention: time.Hour}})
	r.must(Command{Tick: &Tick{Elapsed: time.Minute, Retention: time.Hour}})
	r.expect("alice own identity")
}

func TestNothingIsOwedBeforeVersion3(t *testing.T) {
	r := newRigAt(t, model.Version2)
	r.submit(r.commit(alice, 0, 1), r.status(alice, "deleted"), r.status(alice, ""))
	r.resolve(alice, hostB, key1)
	r.submit(from(hostB, r.commit(alice, 1, 2)), from(hostB, r.commit(alice, 3, 4)))
	r.resync(r.get(alice), 4)
	r.expect("alice 0>1", `alice status "deleted"`, `alice status ""`, "alice 1>2", "alice own sync 4")
}
