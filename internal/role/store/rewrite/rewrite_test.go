package rewrite

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/test/fakewindow"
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

type oneEvent struct {
	Source
	segment.Event
}

func (s oneEvent) Walk(_ context.Context, _ *model.Segment, _ model.SeqRange, visit func(segment.Event) error) error {
	return visit(s.Event)
}

func TestABlockWithAFalseHashIsKeptAsItIsOnTheSecondTry(t *testing.T) {
	ev := fakewindow.Commit("did:web:a.test", 1, []byte("signed"))
	ev.Blocks[len(ev.Blocks)-1]++
	stored := fakewindow.Stored(ev, time.Now())
	var kept []string
	r := Rewriter{Control: fakewindow.New(t.Context()).Leader, Source: oneEvent{Event: segment.Event{Seq: 1, StoredEvent: stored}}}
	r.Keep = func(_ model.ExtentID, file []byte, _ bool) error {
		return segment.Walk(file, func(ev segment.Event) error { kept = append(kept, string(ev.After)); return nil })
	}
	task := &control.Task{Write: &model.Segment{Last: 1}}
	_, err := r.write(t.Context(), task, nil)
	require.ErrorContains(t, err, "other events")
	_, err = r.write(t.Context(), task, nil)
	require.NoError(t, err)
	require.Equal(t, []string{string(stored.After)}, kept)
}
