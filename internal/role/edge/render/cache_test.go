package render

import (
	"bytes"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
)

func twoEvents(after model.Seq) *block.Block {
	message := ws.MustCompileFrame(ws.NewBinaryFrame(bytes.Repeat([]byte("frame"), 100)))
	return &block.Block{After: after, Last: after + 2, Data: bytes.Repeat(message, 2), Events: []block.Event{
		{Seq: after + 1, End: uint32(len(message))}, {Seq: after + 2, End: uint32(2 * len(message))},
	}}
}

func TestAFastReplayLeavesASlowOneItsBlock(t *testing.T) {
	const limit, blocks = 4 << 10, 100
	renderings := 0
	cache := NewCache(limit, func(Form, int) { renderings++ })
	read := func(s *Stream, b *block.Block, after model.Seq, bytes int) {
		batch := block.Batch{Limit: bytes}
		batch.Reset(block.Position{Through: after})
		require.NoError(t, s.Fill(&batch, []*block.Block{b}))
	}
	slow := &Stream{Cache: cache, Form: Form{Compression: Deflate}, Filter: new(filter.Filter)}
	fast, first := new(*slow), twoEvents(0)
	read(slow, first, 0, 1)
	for i := range model.Seq(blocks) {
		read(fast, twoEvents(10+2*i), 10+2*i, 1<<20)
		require.LessOrEqual(t, cache.size, int64(limit))
	}
	read(slow, first, 1, 1)
	require.Equal(t, blocks+1, renderings)
}
