package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// tied is a rev from the millisecond of the return.
func tied(micros tid.TID) tid.TID { return minute(60) + micros<<10 }

// returnsWith has an account leave under key1, and come back at minute 60. The relay hears of that a second later.
func returnsWith(t *testing.T, key sig.Key) *rig {
	r := newRig(t)
	r.submit(r.commit(alice, 0, minute(0)))
	name := func(host model.HostID, key sig.Key, at int) {
		r.now = minute(at).Time().Add(time.Second)
		change := IdentityChange{DID: alice, Identity: model.Identity{Host: hostNames[host], Key: key}, FromFeed: true}
		r.must(Command{Identities: &Identities{Changes: []IdentityChange{change}, Since: []int64{minute(at).Time().UnixMilli()}}})
	}
	name(hostB, key2, 10)
	name(hostA, key, 60)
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
