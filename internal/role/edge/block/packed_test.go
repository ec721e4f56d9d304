package block

import (
	"bytes"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

// sampleBlock also returns its frames without proofs.
func sampleBlock(t testing.TB) (whole *Block, lean [][]byte) {
	whole = &Block{After: 1 << 33}
	var data bytes.Buffer
	for i, frame := range atptest.SampleFrames(t) {
		ev, err := event.Parse(frame)
		require.NoError(t, err)
		stored, _, err := model.Payload{}.Append(ev, time.Now()).Next()
		require.NoError(t, err)
		whole.Last = whole.After + model.Seq(i+1)
		seq := event.AppendSeq(nil, whole.Last)
		require.NoError(t, ws.WriteFrame(&data, ws.NewBinaryFrame(bytes.Join([][]byte{stored.Before, seq, stored.After}, nil))))
		whole.Events = append(whole.Events, Event{Seq: whole.Last, Time: time.Duration(i), End: uint32(data.Len()), ShardKey: stored.ShardKey, Micros: int64(3 * i)})
		lean = append(lean, bytes.Join([][]byte{stored.Before, seq, atptest.AppendWithoutProof(nil, stored.Before, stored.After)}, nil))
	}
	whole.Data = data.Bytes()
	return whole, lean
}

func TestAPackedBlockIsSmallerAndUnpacksExactly(t *testing.T) {
	whole, lean := sampleBlock(t)
	packed, err := whole.Pack(model.Selection{})
	require.NoError(t, err)
	require.Less(t, len(packed.Records)+len(packed.Proofs), len(whole.Data)*6/10)
	again, err := packed.Unpack()
	require.NoError(t, err)
	require.Equal(t, whole, again)

	packed, err = whole.Pack(whole.Lean())
	require.NoError(t, err)
	require.Less(t, len(packed.Records)+len(packed.Proofs), len(whole.Data)/15)
	records, err := packed.Unpack()
	require.NoError(t, err)
	require.Equal(t, model.WithoutProofs, records.Detail)
	require.Equal(t, records, whole.Cut(whole.Lean()))
	require.Less(t, len(records.Data), len(whole.Data)/4)
	for i := range lean {
		require.Equal(t, lean[i], records.Frame(i))
	}
}

func FuzzEventsTravelWhole(f *testing.F) {
	whole, _ := sampleBlock(f)
	var table Table
	require.NoError(f, codec.Unmarshal(codec.Marshal(whole.AsItIs().Table), &table))
	require.Equal(f, Events(whole.Events), table.Events)
	seed, _ := table.Events.MarshalBinary()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var events, again Events
		if events.UnmarshalBinary(data) == nil {
			require.NoError(t, codec.Unmarshal(codec.Marshal(&events), &again))
			require.Equal(t, events, again)
		}
	})
}

func BenchmarkPackedBlock(b *testing.B) {
	whole, _ := sampleBlock(b)
	packed, err := whole.Pack(model.Selection{})
	require.NoError(b, err)
	for name, step := range map[string]func() error{
		"pack":           func() error { _, err := whole.Pack(model.Selection{}); return err },
		"unpack":         func() error { _, err := packed.Unpack(); return err },
		"unpack records": func() error { _, err := packed.only(whole.Lean()).Unpack(); return err },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, step())
			}
			count := float64(len(whole.Events))
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N)/count, "µs/event")
			b.ReportMetric(float64(len(packed.Records))/count, "record-B/event")
			b.ReportMetric(float64(len(packed.Proofs))/count, "proof-B/event")
		})
	}
}
