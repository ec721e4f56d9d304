package state

import (
	"slices"
	"testing"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

// Each story returns a valid commit that the relay has stored. They are the short forms of the seeds that the accounts' simulation still fails.
func TestACommitOutlastsOverlappingFaults(t *testing.T) {
	for name, story := range map[string]func(*rig) model.Claim{
		"a lost activation, a dropped backlog, and a tombstone that is undone": func(r *rig) model.Claim {
			r.submit(r.statusAt("deactivated", minute(0)))
			parked := r.commit(alice, minute(0), minute(1))
			r.submit(parked)
			h, _ := r.Host(hostNames[hostA])
			r.must(Command{Drop: &control.Drop{Host: h.Name, From: h.Position, Through: r.hostSeq}})
			r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: alice, FromFeed: true}}}})
			r.resolve(alice, hostA, key1)
			r.conclude(model.Finding{Kind: model.StatusDiffers, Basis: r.get(alice).Basis()})
			r.check(minute(1))
			return parked
		},
		"a gap, stores that are away, a pause and a deletion": func(r *rig) model.Claim {
			parked, pinned := r.commit(alice, minute(2), minute(3)), r.extent
			r.stream(r.commit(alice, minute(1), minute(2)), parked)
			r.restart()
			r.stream(r.statusAt("deactivated", minute(3)), r.statusAt("deleted", minute(4)))
			storesAway{r, pinned}.comeBack()
			return parked
		},
		"a deletion while a second reading is due": func(r *rig) model.Claim {
			refusal, parked := r.claim(model.ClaimRefusal, alice), r.commit(alice, minute(2), minute(3))
			refusal.Head.Rev = minute(1)
			b := r.batch(refusal)
			b.Mislaid = []int{0}
			r.must(Command{Batch: b})
			r.stream(r.commit(alice, minute(1), minute(2)), parked)
			r.resync(r.get(alice), minute(3))
			deletion := r.statusAt("deleted", minute(4))
			h, _ := r.Host(hostNames[hostA])
			deletion.Assignment, deletion.Epoch = h.Assignment, h.Position.Epoch+1 // the host has lost its stream, so that reading brings nothing
			r.submit(deletion)
			return parked
		},
		"a tombstone and its undoing in one page, and a gap": func(r *rig) model.Claim {
			change := IdentityChange{DID: alice, Identity: r.get(alice).Identity, FromFeed: true}
			r.must(Command{Identities: &Identities{Changes: []IdentityChange{change}, WasAway: []int{0}, Firsts: []model.Stay{{From: 1, Until: 2}}}})
			valid := r.commit(alice, minute(0), minute(1))
			r.submit(valid, r.commit(alice, minute(2), minute(3)))
			r.check(minute(3))
			return valid
		},
		"a dispute, and a move to a host that builds on it": func(r *rig) model.Claim {
			parked := r.commit(alice, minute(0), minute(1))
			r.submitDisputed(parked)
			r.resolve(alice, hostB, key1)
			r.submit(from(hostB, r.commit(alice, minute(1), minute(2))))
			r.check(minute(2))
			return parked
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.submit(r.commit(alice, 0, minute(0)))
			valid := story(r)
			r.tickFor(2 * time.Minute)
			feed := r.feed()
			testkit.OpenBug(t, "needless sync", unless(slices.Contains(feed, label(valid)), feed))
		})
	}
}
