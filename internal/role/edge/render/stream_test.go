package render

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
)

func messageAt(seq model.Seq) []byte {
	return fmt.Appendf(nil, "the event at seq %d has %s, as have others, and follows %d", seq, bytes.Repeat([]byte{'a' + byte(seq%5), ' '}, int(seq%40)), seq-1)
}

func framesOf(after, last model.Seq) *block.Block {
	f := block.NewFramer()
	for seq := after + 1; seq <= last; seq++ {
		f.Add(block.Event{Seq: seq}, ws.OpBinary, false, messageAt(seq))
	}
	return f.Finish(block.Block{After: after, Last: last})
}

// A consumer may start anywhere, a cache may answer with any block that has the next event, and a socket may take any part of a write.
func TestDeflatedMessagesInflateRightWhicheverBlocksAreAtHand(t *testing.T) {
	const head = 200
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		var renderings []*block.Block
		for range 3 {
			for after := model.Seq(0); after < head; after = renderings[len(renderings)-1].Last {
				b, err := Make(framesOf(after, min(head, after+1+random.Int64N(20))), Form{Compression: Deflate}, after)
				require.NoError(t, err)
				renderings = append(renderings, b)
			}
		}
		plain := framesOf(0, head)
		blocks := func(want Want) (*block.Block, error) {
			found := slices.DeleteFunc(slices.Clone(renderings), func(b *block.Block) bool { return b.After > want.After || b.Last <= want.After })
			if len(found) == 0 {
				return nil, nil
			} else if want.Form.Compression == Uncompressed {
				return plain, nil
			}
			return found[random.IntN(len(found))], nil
		}

		stream, batch := Stream{Form: Form{Compression: Deflate}, Filter: new(filter.Filter)}, block.Batch{Limit: 4000}
		var wire bytes.Buffer
		var at block.Progress
		cursor := random.Int64N(head / 4)
		for at.Through = cursor; at.Through < head; {
			batch.Reset(at.Bookmark)
			require.NoError(t, stream.Fill(&batch, blocks))
			offered := slices.Concat(batch.Buffers()...)
			taken := random.IntN(len(offered)/4 + 1)
			var tail block.Tail
			at, tail = batch.Cut(taken)
			wire.Write(slices.Concat(offered[:taken], tail.Data))
		}

		var window []byte
		for seq := cursor + 1; seq <= head; seq++ {
			header, err := ws.ReadHeader(&wire)
			require.NoError(t, err)
			frame := ws.Frame{Header: header, Payload: bytes.Clone(wire.Next(int(header.Length)))}
			if frame.Header.Rsv1() {
				frame.Payload, err = io.ReadAll(flate.NewReaderDict(bytes.NewReader(append(frame.Payload, flushMark+"\x01"+flushMark...)), window))
				require.NoError(t, err, "seed %d, seq %d", seed, seq)
				window = append(window, frame.Payload...)
			}
			require.Equal(t, string(messageAt(seq)), string(frame.Payload), "seed %d", seed)
		}
		require.NotEmpty(t, window, "seed %d: nothing was deflated", seed)
	}
}
