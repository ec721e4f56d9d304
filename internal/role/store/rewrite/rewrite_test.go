package rewrite

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

func TestAnAskThatFailsIsNotReportedAsWorkThatFails(t *testing.T) {
	net, problems := rpc.NewLone(), make(chan string, 100)
	control.Beat.Handle(net, func(context.Context, *control.Heartbeat) (*control.HeartbeatReply, error) {
		return &control.HeartbeatReply{Term: 1, Leading: true, View: &model.View{Version: 1}}, nil
	})
	control.NextArchiving.Handle(net, func(_ context.Context, r *control.TaskRequest) (*control.Task, error) {
		problems <- r.Problem
		return nil, errors.New("the leader is busy")
	})
	r := Rewriter{Log: slog.New(slog.DiscardHandler)}
	r.Control = control.NewClient(net, []string{net.Addr()}, func() control.Heartbeat { return control.Heartbeat{} })
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { r.Control.Run(t.Context()) })
	running.Go(func() { r.work(t.Context(), "archiving", control.NextArchiving) })
	require.Equal(t, []string{"", ""}, []string{<-problems, <-problems})
}
