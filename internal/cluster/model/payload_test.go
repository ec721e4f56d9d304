package model_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/minio/minlz"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestCompressedPayloadsGiveTheSameEvents(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var plain, packed model.Payload
	var scratch []byte
	for i := range 300 {
		blocks := make([]byte, 40*i)
		_, _ = random.Read(blocks[:len(blocks)*(i%5)/4]) // from all zeros to all noise
		ev := &event.Event{Kind: event.Commit, DID: fmt.Sprint("did:plc:", i), Rev: 20, Blocks: blocks}
		start, plainStart := len(packed), len(plain)
		plain, packed = plain.Append(ev, time.Unix(1e9, 0)), packed.Append(ev, time.Unix(1e9, 0)).Compress(start, &scratch)
		size, plainSize := len(packed)-start, len(plain)-plainStart
		require.LessOrEqual(t, size, plainSize)
		require.GreaterOrEqual(t, 2*size, plainSize, "readers bound their memory by the bytes stored")
	}
	require.Less(t, len(packed), len(plain)*19/20)

	for _, cover := range []model.Cover{nil, model.CoverOf(model.Shard{Index: 1, Of: 3})} {
		want, err := plain.Narrow(model.Selection{Cover: cover})
		require.NoError(t, err)
		got, err := packed.Narrow(model.Selection{Cover: cover})
		require.NoError(t, err)
		for len(want) > 0 {
			var a, b model.StoredEvent
			a, want, err = want.Next()
			require.NoError(t, err)
			b, got, err = got.Next()
			require.NoError(t, err)
			require.Equal(t, a, b)
		}
		require.Empty(t, got)
	}
}

func TestBadCompressedFramesAreRefused(t *testing.T) {
	encode := func(frame []byte) []byte {
		block, err := minlz.Encode(nil, frame, minlz.LevelFastest)
		require.NoError(t, err)
		return block
	}
	for name, bad := range map[string]struct {
		block []byte
		slot  uint32
	}{
		"not a block":          {[]byte("\x09\xff\xff\xff\xff"), 0},
		"too large when whole": {encode(bytes.Repeat([]byte{1}, 1<<20)), 0},
		"the seq is beyond it": {encode([]byte("frame")), 6},
	} {
		p, err := binary.Append(nil, binary.LittleEndian, [3]uint32{uint32(len(bad.block)), 1<<31 | bad.slot})
		require.NoError(t, err)
		_, _, err = model.Payload(append(p, bad.block...)).Next()
		require.ErrorIs(t, err, model.ErrBadPayload, name)
	}
}
