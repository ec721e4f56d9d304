package block

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/test/atptest"
)

func TestABlockIsTheSameWhateverItsFramerExpected(t *testing.T) {
	var events []segment.Event
	size := 0
	for i, frame := range atptest.SampleFrames(t) {
		ev, err := event.Parse(frame)
		require.NoError(t, err)
		payload := model.Payload{}.Append(ev, time.Now()).Compress(0, new([]byte))
		stored, _, err := payload.Next()
		require.NoError(t, err)
		require.Equal(t, len(stored.Before)+len(stored.After), payload.FirstBytes())
		events, size = append(events, segment.Event{Seq: 1<<33 + model.Seq(i), StoredEvent: stored}), size+payload.FirstBytes()
	}
	build := func(f *Framer) *Block {
		for _, ev := range events {
			require.NoError(t, f.AddFrame(ev))
		}
		return f.Finish(Block{})
	}
	want := build(NewFramer())
	for _, expected := range []int{0, size / 2, size, 2 * size} {
		f := NewFramerFor(len(events), expected)
		room := &f.data.AvailableBuffer()[:1][0]
		got := build(f)
		require.Equal(t, want, got)
		require.Equal(t, expected == size, room == &got.Data[0], "built in place")
		require.Less(t, cap(got.Data), len(got.Data)*9/8)
	}
}
