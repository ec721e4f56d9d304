package upkeep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func TestAFailingUploadHidesNoWarningAboutTheLease(t *testing.T) {
	const noLease = "nothing is deleted without the lease"
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	defer w.Close()
	w.apply(state.Command{SetNodes: []model.Node{{ID: 1, Roles: model.Store}}})
	l := &Leader{State: w.Machine, Vitals: noVitals, Now: time.Now}
	l.archiving.Swept(&control.Sweep{Unfinished: true, Kept: noLease})
	require.Contains(t, l.ArchiveStatus().Warning, noLease)

	l.admit(&control.TaskRequest{Node: 1, Problem: "QuotaExceeded"}, archiving)
	require.Contains(t, l.ArchiveStatus().Warning, "QuotaExceeded")
	require.Contains(t, l.ArchiveStatus().Warning, noLease)
	require.Contains(t, l.Status().Problems, noLease)
}
