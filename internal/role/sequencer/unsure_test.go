package sequencer

import (
	"testing"

	"driftwood.example/driftwood/internal/cluster/control"
)

func TestASweepHasADoubtedIdentityLookedUp(t *testing.T) {
	r := loseBobsMove(t, 0)
	r.readFeed()
	r.directory.cache(bob, oldHost)
	call(r, control.PackedAccounts, []string{bob.DID})
	r.eventually(func() bool {
		accounts, err := r.state.Accounts([]string{bob.DID})
		return err == nil && accounts[0].Identity.Host == oldHost
	})
}
