//go:build regress

package repair

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestAHostWithoutAStreamIsSweptThoughItsFirstAccountComesLate(t *testing.T) {
	for name, late := range map[string]bool{"before the host": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			harness.NeedsSimulation(t)
			f := newFollowed(t)
			f.settled("bystander")
			f.other.replace("subscribeRepos", http.NotFound)
			a := f.account("newcomer")
			f.host.stream(func(seq int64) []byte { return a.IdentityFrame(seq, "") })
			a.require("identity")
			f.other.calls.Omit(t, a.Post().Frame(1), a.Export(0))
			steps := []func(){func() { f.move(a, f.other) }, func() { f.relay.Do(t, "hosts", "add", f.other.Name) }}
			if late {
				slices.Reverse(steps)
			}
			for _, step := range steps {
				step()
				time.Sleep(time.Minute)
			}
			time.Sleep(2 * time.Minute)
			require.Contains(t, f.relay.ListRepos(t), a.DID)
		})
	}
}
