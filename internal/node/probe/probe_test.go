package probe

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/test/views"
)

func TestEveryNodeProbesAndIsProbedByFourOthers(t *testing.T) {
	for _, size := range []int{1, 2, 3, 5, 6, 100} {
		view, probed := &model.View{ClusterVersion: model.NewestVersion}, map[model.NodeID]int{}
		for id := range model.NodeID(size) {
			view.Nodes = append(view.Nodes, model.Node{ID: id + 1})
		}
		for _, n := range view.Nodes {
			for _, peer := range peersOf(n, view, 0) {
				require.NotEqual(t, n.ID, peer.ID)
				probed[peer.ID]++
			}
		}
		for _, n := range view.Nodes {
			require.Equal(t, min(size-1, 4), probed[n.ID])
		}
	}
}

func TestProbesShowASlowOrBrokenLink(t *testing.T) {
	var nets [2]*rpc.Network
	view := &model.View{Version: 1, ClusterVersion: model.NewestVersion}
	for i := range nets {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		nets[i], err = rpc.New(listener, listener.Addr().String(), "a secret for tests")
		require.NoError(t, err)
		t.Cleanup(nets[i].Close)
		view.Nodes = append(view.Nodes, model.Node{ID: model.NodeID(i + 1), Addr: nets[i].Addr(), Roles: model.Store})
	}
	control.Beat.Handle(nets[0], func(context.Context, *control.Heartbeat) (*control.HeartbeatReply, error) {
		return &control.HeartbeatReply{Leading: true, View: view}, nil
	})
	var slow, echoed atomic.Bool
	echo.Handle(nets[1], func(_ context.Context, request *padding) (*padding, error) {
		if slow.Load() {
			time.Sleep(5 * linkInterval)
		}
		echoed.Store(true)
		return request, nil
	})
	client := control.NewClient(nets[0], []string{nets[0].Addr()}, func() control.Heartbeat { return control.Heartbeat{} })
	probes := New(Config{Self: view.Nodes[0], Net: nets[0], Control: client, File: filepath.Join(t.TempDir(), "probe")})
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { client.Run(t.Context()) })
	tasks.Go(func() { _ = probes.Run(t.Context()) })

	const deadline, poll = 30 * time.Second, 5 * time.Millisecond
	require.Eventually(t, func() bool { return echoed.Load() && probes.Progress().Disk > 0 }, deadline, poll)
	slow.Store(true)
	require.Eventually(t, func() bool { return probes.Progress().Links[0].Delay > 3*linkInterval }, deadline, poll)
	slow.Store(false)
	require.Eventually(t, func() bool { return probes.Progress().Links[0].Delay < linkInterval }, deadline, poll)
	nets[1].Close()
	require.Eventually(t, func() bool { return probes.Progress().Links[0].Delay > 3*linkInterval }, deadline, poll)
}

func TestAStallShowsBeforeTheProbeOfTheCoresHasRun(t *testing.T) {
	probes := New(Config{Net: rpc.NewLone()})
	probes.stalls.woke = time.Now().Add(-time.Second)
	require.GreaterOrEqual(t, probes.Progress().Stall, time.Second-coreInterval)
}

func TestADiskThatIsMountedInTheFolderIsProbedToo(t *testing.T) {
	mount, err := os.MkdirTemp("/dev/shm", "probe")
	if err != nil || !OnOtherDisks(mount, t.TempDir()) {
		t.Skip("skipped: /dev/shm is no second file system")
	}
	t.Cleanup(func() { os.RemoveAll(mount) })
	lone := rpc.NewLone()
	control.Beat.Handle(lone, func(context.Context, *control.Heartbeat) (*control.HeartbeatReply, error) {
		return &control.HeartbeatReply{Leading: true, View: &model.View{Version: 1, Nodes: []model.Node{{ID: 2}, {ID: 3}}}}, nil
	})
	client := control.NewClient(lone, []string{rpc.LoneAddr}, func() control.Heartbeat { return control.Heartbeat{} })
	probes := New(Config{Self: model.Node{ID: 1}, Net: lone, Control: client, File: filepath.Join(t.TempDir(), "probe"), Mount: mount})
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { client.Run(t.Context()) })
	tasks.Go(func() { _ = probes.Run(t.Context()) })
	require.Eventually(t, func() bool { return probes.Progress().Disk > 0 }, 30*time.Second, 5*time.Millisecond)
}

func TestAFarEdgeIsInNoRing(t *testing.T) {
	view := &model.View{Nodes: []model.Node{{ID: 1, Roles: model.AllRoles, Zone: "a"}, {ID: 2, Roles: model.Edge, Zone: "a"}, {ID: 3, Roles: model.Edge, Zone: "far"}}}
	require.Equal(t, view.Nodes[1:2], peersOf(view.Nodes[0], view, 1))
	require.Equal(t, view.Nodes[:1], peersOf(view.Nodes[1], view, 1))
	require.Empty(t, peersOf(view.Nodes[2], view, 1))
}

// Q55.
func TestTheLeaderProbesEveryNode(t *testing.T) {
	view := views.Cluster(20, 5)
	require.Equal(t, view.Nodes[1:], peersOf(view.Nodes[0], view, 1))
}
