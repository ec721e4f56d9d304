package cache

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/render"
)

type oneFile struct {
	assemble.Stores
	file []byte
}

func (f oneFile) ReadPaged(_ context.Context, _ []model.NodeID, _ model.ExtentID, offset, length uint32) ([]byte, error) {
	return f.file[offset : offset+length], nil
}

const events = 16

func didOf(seq model.Seq) string { return fmt.Sprintf("did:web:%d.test", seq) }

// oneSegment has two events to a block, each of an account of its own.
func oneSegment(t *testing.T) (model.Segment, []byte) {
	var writer segment.Writer
	for seq := range model.Seq(events) {
		writer.Add(segment.Event{Seq: seq + 1, Wall: 100 + seq + 1, StoredEvent: model.StoredEvent{ShardKey: model.ShardKey(didOf(seq + 1)), After: make([]byte, 1<<20)}})
	}
	file := writer.Finish()
	indexSize, err := segment.IndexSize(file)
	require.NoError(t, err)
	return model.Segment{ID: 1, Last: events, Contents: model.Contents{Size: uint32(len(file)), IndexSize: uint32(indexSize), Events: events}}, file
}

func TestOnlyBlocksWithoutAWantedAccountAreSkipped(t *testing.T) {
	row, file := oneSegment(t)
	synctest.Test(t, func(t *testing.T) {
		read := func(after model.Seq, wanted ...model.Seq) (seqs []model.Seq) {
			var options jetstream.Options
			for _, seq := range wanted {
				options.WantedDIDs = append(options.WantedDIDs, didOf(seq))
			}
			only, err := filter.New(options)
			require.NoError(t, err)
			r := reader(t.Context(), cacheOf(t, oneFile{file: file}, func(model.Seq) *control.OrderReply { return &control.OrderReply{Segment: &row} }))
			for after < events {
				want := render.Want{After: after, Filter: only, Wait: true}
				b, err := r.Get(want, events)
				require.NoError(t, err)
				require.Equal(t, 100+b.Last, b.Events[len(b.Events)-1].Micros)
				require.True(t, len(b.Data) > 0 || want.Unwanted(b))
				for _, ev := range b.Events {
					if len(b.Data) > 0 {
						seqs = append(seqs, ev.Seq)
					}
				}
				after = b.Last
			}
			return seqs
		}
		require.Equal(t, []model.Seq{5, 6, 11, 12}, read(0, 6, 11))
		require.Equal(t, []model.Seq{11, 12}, read(7, 6, 11))
		require.Len(t, read(0, 1, 3, 5), events, "reading ahead is quicker")
	})
}

func TestAPlanDoesNotOutliveASkip(t *testing.T) {
	row, file := oneSegment(t)
	synctest.Test(t, func(t *testing.T) {
		only, err := filter.New(jetstream.Options{WantedDIDs: []string{didOf(6)}})
		require.NoError(t, err)
		c := cacheOf(t, oneFile{file: file}, func(model.Seq) *control.OrderReply { return &control.OrderReply{Segment: &row} })
		plans, _, err := c.config.Assembler.Plans(t.Context(), control.OrderRequest{}, 1)
		require.NoError(t, err)
		r := reader(t.Context(), c)
		r.plan = &plans[0] // as after a probe
		for _, want := range []model.SeqRange{{After: 0, Last: 4}, {After: 4, Last: 6}} {
			b, err := r.Get(render.Want{After: want.After, Filter: only, Wait: true}, events)
			require.NoError(t, err)
			require.Equal(t, want, model.SeqRange{After: b.After, Last: b.Last})
		}
	})
}
