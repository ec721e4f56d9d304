package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// tied is a rev from the millisecond of the return.
func tied(micros tid.TID) tid.TID { return minute(60) + micros<<10 }

// hearOfMove has the directory's feed bring a move of some minute a second later.
func (r *rig) hearOfMove(host model.HostID, key sig.Key, at int) {
	r.now = minute(at).Time().Add(time.Second)
	change := IdentityChange{DID: alice, Identity: model.Identity{Host: hostNames[host], Key: key}, FromFeed: true}
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{change}, Since: []int64{minute(at).Time().UnixMilli()}}})
}

// returnsWith has an account leave under key1, and come back at minute 60. Only Version6 has ties: later, every such date is in doubt.
func returnsWith(t *testing.T, key sig.Key) *rig {
	r := newRigAt(t, model.Version6)
	r.submit(r.commit(alice, 0, minute(0)))
	r.hearOfMove(hostB, key2, 10)
	r.hearOfMove(hostA, key, 60)
	r.tickFor(time.Minute)
	r.feed()
	return r
}

func (r *rig) statusAt(status string, moment tid.TID) model.Claim {
	c := r.status(alice, status)
	c.Time = moment.Time().UnixMicro()
	return c
}

// AC2.
func TestOnlyItsHostSettlesACommitFromTheMillisecondOfAReturn(t *testing.T) {
	for name, valid := range map[string]bool{"valid": true, "stray": false} {
		t.Run(name, func(t *testing.T) {
			r := returnsWith(t, key1)
			early, away, tie := r.commit(alice, minute(0), minute(5)), r.commit(alice, minute(5), minute(20)), r.commit(alice, minute(20), tied(400))
			r.submit(early, away, tie, r.statusAt("deactivated", minute(61)), r.statusAt("", minute(62)))
			r.expect(label(early), `alice status "deactivated"`, `alice status ""`)
			if valid {
				r.named(r.get(alice), tie.Head.Rev)
				r.expect(label(away), label(tie))
			} else {
				r.named(r.get(alice), early.Head.Rev)
				r.expect()
			}
			require.Zero(t, r.get(alice).Parked)
		})
	}
}

// AC2. The host's head says nothing of what lies before a break.
func TestBeforeABreakTheMillisecondOfAReturnNeedsASignOfArrival(t *testing.T) {
	for name, c := range map[string]struct {
		key           sig.Key
		rev           tid.TID
		before, after tid.TID // the dates of activations
		relayed       bool
	}{
		"no sign":                        {key: key1, rev: tied(400)},
		"its first microsecond":          {key: key1, rev: tied(0)},
		"the next millisecond":           {key: key1, rev: tied(1000), relayed: true},
		"a key that is new at that host": {key: sig.Key{1, 9, 9}, rev: tied(400), relayed: true},
		"an activation before it":        {key: key1, rev: tied(400), before: tied(0), relayed: true},
		"an activation after it":         {key: key1, rev: tied(400), after: tied(0)},
		"an activation from the absence": {key: key1, rev: tied(400), before: minute(59)},
	} {
		t.Run(name, func(t *testing.T) {
			r := returnsWith(t, c.key)
			activate := func(at tid.TID) {
				if at != 0 {
					r.submit(r.statusAt("", at))
				}
			}
			write := func(since, rev tid.TID) model.Claim {
				commit := r.commit(alice, since, rev)
				commit.Key = c.key
				r.submit(commit)
				return commit
			}
			activate(c.before)
			tie := write(minute(0), c.rev)
			activate(c.after)
			write(minute(61), minute(62))
			if r.named(r.get(alice), minute(62)); c.relayed {
				require.Contains(t, r.feed(), label(tie))
			} else {
				require.NotContains(t, r.feed(), label(tie))
				require.EqualValues(t, 1, r.get(alice).Parked)
			}
		})
	}
}

// An activation is a sign of arrival though it is not relayed, or comes before the directory's feed has dated the return.
func TestAnActivationEndsTheTieHoweverItComes(t *testing.T) {
	refused := func(c model.Claim) model.Claim { c.Kind = model.ClaimRefusal; return c }
	for name, c := range map[string]struct {
		at                      tid.TID
		refused, undated, after bool
		relayed                 bool
	}{
		"refused":                   {at: tied(0), refused: true, relayed: true},
		"refused, from the absence": {at: minute(59), refused: true},
		"undated":                   {at: tied(0), undated: true, relayed: true},
		"undated, from the absence": {at: minute(59), undated: true},
		"undated, after the commit": {at: tied(0), undated: true, after: true},
		"undated and refused":       {at: tied(0), undated: true, refused: true, relayed: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigAt(t, model.Version7)
			r.submit(r.commit(alice, 0, minute(0)))
			r.hearOfMove(hostB, key2, 10)
			if c.undated {
				r.now = minute(60).Time().Add(time.Second)
				r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: alice, Identity: model.Identity{Host: hostNames[hostA], Key: key1}}}}})
			} else {
				r.hearOfMove(hostA, key1, 60)
			}
			activate := func() {
				if sign := r.statusAt("", c.at); c.refused {
					r.submit(refused(sign))
				} else {
					r.submit(sign)
				}
			}
			if !c.after {
				activate()
			}
			tie := r.commit(alice, minute(0), tied(400))
			if r.submit(tie); c.after {
				activate()
			}
			if c.undated {
				r.hearOfMove(hostA, key1, 60)
			}
			r.tickFor(2 * time.Minute)
			r.submit(r.commit(alice, minute(61), minute(62)))
			r.named(r.get(alice), minute(62))
			r.resync(r.get(alice), minute(62))
			require.Equal(t, c.relayed, slices.Contains(r.feed(), label(tie)))
		})
	}
}

func TestADisputedIdentityIsNoSignOfArrival(t *testing.T) {
	r := returnsWith(t, key1)
	identity := r.statusAt("", tied(0))
	identity.Kind = model.ClaimIdentity
	b := r.batch(identity)
	b.Disputed = []int{0}
	r.must(Command{Batch: b})
	tie := r.commit(alice, minute(0), tied(400))
	r.submit(tie, r.commit(alice, minute(61), minute(62)))
	r.named(r.get(alice), minute(62))
	require.NotContains(t, r.feed(), label(tie))
}
