package block

import (
	"bytes"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

func TestAPackedBlockIsSmallerAndUnpacksExactly(t *testing.T) {
	whole := &Block{After: 1 << 33, Omitted: 7}
	var data bytes.Buffer
	var lean [][]byte
	for i, frame := range atptest.SampleFrames(t) {
		ev, err := event.Parse(frame)
		require.NoError(t, err)
		stored, _, err := model.Payload{}.Append(ev, time.Now()).Next()
		require.NoError(t, err)
		whole.Last = whole.After + model.Seq(i+1)
		seq := event.AppendSeq(nil, whole.Last)
		require.NoError(t, ws.WriteFrame(&data, ws.NewBinaryFrame(bytes.Join([][]byte{stored.Before, seq, stored.After}, nil))))
		whole.Events = append(whole.Events, Event{Seq: whole.Last, Time: time.Duration(i), End: uint32(data.Len()), ShardKey: stored.ShardKey, Micros: int64(3 * i)})
		lean = append(lean, bytes.Join([][]byte{stored.Before, seq, new(event.Parts).AppendWithoutProof(nil, stored.Before, stored.After)}, nil))
	}
	whole.Data = data.Bytes()

	packed, err := whole.Pack()
	require.NoError(t, err)
	require.Less(t, len(packed.Records)+len(packed.Proofs), len(whole.Data)*6/10)
	again, err := packed.Unpack()
	require.NoError(t, err)
	require.Equal(t, whole, again)

	packed = packed.Only(model.WithoutProofs)
	require.Less(t, len(packed.Records)+len(packed.Proofs), len(whole.Data)/15)
	records, err := packed.Unpack()
	require.NoError(t, err)
	require.Equal(t, model.WithoutProofs, records.Detail)
	require.Equal(t, len(whole.Data)+whole.Omitted, len(records.Data)+records.Omitted)
	for i := range lean {
		require.Equal(t, lean[i], records.Frame(i))
	}
}
