//go:build regress

package repair

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness/load"
)

func TestARepositoryIsNotFetchedAgainBecauseAnotherNodeReturns(t *testing.T) {
	result := load.Run(t, `
network: {hosts: 60, accounts: 6000, largest_host: 300}
load: {rate: 100, duration: 35s}
relay:
  flags: [--directory-mirror, --plc-unlimited]
  nodes: [{count: 1}, {count: 2, roles: [ingest]}]
apps: [{name: everything}]
misbehaviour: [{kind: huge_repo, size: 50MB, rate: 2, at: 15s, for: 15s}]
`, func(w *load.World) {
		readers := w.Nodes[1:]
		w.Strike("two readers stop", false, func() {
			for _, n := range readers {
				n.Stop(t)
			}
			for strings.Contains(w.Nodes[0].Metrics(t), "driftwood_entry_records_total 0") && time.Now().Before(w.End) {
				time.Sleep(time.Second)
			}
			for _, n := range readers {
				n.Start(t)
			}
		})
	})
	require.Len(t, result.Network.Exporters[0].Largest[0].Fetches, 1)
}
