package store_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/store"
	"driftwood.example/driftwood/internal/role/store/disk"
	"driftwood.example/driftwood/internal/system/wait"
)

// slowPeers give a page of any file in a second.
type slowPeers struct {
	store.Peers
	file  []byte
	pages atomic.Int64
}

func (p *slowPeers) Records(ctx context.Context, _ []model.NodeID, id model.ExtentID, offset, _ uint32) ([]byte, error) {
	p.pages.Add(1)
	wait.Sleep(ctx, time.Second)
	return extent.Pages(nil, id, p.file, offset, 1), nil
}

// Each file takes 20 s, and twelve are under way or waiting when one is left on store 2 alone, since store 4 is down.
func TestAFileWithOneCopyLeftWaitsForNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const others, last, pages = 12, 13, 20
		net, peers := rpc.NewLone(), &slowPeers{file: make([]byte, pages*model.PageSize)}
		view := &model.View{Version: 1, ClusterVersion: model.NewestVersion}
		for id := range model.NodeID(4) {
			view.Nodes = append(view.Nodes, model.Node{ID: id + 1, Roles: model.Store, Down: id == 3})
		}
		control.Beat.Handle(net, func(context.Context, *control.Heartbeat) (*control.HeartbeatReply, error) {
			return &control.HeartbeatReply{Term: 1, Leading: true, View: view}, nil
		})
		began := time.Now()
		var took [last + 1]atomic.Int64
		control.PlanStore.Handle(net, func(_ context.Context, report *control.StoreReport) (*control.StorePlan, error) {
			for _, id := range report.Whole {
				took[id].CompareAndSwap(0, int64(time.Since(began)))
			}
			plan := &control.StorePlan{}
			for id := model.ExtentID(1); id <= others || id == last && time.Since(began) > 3*time.Second; id++ {
				whole := []model.NodeID{2, model.NodeID(3 + id/last)}
				plan.Extents = append(plan.Extents, model.Extent{ID: id, Sealed: true, Length: model.PagedLength(pages * model.PageSize), Stores: append(whole, 1), Whole: whole})
			}
			return plan, nil
		})
		client := control.NewClient(net, []string{net.Addr()}, func() control.Heartbeat { return control.Heartbeat{} })
		files, err := disk.Open(vfs.NewMem(), dir, 0)
		require.NoError(t, err)
		s := store.New(files, peers, store.Config{Self: 1, Net: net, Control: client, Log: quiet})
		defer background(t, client.Run)()
		defer background(t, func(ctx context.Context) { _ = s.Run(ctx) })()

		time.Sleep(2 * time.Minute)
		require.InDelta(t, 3+pages, time.Duration(took[last].Load()).Seconds(), 3)
		for id := 1; id <= others; id++ {
			require.Positive(t, took[id].Load())
		}
		require.EqualValues(t, last*pages, peers.pages.Load(), "a copy that gives way loses nothing")
	})
}
