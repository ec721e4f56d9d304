package assemble

import (
	"bytes"
	"fmt"
	"math"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
)

// frame builds a plan's block. It copies each payload byte once.
func frame(plan Plan, cover model.Cover, payloads map[model.Location]model.Payload) (*block.Block, error) {
	count := 0
	for _, record := range plan.Records {
		count += int(record.Count)
	}
	count = int(math.Ceil(float64(count) * cover.Share()))
	b := &block.Block{After: plan.After, Last: plan.Last, Cover: cover, Events: make([]block.Event, 0, count)}
	parts := make([][]byte, 0, 4*count)
	const maxSeqSize = 9
	added := bytes.NewBuffer(make([]byte, 0, count*(ws.MaxHeaderSize+maxSeqSize)))
	end := 0
	err := eachEvent(plan, payloads, func(ev block.Event, stored model.StoredEvent) error {
		if !cover.Has(ev.ShardKey) {
			return nil
		}
		seq := event.AppendSeq(added.AvailableBuffer(), ev.Seq)
		added.Write(seq)
		length, start := len(stored.Before)+len(seq)+len(stored.After), added.Len()
		err := ws.WriteHeader(added, ws.Header{Fin: true, OpCode: ws.OpBinary, Length: int64(length)})
		header := added.Bytes()[start:]
		parts = append(parts, header, stored.Before, seq, stored.After)
		end += len(header) + length
		ev.End = uint32(end)
		b.Events = append(b.Events, ev)
		return err
	})
	if err != nil {
		return nil, err
	}
	b.Data = bytes.Join(parts, nil) // unlike make, it does not clear the memory first
	if len(cover) > 0 {
		b.Omitted = max(0, int(plan.Bytes)-len(b.Data))
	}
	return b, nil
}

// eachEvent visits the events within a plan's bounds, in order.
func eachEvent(plan Plan, payloads map[model.Location]model.Payload, visit func(block.Event, model.StoredEvent) error) error {
	for _, record := range plan.Records {
		rest := record.Inline
		if len(rest) == 0 {
			rest = payloads[record.Location]
		}
		var stored model.StoredEvent
		var err error
		for i := uint32(0); i < record.Skip && err == nil; i++ {
			_, rest, err = rest.Next()
		}
		for seq, micros := range record.Times(plan.Untimed) {
			if err != nil || seq > plan.Last {
				break
			}
			stored, rest, err = rest.Next()
			if err == nil && seq > plan.After {
				err = visit(block.Event{Seq: seq, Time: record.Time, ShardKey: stored.ShardKey, Micros: micros}, stored.WithSince(record.Since))
			}
		}
		if err != nil {
			return fmt.Errorf("the record at seq %d, in extent %d: %w", record.First, record.Location.Extent, err)
		}
	}
	return nil
}
