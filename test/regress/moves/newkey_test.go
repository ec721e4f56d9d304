//go:build regress

package moves

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// Beyond 1,024 accounts, only the account's row remembers a commit that awaits its key.
func TestAStatusWaitsForACommitWhoseKeyTheDirectoryShowsLate(t *testing.T) {
	for _, others := range []int{10, 1100} {
		t.Run(fmt.Sprint(others, " others"), func(t *testing.T) {
			harness.NeedsSimulation(t)
			w := newWorld(t)
			w.host.limit = 0
			var all []*account
			for _, a := range w.accounts(others+20, past{}) {
				all = append(all, &account{Account: a.Fork(), w: w})
			}
			w.start()
			w.addHost()
			for _, a := range all {
				a.post()
			}
			w.requireAsSent(time.Minute, all...)
			writeUnderNewKeys := func(accounts []*account) {
				for _, a := range accounts {
					a.RotateKey()
					a.post()
				}
			}
			writeUnderNewKeys(all[:others])
			time.Sleep(20 * time.Second)
			leavers := all[others:]
			writeUnderNewKeys(leavers)
			time.Sleep(30 * time.Second)
			for i, a := range leavers {
				a.setStatus([]string{"deleted", "takendown"}[i%2])
			}
			time.Sleep(3 * time.Second)
			for _, a := range all {
				w.publish(&account{Account: a.Fork()}, w.host.URL, 0)
			}
			time.Sleep(time.Minute)
			var lost error
			for _, a := range leavers {
				if !slices.Contains(a.story(), a.sent[1]) {
					lost = fmt.Errorf("%s is not among %v", a.sent[1], a.story())
				}
			}
			testkit.OpenBug(t, "status before a late key", lost)
		})
	}
}
