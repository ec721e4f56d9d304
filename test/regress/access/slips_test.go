//go:build regress

package access

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
)

func TestASlipInAPlanOrKeyIsRefused(t *testing.T) {
	w := newWorld(t, 1)
	w.do("plans", "set", "Partner", "--connections", "5")
	w.do("keys", "add", "acme", "--plan", "Partner")
	for command, cause := range map[string]string{
		"plans set Anonymous --connections 0": "only by case from anonymous",
		"plans set partner --connections 1":   "only by case from the plan Partner",
		"keys add ANONYMOUS":                  "only by case from anonymous",
		"keys add Acme":                       "only by case from the key acme",
		"keys add other --plan Anonymous":     "for those who have no key",
		"plans set Partner --rate 10Mb/s":     "like 1MB/s",
		"plans set Partner --history 1,5GB":   "like 5GB/day",
	} {
		_, err := w.nodes[0].Try(t, strings.Fields(command)...)
		require.ErrorContains(t, err, cause, command)
	}
	w.do("plans", "set", "Partner", "--rate", "10mb/s")
}

func TestTheAuditTellsAChangeFromItsReversal(t *testing.T) {
	w := newWorld(t, 4)
	w.do("cluster", "drain", w.nodes[3].ClusterAddr)
	w.do("cluster", "drain", w.nodes[3].ClusterAddr, "--undo")
	w.do("hosts", "limit", "*.example.com", "--accounts=7")
	w.do("hosts", "limit", "*.example.com", "--clear")
	var acts []wire.Act
	require.NoError(t, json.Unmarshal([]byte(w.nodes[0].Do(t, "audit", "--json")), &acts))
	require.Equal(t, []string{"true", "7", "true", "false"}, []string{acts[0].Details["clear"], acts[1].Details["accounts"], acts[2].Details["undo"], acts[3].Details["undo"]})
}
