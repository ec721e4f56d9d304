package cache

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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
