package state

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// arrivesAtB has the feed give several operations as one change. The first named a host between two minutes, and the last is of minute 30.
func (r *rig) arrivesAtB(first string, from, until int) {
	millis := func(n int) int64 { return minute(n).Time().UnixMilli() }
	change := IdentityChange{DID: alice, Identity: model.Identity{Host: hostNames[hostB], Key: key1}, FromFeed: true}
	r.must(Command{Identities: &Identities{
		Changes: []IdentityChange{change}, WasAway: []int{0}, Firsts: []model.Stay{{Host: first, From: millis(from), Until: millis(until)}}, Since: []int64{millis(30)},
	}})
}

// In each, the account leaves at minute 10, and before Version7 a deactivation leaves it to dates to judge.
func TestAnAbsenceBeginsWhenTheDirectoryFirstNamesAnotherHost(t *testing.T) {
	for name, leave := range map[string]func(*rig){
		"by way of a third host": func(r *rig) { r.arrivesAtB("c.example.com", 10, 30) },
		"after a new handle":     func(r *rig) { r.arrivesAtB(hostNames[hostA], 2, 10) },
		"to one host twice":      func(r *rig) { r.arrivesAtB(hostNames[hostB], 10, 25) },
		"as a lookup shows first": func(r *rig) {
			r.moveTo(alice, hostNames[hostB])
			r.arrivesAtB("c.example.com", 10, 30)
		},
		"by way of no host": func(r *rig) {
			r.now = minute(10).Time()
			r.moveTo(alice, "")
			r.now = minute(30).Time()
			r.moveTo(alice, hostNames[hostB])
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigAt(t, model.Version6)
			r.submit(r.commit(alice, 0, minute(0)))
			r.now = minute(40).Time()
			leave(r)
			r.now = start.Add(time.Hour)
			r.returnSince(r.now)
			valid, stray := r.commit(alice, minute(0), minute(5)), r.commit(alice, minute(5), minute(20))
			r.submit(valid, stray, r.status(alice, "deactivated"))
			feed := r.feed()
			require.Contains(t, feed, label(valid))
			require.NotContains(t, feed, label(stray))
		})
	}
}

func TestAHostAtWhichAnAccountWasHeldIsAFormerOne(t *testing.T) {
	r := newRig(t)
	r.limit(control.LimitHost, hostNames[hostA], 1)
	r.submit(r.commit(bob, 0, 1), r.commit(alice, 0, minute(0)))
	require.True(t, r.get(alice).Held)
	r.moveTo(alice, hostNames[hostB])
	r.submit(from(hostB, r.sync(alice, minute(0))))
	r.named(r.get(alice), minute(0))
	r.now = start.Add(time.Hour)
	r.returnSince(r.now)
	stray, valid := r.commit(alice, minute(0), minute(20)), r.commit(alice, minute(0), minute(61))
	r.submit(stray, valid)
	r.named(r.get(alice), minute(61))
	feed := r.feed()
	require.NotContains(t, feed, label(stray))
	require.Contains(t, feed, label(valid))
}

// AC2. The rev is ahead of its host's clock.
func TestADeactivationFromTheAbsenceVouchesForNoLaterRev(t *testing.T) {
	for name, valid := range map[string]bool{"valid": true, "stray": false} {
		t.Run(name, func(t *testing.T) {
			r := awayForAnHour(t)
			commit := r.commit(alice, minute(0), minute(60))
			pause := r.status(alice, "deactivated")
			pause.Time = minute(59).Time().UnixMicro()
			r.submit(commit, pause, r.statusAt("", minute(60)))
			r.expect(`alice status ""`)
			if valid {
				r.named(r.get(alice), commit.Head.Rev)
				r.expect(label(commit))
			} else {
				r.named(r.get(alice), minute(0))
				r.expect()
			}
			require.Zero(t, r.get(alice).Parked)
		})
	}
}

// strayGoesOut has the account come to host A at minute 60, which then brings a commit of minute 20 that it has dropped, and a valid one.
func (r *rig) strayGoesOut() bool {
	r.now = start.Add(time.Hour)
	r.returnSince(r.now)
	r.resolve(alice, hostA, key1)
	stray, valid := r.commit(alice, minute(0), minute(20)), r.commit(alice, minute(0), minute(61))
	r.submit(stray, valid)
	r.named(r.get(alice), minute(61))
	feed := r.feed()
	if slices.Contains(feed, label(stray)) {
		return true
	}
	require.Contains(r.t, feed, label(valid))
	return false
}

