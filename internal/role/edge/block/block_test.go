package block

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/cluster/model"
)

type message struct {
	Event
	data []byte
}

// drawLog returns a ring of blocks with gaps in their seqs, and their messages.
func drawLog(t *rapid.T) (*Ring, []message) {
	ring, seq := NewRing(0, 1<<30), model.Seq(0)
	var all []message
	for range rapid.IntRange(1, 6).Draw(t, "blocks") {
		b := &Block{After: seq}
		for range rapid.IntRange(1, 8).Draw(t, "events") {
			seq += rapid.Int64Range(1, 3).Draw(t, "step")
			data := bytes.Repeat([]byte{byte(seq)}, rapid.IntRange(1, 20).Draw(t, "size"))
			b.Data, b.Last = append(b.Data, data...), seq
			ev := Event{Seq: seq, End: uint32(len(b.Data)), ShardKey: rapid.Uint32().Draw(t, "key")}
			b.Events, all = append(b.Events, ev), append(all, message{ev, data})
		}
		require.True(t, ring.Append(b))
	}
	return ring, all
}

func TestShortWritesAddUpToTheShardsMessages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ring, all := drawLog(t)
		of := rapid.Uint32Range(1, 3).Draw(t, "of")
		index := rapid.Uint32Range(0, of-1).Draw(t, "index")
		batch := Batch{Limit: rapid.IntRange(1, 200).Draw(t, "limit")}
		position := rapid.Int64Range(0, ring.Span().Last).Draw(t, "cursor")
		var want, got []byte
		events := 0
		for _, m := range all {
			if m.Seq > position && m.ShardKey%of == index {
				want, events = append(want, m.data...), events+1
			}
		}
		for position < ring.Span().Last {
			batch.Reset(Position{Through: position})
			ring.Scan(position, func(b *Block) bool {
				return batch.Add(b, func(i int) bool { return b.Events[i].ShardKey%of == index })
			})
			offered := slices.Concat(batch.Buffers()...)
			n := rapid.IntRange(0, len(offered)).Draw(t, "taken")
			progress, tail := batch.Cut(n)
			require.Greater(t, progress.Through, position)
			require.Equal(t, n+len(tail.Data), progress.Bytes)
			got, events, position = slices.Concat(got, offered[:n], tail.Data), events-progress.Events, progress.Through
		}
		require.Equal(t, string(want), string(got))
		require.Zero(t, events)
	})
}

func TestRingGrowsForANeededEventOnlyWithinItsSpareBytes(t *testing.T) {
	ring, last := NewRing(0, 2500), model.Seq(0)
	oldestAfter := func(blocks int) model.Seq {
		for range blocks {
			require.True(t, ring.Append(&Block{After: last, Last: last + 10, Data: make([]byte, 1000)}))
			last += 10
		}
		return ring.Span().After
	}
	ring.Keep(15, 4000)
	require.EqualValues(t, 10, oldestAfter(6))
	require.EqualValues(t, 30, oldestAfter(2))
	ring.Keep(80, 4000)
	require.EqualValues(t, 70, oldestAfter(1))
}

func TestRingKeepsTheNewestBlocksWithoutGaps(t *testing.T) {
	block := func(after, last model.Seq) *Block { return &Block{After: after, Last: last, Data: make([]byte, 1000)} }
	ring := NewRing(10, 2500)
	_, later := ring.Scan(10, nil)
	require.False(t, ring.Append(block(11, 20)), "a gap")
	require.True(t, ring.Append(block(5, 20)), "an overlap, as a new parent sends")
	require.True(t, ring.Append(block(10, 20)), "a repeat, as the slower of two parents sends")
	<-later
	require.True(t, ring.Append(block(20, 30)))
	require.True(t, ring.Append(block(30, 40)))
	span, later := ring.Scan(19, func(*Block) bool { t.Error("a reader behind the ring was given a block"); return false })
	require.Equal(t, Span{After: 20, Last: 40, Appended: 3000, Size: 2256}, span)
	require.Nil(t, later)
}
