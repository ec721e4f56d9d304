package store_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/store"
)

func TestAReadThatHangsHoldsUpNoDeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, hangs, mended := rpc.NewLone(), false, make(chan struct{})
		control.Beat.Handle(net, func(context.Context, *control.Heartbeat) (*control.HeartbeatReply, error) {
			return &control.HeartbeatReply{Term: 1, Leading: true, View: &model.View{Version: 1, ClusterVersion: model.NewestVersion}}, nil
		})
		control.PlanStore.Handle(net, func(context.Context, *control.StoreReport) (*control.StorePlan, error) {
			return &control.StorePlan{Issued: 3}, nil
		})
		control.OfferOrphans.Handle(net, func(context.Context, *control.Orphans) (*[]model.ExtentID, error) { return new([]model.ExtentID), nil })
		files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if hangs && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, "01.v1") {
				<-mended
			}
			return nil
		}))
		client := control.NewClient(net, []string{net.Addr()}, func() control.Heartbeat { return control.Heartbeat{} })
		s, err := store.Open(store.Config{Dir: dir, Self: 1, Net: net, Control: client, Log: quiet, FS: files})
		require.NoError(t, err)
		for id := range model.ExtentID(2) {
			require.NoError(t, s.Keep(id+1, make([]byte, 1000), false))
		}
		hangs = true
		defer background(t, client.Run)()
		defer background(t, func(ctx context.Context) { _ = s.Run(ctx) })()
		time.Sleep(time.Minute)
		stored, health := s.Usage().Stored, s.Health()
		close(mended)
		require.Zero(t, stored)
		require.ErrorContains(t, health, "hangs")
		time.Sleep(time.Second)
		require.NoError(t, s.Health())
	})
}
