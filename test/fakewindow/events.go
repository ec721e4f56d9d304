package fakewindow

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

// Commit returns one without a proof, in which some bytes stand for the signed block. A row without a record is a delete.
func Commit(did string, rev tid.TID, signed []byte, rows ...event.Row) *event.Event {
	ev, blocks := &event.Event{Kind: event.Commit, DID: did, Rev: rev, Commit: cid.Sum(signed)}, [][]byte{signed}
	for _, row := range rows {
		op := event.Op{Action: event.Delete, Path: []byte(row.Path)}
		if row.Record != nil {
			op.Action, op.CID, blocks = event.Create, cid.Sum(row.Record).Link(), append(blocks, row.Record)
		}
		ev.Ops = append(ev.Ops, op)
	}
	ev.Blocks = atptest.CAR(ev.Commit, blocks...)
	return ev
}

// Stored returns an event as ingest stores it.
func Stored(ev *event.Event, at time.Time) model.StoredEvent {
	frame, slot := ev.AppendCanonical(nil, at)
	return model.StoredEvent{Before: frame[:slot], After: frame[slot:], ShardKey: model.ShardKey(ev.DID)}
}
