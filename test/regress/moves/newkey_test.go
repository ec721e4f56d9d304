//go:build regress

package moves

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

var keyCrowd = flag.Int("key-crowd", 1100, "accounts that write under keys which the directory does not show")

// lateKeys is a relay whose host's accounts have all written under keys that the directory does not show yet.
// Beyond 1,024 accounts, only an account's row remembers such a commit. The leavers came last.
type lateKeys struct {
	*world
	others, leavers []*account
}

func newLateKeys(t *testing.T, others int, p past) *lateKeys {
	harness.NeedsSimulation(t)
	w := newWorld(t)
	w.host.limit = 0
	var all []*account
	for _, a := range append(w.accounts(others, past{moved: 2 * year / 3}), w.accounts(max(20, others/50), p)...) {
		all = append(all, &account{Account: a.Fork(), w: w})
	}
	w.start()
	w.addHost()
	for range 2 {
		for _, a := range all {
			a.post()
		}
		w.requireAsSent(3*time.Minute, all...)
	}
	k := &lateKeys{w, all[:others], all[others:]}
	for _, some := range [][]*account{k.others, k.leavers} {
		for _, a := range some {
			a.RotateKey()
			a.post()
		}
		time.Sleep(20 * time.Second)
	}
	return k
}

func (k *lateKeys) leave() {
	for i, a := range k.leavers {
		a.setStatus([]string{"deleted", "takendown", "deactivated"}[i%3])
	}
}

func (k *lateKeys) showKeys() {
	for _, a := range slices.Concat(k.others, k.leavers) {
		k.publish(&account{Account: a.Fork()}, k.host.URL, 0)
	}
}

// requireAllAsSent leaves out the relay's #identity for the new key, and its notices of an account that was behind until its commit.
func (k *lateKeys) requireAllAsSent() {
	time.Sleep(75 * time.Second)
	for _, a := range k.leavers {
		story := slices.DeleteFunc(slices.Clone(a.story()), func(word string) bool { return strings.HasPrefix(word, harness.Identity) })
		if at := slices.Index(story, "active desynchronized"); at >= 0 && slices.Index(story, "active ") == at+2 {
			story = slices.Delete(slices.Delete(story, at+2, at+3), at, at+1)
		}
		require.Equal(k.t, a.sent, story, k.relay.Do(k.t, "explain", a.DID))
	}
}

func withFewAndMany(t *testing.T, test func(t *testing.T, others int)) {
	for _, others := range []int{10, *keyCrowd} {
		t.Run(fmt.Sprint(others, " others"), func(t *testing.T) { test(t, others) })
	}
}

func TestAStatusWaitsForACommitWhoseKeyTheDirectoryShowsLate(t *testing.T) {
	for name, c := range map[string]struct {
		past              past
		age               time.Duration   // of the commits, beyond 20 s
		before, meanwhile func(*lateKeys) // the status, and between that and the key
	}{
		"by 3 s": {age: 10 * time.Second, meanwhile: func(*lateKeys) { time.Sleep(3 * time.Second) }},
		"by 50 s, for an older commit of an account that has just moved": {past: past{moved: time.Hour, returned: true}, age: 3 * time.Minute, meanwhile: func(*lateKeys) {
			time.Sleep(50 * time.Second)
		}},
		"and its host answers no call and replays nothing": {age: time.Minute, meanwhile: func(k *lateKeys) {
			time.Sleep(time.Second)
			k.host.locked(func() { k.host.failure = http.StatusBadGateway; clear(k.host.frames) })
			time.Sleep(20 * time.Second)
		}},
		"and the relay loses power": {age: time.Minute, meanwhile: func(k *lateKeys) {
			time.Sleep(5 * time.Second)
			k.relay.CutPower(k.t)
			k.relay.Start(k.t)
			harness.AwaitHealth(k.t, k.relay)
			time.Sleep(20 * time.Second)
		}},
		"and its next commit has found room in ingest": {age: 20 * time.Second, before: func(k *lateKeys) {
			for _, a := range k.others {
				k.publish(&account{Account: a.Fork()}, k.host.URL, 0)
				a.post()
			}
			time.Sleep(30 * time.Second)
			for _, a := range k.leavers {
				a.post()
			}
			time.Sleep(40 * time.Second)
		}, meanwhile: func(*lateKeys) { time.Sleep(10 * time.Second) }},
		"and the account returns, writes and pauses": {meanwhile: func(k *lateKeys) {
			time.Sleep(15 * time.Second)
			for _, a := range k.leavers {
				if a.sent[len(a.sent)-1] != "inactive deleted" {
					a.setStatus("")
					a.post()
					a.setStatus("deactivated")
				}
			}
			time.Sleep(35 * time.Second)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withFewAndMany(t, func(t *testing.T, others int) {
				k := newLateKeys(t, others, c.past)
				if time.Sleep(c.age); c.before != nil {
					c.before(k)
				}
				k.leave()
				c.meanwhile(k)
				k.showKeys()
				k.requireAllAsSent()
			})
		})
	}
}

func TestACommitThatNeverVerifiesDelaysAStatusByAMinuteAndNoOtherAccount(t *testing.T) {
	withFewAndMany(t, func(t *testing.T, others int) {
		k := newLateKeys(t, others, past{})
		time.Sleep(time.Minute)
		k.host.locked(func() { k.host.failure = http.StatusBadGateway })
		k.leave()
		bystander := k.account("bystander", past{})
		for range 13 {
			time.Sleep(4 * time.Second)
			bystander.post()
			k.requireAsSent(2*time.Second, bystander)
		}
		for _, a := range k.leavers {
			require.Equal(t, slices.Delete(a.sent, 2, 3), a.story(), a.DID)
		}
	})
}

func TestACommitWhoseKeyComesMinutesAfterItsAccountsStatusGoesOut(t *testing.T) {
	k := newLateKeys(t, 10, past{})
	k.leave()
	time.Sleep(2 * time.Minute)
	k.showKeys()
	time.Sleep(2 * time.Minute)
	var lost error
	if a := k.leavers[0]; !slices.Contains(a.story(), a.sent[2]) {
		lost = fmt.Errorf("%s is not among %v", a.sent[2], a.story())
	}
	testkit.OpenBug(t, "status before a late key", lost)
}

func TestLargeCommitsBehindAStatusThatWaitsDelayNoOtherAccountAndAreNotLost(t *testing.T) {
	k := newLateKeys(t, 0, past{})
	a, bystander := k.leavers[0], k.account("bystander", past{})
	time.Sleep(15 * time.Second)
	a.setStatus("deactivated")
	a.setStatus("")
	for i := range 100 {
		a.send(a.Commit(atptest.Write{Path: "a.b.c/d", Record: atptest.Record(fmt.Sprint(i, strings.Repeat("x", 500_000)))}).Frame)
	}
	for range 20 {
		bystander.post()
		k.requireAsSent(10*time.Second, bystander)
	}
	k.showKeys()
	k.requireAllAsSent()
}
