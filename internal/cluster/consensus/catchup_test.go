package consensus_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
)

func TestAMemberThatIsFarBehindGetsItsEntriesInWhatTheFeedLeaves(t *testing.T) {
	t.Parallel()
	const missed, size = 400, 30_000
	g := newGroup(t, 3, core.DefaultRetention)
	leader, _ := g.leader()
	behind := g.except(leader)[0]
	g.hold()
	behind.shutDown()
	var items []string
	commit := func(count int) {
		for range count {
			items = append(items, strings.Repeat(fmt.Sprintf("%05d", len(items)), size/5))
			g.except(behind).commit(items[len(items)-1])
		}
	}
	commit(missed)
	net, registry := listen(t), prometheus.NewRegistry()
	registry.MustRegister(net.Metrics())
	behind.start(consensus.Config{Net: net})
	commit(20)
	g.hold(items...)

	families, err := registry.Gather()
	require.NoError(t, err)
	var yielded float64
	for _, m := range families[0].GetMetric() {
		if m.GetLabel()[0].GetValue() == "consensus.CatchUp/catch-up" {
			yielded += m.GetCounter().GetValue()
		}
	}
	require.Greater(t, yielded, .7*missed*size)
	require.Less(t, yielded, 2.*missed*size)
}
