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
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/store"
)

func TestAStoreWithAFullWindowReportsANewCopyWithinTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const window = 63_000
		self, net := []model.NodeID{1}, rpc.NewLone()
		var sealed, whole atomic.Uint64
		sealed.Store(window)
		sent := model.ExtentID(0)
		control.Beat.Handle(net, func(context.Context, *control.Heartbeat) (*control.HeartbeatReply, error) {
			return &control.HeartbeatReply{Term: 1, Leading: true, View: &model.View{Version: 1, ClusterVersion: model.NewestVersion}}, nil
		})
		control.PlanStore.Handle(net, func(_ context.Context, report *control.StoreReport) (*control.StorePlan, error) {
			for _, id := range report.Whole {
				whole.Store(uint64(id))
			}
			plan := &control.StorePlan{Changes: report.Has != 0, Tag: 1}
			for ; sent < model.ExtentID(sealed.Load()); sent++ { // they are empty, so they need no files
				e := model.Extent{ID: sent + 1, Sealed: true, Stores: self}
				if sent < window {
					e.Whole = self
				}
				plan.Extents = append(plan.Extents, e)
			}
			return plan, nil
		})
		client := control.NewClient(net, []string{net.Addr()}, func() control.Heartbeat { return control.Heartbeat{} })
		s, err := store.Open(store.Config{Dir: dir, Self: self[0], Net: net, Control: client, Log: quiet, FS: vfs.NewMem()})
		require.NoError(t, err)
		defer background(t, client.Run)()
		defer background(t, func(ctx context.Context) { _ = s.Run(ctx) })()
		for range 8 {
			id := sealed.Add(1)
			time.Sleep(2 * time.Second)
			require.Equal(t, id, whole.Load())
		}
	})
}
