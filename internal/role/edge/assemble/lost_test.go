package assemble

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// alternating is a log whose odd seqs are in an extent that is gone.
type alternating struct {
	Stores
	looks atomic.Int32
}

func (*alternating) ReadShards(context.Context, []model.NodeID, []model.Location, model.Selection, rpc.Lane) ([][]byte, error) {
	return nil, extent.ErrGone
}

func (*alternating) ReadRecent(context.Context, map[model.ExtentID][]model.NodeID, []model.Location, model.Selection) map[model.Location]model.Payload {
	return nil
}

func (l *alternating) lead(t *testing.T) *control.Client {
	net := rpc.NewLone()
	control.Beat.Handle(net, func(context.Context, *control.Heartbeat) (*control.HeartbeatReply, error) {
		return &control.HeartbeatReply{Term: 1, Leading: true, View: &model.View{Version: 1}}, nil
	})
	control.FilesKnown.Handle(net, func(context.Context, *control.None) (*control.None, error) {
		l.looks.Add(1)
		return &control.None{}, nil
	})
	control.ReadOrder.Handle(net, func(_ context.Context, r *control.OrderRequest) (*control.OrderReply, error) {
		record := model.OrderRecord{First: r.After + 1, Count: 1, Micros: r.After + 1, Location: model.Location{Extent: 1, Length: 100}}
		if record.First%2 == 0 {
			record.Location, record.Inline = model.Location{}, model.Payload(nil).Append(event.NewAccount("did:web:a.test", true, ""), time.Unix(1, 0))
		}
		return &control.OrderReply{Bounds: control.Bounds{Head: 100}, Records: []model.OrderRecord{record}}, nil
	})
	client := control.NewClient(net, []string{net.Addr()}, func() control.Heartbeat { return control.Heartbeat{} })
	go client.Run(t.Context())
	return client
}

func TestTheRunsOfOneLostExtentShareASecondLook(t *testing.T) {
	const runs = 10
	log, draft := new(alternating), &model.Segment{Last: 2 * runs}
	err := New(log.lead(t), log, nil).Walk(t.Context(), draft, model.SeqRange{Last: draft.Last}, func(segment.Event) error { return nil })
	require.NoError(t, err)
	require.Len(t, draft.Lost, runs)
	require.EqualValues(t, runs+1, log.looks.Load())
}
