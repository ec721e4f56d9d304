package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (r *rig) identityAt(moment tid.TID) model.Claim {
	c := r.claim(model.ClaimIdentity, alice)
	c.Time = moment.Time().UnixMicro()
	return c
}

func TestNoNoticeGoesOutAfterALaterCommit(t *testing.T) {
	const second = tid.TID(time.Second/time.Microsecond) << 10
	for name, c := range map[string]struct {
		dated    tid.TID
		epoch    uint32
		shift    int64 // of its seq, from just after the commit's
		outdated bool
	}{
		"before it in the stream, whatever its date": {dated: minute(61), shift: -50, outdated: true},
		"dated before it, in a new stream":           {dated: minute(60) - second, epoch: 1, outdated: true},
		"dated long before it, under a new seq":      {dated: minute(50), outdated: true},
		"after a rev that is ahead of the clock":     {dated: minute(57)},
		"dated after it, in a new stream":            {dated: minute(60), epoch: 1, shift: -50},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.now, r.hostSeq = minute(62).Time(), 100
			r.submit(r.commit(alice, 0, minute(60)))
			r.feed()
			notices := []model.Claim{r.statusAt("takendown", c.dated), r.statusAt("", c.dated+1024), r.identityAt(c.dated + 2048)}
			for i := range notices {
				notices[i].Epoch, notices[i].HostSeq = c.epoch, notices[i].HostSeq+c.shift
			}
			r.submit(notices...)
			r.tickFor(time.Hour)
			if c.outdated {
				r.expect("alice own identity")
				require.NotZero(t, r.get(alice).Mark)
			} else {
				r.expect(label(notices[0]), label(notices[1]), label(notices[2]))
			}
		})
	}
}

func TestAnIdentityFromBeforeAMoveGoesOutWithNoHandle(t *testing.T) {
	r := awayForAnHour(t)
	r.submit(r.identityAt(minute(30)))
	r.tickFor(time.Minute)
	r.expect("alice own identity")
	r.submit(r.identityAt(minute(60)))
	r.expect("alice identity")
}

// A new host may announce an account before the directory names it, and that event can be judged late.
func TestAMoveHasOnlyOneIdentityOfTheRelaysOwn(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1))
	r.now = start.Add(2 * time.Hour)
	moved := IdentityChange{DID: alice, Identity: model.Identity{Host: r.HostName(hostB), Key: key2}, FromFeed: true}
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{moved}, Since: []int64{r.now.UnixMilli()}}})
	r.tickFor(time.Minute)
	r.expect("alice 0>1", "alice own identity")
	early := from(hostB, r.claim(model.ClaimIdentity, alice))
	early.Time = r.now.Add(-3 * time.Second).UnixMicro()
	r.submit(early)
	r.tickFor(time.Minute)
	r.expect("alice identity")
}
