package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestTheRetentionThatFitsGoesByTheLiveRate(t *testing.T) {
	// An hour's backlog at 1,000 events a second was stored in two minutes.
	status := &control.ClusterStatus{
		Nodes: []control.NodeStatus{{Node: model.Node{Roles: model.AllRoles}, Vitals: control.Vitals{Stored: 11e9, DiskFree: 194.44e9}}},
		Kept:  2 * time.Minute, Bytes: 11e9, Window: control.WindowStatus{Events: 3.6e6, Bytes: 10.8e9},
	}
	require.Zero(t, describeCluster(status).FitSeconds, "nothing is said while there is only the backlog")
	status.LiveRate = control.LiveRate{Events: 1000, Bytes: 5e6}
	require.InDelta(t, 19*3600, describeCluster(status).FitSeconds, 1)

	status.Records = &control.RecordsStatus{Bytes: 108e9}
	require.InDelta(t, 9*3600, describeCluster(status).FitSeconds, 1, "kept records leave the events less")

	status.Window.Archived = 1
	require.Zero(t, describeCluster(status).FitSeconds)
	require.InDelta(t, 19*3600, describeCluster(status).BufferSeconds, 1)
}
