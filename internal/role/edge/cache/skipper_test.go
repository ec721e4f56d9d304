package cache

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/assemble"
)

type oneFile struct {
	assemble.Stores
	file []byte
}

func (f oneFile) ReadPaged(_ context.Context, _ []model.NodeID, _ model.ExtentID, offset, length uint32) ([]byte, error) {
	return f.file[offset : offset+length], nil
}

const events = 16

// oneSegment has two events to a block, each of the account whose key is its seq.
func oneSegment(t *testing.T) (model.Segment, []byte) {
	var writer segment.Writer
	for seq := range model.Seq(events) {
		writer.Add(segment.Event{Seq: seq + 1, Wall: 100 + seq + 1, StoredEvent: model.StoredEvent{ShardKey: uint32(seq + 1), After: make([]byte, 1<<20)}})
	}
	file := writer.Finish()
	indexSize, err := segment.IndexSize(file)
	require.NoError(t, err)
	return model.Segment{ID: 1, Last: events, Contents: model.Contents{Size: uint32(len(file)), IndexSize: uint32(indexSize), Events: events}}, file
}

func TestOnlyBlocksWithoutAWantedAccountAreSkipped(t *testing.T) {
	row, file := oneSegment(t)
	synctest.Test(t, func(t *testing.T) {
		c := cacheOf(t, oneFile{file: file}, func(after model.Seq) *control.OrderReply {
			if after >= events {
				return &control.OrderReply{}
			}
			return &control.OrderReply{Segment: &row}
		})
		read := func(after model.Seq, wanted func(uint32) bool) (seqs []model.Seq) {
			for skipper := c.Skipper(wanted); after <= events; {
				if passed := skipper.Skip(t.Context(), after); passed != nil {
					after = passed.Last
					require.Equal(t, 100+after, passed.Events[0].Micros)
					continue
				}
				after++
				seqs = append(seqs, after)
			}
			return seqs
		}
		sparse := func(key uint32) bool { return key == 6 || key == 11 }
		require.Equal(t, []model.Seq{5, 6, 11, 12, 17}, read(0, sparse))
		require.Equal(t, []model.Seq{11, 12, 17}, read(7, sparse))
		require.Len(t, read(0, func(key uint32) bool { return key <= 6 }), events+1, "reading ahead is quicker")
	})
}