func TestAHostIsAFormerOneThoughTheAccountWasNeverReadThere(t *testing.T) {
	page := func(r *rig, hosts ...string) {
		var first model.Stay
		for i, host := range hosts[:len(hosts)-1] {
			first.Leave(model.Identity{Host: host, Key: key1}, minute(i+1).Time().UnixMilli(), minute(i+2).Time().UnixMilli())
		}
		change := IdentityChange{DID: alice, Identity: model.Identity{Host: hosts[len(hosts)-1], Key: key1}, FromFeed: true}
		r.must(Command{Identities: &Identities{Changes: []IdentityChange{change}, WasAway: []int{0}, Firsts: []model.Stay{first}, Since: []int64{r.now.UnixMilli()}}})
	}
	a, b := hostNames[hostA], hostNames[hostB]
	for name, travel := range map[string]func(*rig){
		"nothing was read": func(r *rig) { r.moveTo(alice, b) },
		"only the next host was read": func(r *rig) {
			r.moveTo(alice, b)
			r.submit(from(hostB, r.commit(alice, 0, minute(0))))
			r.named(r.get(alice), minute(0))
		},
		"it left and came in one page": func(r *rig) { page(r, b, a) },
		"it left by way of no host":    func(r *rig) { r.moveTo(alice, ""); r.moveTo(alice, b) },
		"it was restored while it was away": func(r *rig) {
			r.moveTo(alice, refuge)
			r.moderate(control.TakeDownAccount, alice, false)
			r.moderate(control.TakeDownAccount, alice, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.now = minute(30).Time()
			travel(r)
			require.False(t, r.strayGoesOut())
		})
	}
	for _, hosts := range [][]string{{refuge, b}, {stranger, refuge, b}, {refuge, b, refuge}, {stranger, b}} {
		t.Run(strings.Join(hosts, " "), func(t *testing.T) {
			r := newRig(t)
			r.submit(r.commit(alice, 0, minute(0)))
			r.now = minute(30).Time()
			page(r, hosts...)
			r.moveTo(alice, refuge)
			require.Equal(t, slices.Contains(hosts, refuge), r.get(alice).Returned)
		})
	}
}

// AC5.
func TestAReturnIsSeenThoughTheAccountWasNeverLookedUp(t *testing.T) {
	const unknown = "did:plc:unknown"
	a, b := hostNames[hostA], hostNames[hostB]
	millis := func(n int) int64 { return minute(n).Time().UnixMilli() }
	lookUp := func(r *rig, host string, past model.Past) {
		change := IdentityChange{DID: unknown, Identity: model.Identity{Host: host, Key: key1}, Create: true}
		r.must(Command{Identities: &Identities{Changes: []IdentityChange{change}, Past: &past}})
	}
	for name, travel := range map[string]func(*rig){
		"it is back at its first lookup": func(r *rig) {
			lookUp(r, a, model.Past{Hosts: model.Trail{}.With(a).With(b), Left: millis(10), Since: millis(60)})
		},
		"it is away then": func(r *rig) {
			lookUp(r, b, model.Past{Hosts: model.Trail{}.With(a), Left: millis(10), Since: millis(10)})
			change := IdentityChange{DID: unknown, Identity: model.Identity{Host: a, Key: key1}, FromFeed: true}
			r.must(Command{Identities: &Identities{Changes: []IdentityChange{change}, Since: []int64{millis(60)}}})
		},
		"its log falls short": func(r *rig) { lookUp(r, a, model.UnknownPast(millis(10), millis(60))) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.now = minute(67).Time()
			travel(r)
			before, stray := r.commit(unknown, minute(0), minute(5)), r.commit(unknown, minute(5), minute(20))
			after := r.commit(unknown, minute(5), minute(65))
			r.submit(before, stray, after)
			r.named(r.get(unknown), minute(65))
			r.expect(label(before), label(after))
		})
	}
}

// The account has no home until its first commit is sought. That is no further move.
func TestSeekingAFirstCommitKeepsTheDoubtOfAReturn(t *testing.T) {
	for name, seek := range map[string]func(*rig){
		"not sought":                func(*rig) {},
		"by a former host's commit": func(r *rig) { r.submit(from(hostB, r.commit(alice, minute(0), minute(15)))) },
		"by its host's answer":      func(r *rig) { r.must(Command{Identities: &Identities{Unread: []string{alice}}}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.hearOfMove(hostB, key1, 10)
			r.hearOfMove(hostA, key1, 60)
			r.now = minute(70).Time()
			seek(r)
			valid, stray := r.commit(alice, 0, minute(5)), r.commit(alice, minute(5), minute(20))
			r.submit(valid, stray, r.commit(alice, minute(5), minute(62)))
			r.named(r.get(alice), minute(62))
			feed := r.feed()
			require.Contains(t, feed, label(valid))
			require.NotContains(t, feed, label(stray))
		})
	}
}

// The stream has lost the account's only commit, and the directory changes before the sweep reports that.
func TestAFormerHostsListHasAnUnreadAccountChecked(t *testing.T) {
	for name, c := range map[string]struct {
		before, after string
		lister        model.HostID
		checked       bool
	}{
		"it has moved":                {before: hostNames[hostB], after: hostNames[hostB], lister: hostA, checked: true},
		"its tombstone is undone":     {after: hostNames[hostA], lister: hostA, checked: true},
		"the host has never been its": {before: refuge, after: refuge, lister: hostB},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			name := func(id model.Identity) {
				r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: alice, Identity: id, FromFeed: true}}}})
			}
			if c.before == "" {
				name(model.Identity{})
			} else {
				name(model.Identity{Host: c.before, Key: key1})
			}
			r.must(Command{Suspect: &control.Suspicion{Host: c.lister, DIDs: []string{alice}, Listed: []model.Listed{{Rev: minute(0)}}}})
			name(model.Identity{Host: c.after, Key: key1})
			require.Equal(t, c.checked, r.get(alice).Mark != 0)
			require.False(t, r.get(alice).Returned)
		})
	}
}
