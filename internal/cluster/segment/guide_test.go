package segment

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/postings"
	"driftwood.example/driftwood/test/atptest"
)

func TestAnUnguidedSegmentHasFormat2(t *testing.T) {
	events, w := eventsOf(t, atptest.SampleFrames(t)), Writer{Unguided: true}
	for _, ev := range events {
		w.Add(ev)
	}
	file := w.Finish()
	require.Equal(t, "DWSEG\x02", string(file[:6]))
	x, err := parseWhole(file)
	require.NoError(t, err)
	require.Equal(t, x.Size, x.Blocks[0].Proofs.End())
	var read, unpaged []Event
	require.NoError(t, Walk(file, collect(&read)))
	require.NoError(t, Decode(x.Blocks[0].Records.In(file, 0), x.Blocks[0].Proofs.In(file, 0), nil, collect(&unpaged)))
	require.Equal(t, events, unpaged)
	require.Equal(t, events, read)
}

func TestTopicsBeyondTheLimitAreFoundAsAnyTopic(t *testing.T) {
	a := atptest.NewAccount("inventor")
	var frames [][]byte
	for commit := range 8 {
		writes := a.NewPosts(200)
		for i := range writes {
			writes[i].Path = fmt.Sprintf("test.c%d.n%d/a", commit, i)
		}
		frames = append(frames, a.Commit(writes...).Frame(1))
	}
	events := eventsOf(t, frames)
	file := write(events)
	x, err := ParseIndex(file)
	require.NoError(t, err)
	g, err := ParseGuide(HeadOf(x.Own).In(file, 0), x.Own)
	require.NoError(t, err)
	require.Len(t, g.Topics, maxTopics+1)
	var listed []model.Seq
	require.NoError(t, g.Mentions.Search(SpanOf(g.Mentions).In(file, 0), []uint32{model.ShardKey(AnyTopic)}, func(p postings.Posting) { listed = append(listed, p.At) }))
	require.Equal(t, []model.Seq{events[5].Seq, events[6].Seq, events[7].Seq}, listed)
}

func FuzzGuide(f *testing.F) {
	file := write(madeEvents(f)[:4])
	x, err := ParseIndex(file)
	require.NoError(f, err)
	f.Add(file[x.Own.Offset:][:x.Own.HeadSize-4])
	f.Add(file[x.Blocks[0].Records.Offset:][:x.Blocks[0].Records.Length-4])
	f.Fuzz(func(t *testing.T, data []byte) {
		if g, err := ParseGuide(codec.AppendChecksum(slices.Clone(data), 0), x.Own); err == nil {
			require.Less(t, g.Size(), int64(512+64*len(data)))
		}
		if err := DecodePages(data, func(model.Seq) bool { return true }, func(Event) error { return nil }); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
