//go:build regress

package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// switchRelays has a decision made at the world's relay, and returns a new one that has imported from it.
func switchRelays(t *testing.T, decision func(host, did string) []string) (*world, *harness.Node) {
	t.Parallel()
	w := newWorld(t, 1).found()
	old := w.nodes[0]
	w.flow(old)
	old.Do(t, decision(w.host.Name, w.account.DID)...)
	next := harness.StartRelay(t, w.directory.URL, 1)[0]
	next.Env = append(next.Env, "DRIFTWOOD_OLD_ADMIN_PASSWORD="+old.Password)
	next.Do(t, "hosts", "import", old.URL, "--yes")
	return w, next
}

// Consumers that have moved from the old relay have last heard that the account is taken down.
func TestTheEndOfAnImportedTakedownIsTold(t *testing.T) {
	for _, of := range []string{"hosts", "accounts"} {
		t.Run(of, func(t *testing.T) {
			var subject string
			w, next := switchRelays(t, func(host, did string) []string {
				if subject = did; of == "hosts" {
					subject = host
					return []string{of, "takedown", host, "--yes"}
				}
				return []string{of, "takedown", did}
			})
			t.Log(next.Do(t, of, "restore", subject))
			w.flow(next)
			harness.Follow(t, next.URL, 0).Await(t, "the account's return", func(h harness.History) bool { return h.Of(w.account.DID, harness.Account).Last().Active })
		})
	}
}

func TestAnImportedBanOfADomainCanBeLifted(t *testing.T) {
	for _, of := range []string{"domains", "hosts"} {
		t.Run(of, func(t *testing.T) {
			w, next := switchRelays(t, func(host, _ string) []string { return []string{of, "ban", host} }) // a domain covers its own name
			t.Log(next.Do(t, of, "unban", w.host.Name))
			require.NotContains(t, next.Do(t, "hosts", "list", "--status", "banned"), w.host.Name)
			w.flow(next)
		})
	}
}

// The limit is the manual's "nobody new, at a known host".
func TestAnImportedLimitHoldsNoAccountThatWasIn(t *testing.T) {
	for _, limit := range []string{"-1", "1"} {
		t.Run(limit, func(t *testing.T) {
			w, next := switchRelays(t, func(host, _ string) []string { return []string{"hosts", "limit", host, "--accounts=" + limit} })
			w.flow(w.nodes[0])
			w.flow(next)
		})
	}
}
