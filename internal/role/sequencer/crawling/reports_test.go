package crawling

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/traffic"
)

func TestAHostsProblemIsShownUntilItsNextReaderKnowsBetter(t *testing.T) {
	reports, host := hostReports{sent: traffic.ByHost{}}, &model.Host{ID: 1, Name: "a.test"}
	after := func(report model.HostReport) string {
		report.Host, report.Name = host.ID, host.Name
		reports.put([]model.HostReport{report})
		return reports.shown(host).Problem
	}
	require.Equal(t, "it hangs", after(model.HostReport{Problem: "it hangs"}))
	require.Equal(t, "it hangs", after(model.HostReport{}))
	require.Equal(t, "it hangs", after(model.HostReport{}))
	require.Equal(t, plan.Dialling, reports.reach(host))
	require.Empty(t, after(model.HostReport{Connected: true}))
	require.Equal(t, "it refuses", after(model.HostReport{Problem: "it refuses"}))
	host.Name = "b.test"
	require.Empty(t, after(model.HostReport{}))
}
