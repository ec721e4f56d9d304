package segment

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

func eventsOf(tb testing.TB, frames [][]byte) (events []Event) {
	for i, frame := range frames {
		ev, err := event.Parse(frame)
		require.NoError(tb, err)
		stored, _, err := model.Payload(nil).Append(ev, time.Unix(1.8e9, 0)).Next()
		require.NoError(tb, err)
		events = append(events, Event{Seq: int64(1e9 + i), Time: time.Hour + time.Duration(i/60)*time.Second, Wall: int64(1.8e15 + 3*i), StoredEvent: stored})
	}
	return events
}

// madeEvents has every kind of event, and spans several blocks.
func madeEvents(tb testing.TB) []Event {
	var frames [][]byte
	for i := range 6 {
		a := atptest.NewAccount(fmt.Sprint("segment", i))
		frames = append(frames, a.IdentityFrame(1, "a.test"), a.AccountFrame(1, true, ""), a.Commit().Frame(1), a.SyncFrame(1))
		frames = append(frames, a.Commit(a.NewPosts(200)...).Frame(1), a.Post().Frame(1), a.Post().Frame(1))
		large := a.NewPosts(1)
		large[0].Record = atptest.Record(string(bytes.Repeat([]byte{'a' + byte(i)}, 900_000)))
		frames = append(frames, a.Commit(large...).Frame(1))
	}
	return eventsOf(tb, frames)
}

func write(events []Event) []byte {
	var w Writer
	for _, ev := range events {
		w.Add(ev)
	}
	return w.Finish()
}

func collect(into *[]Event) func(Event) error {
	return func(ev Event) error {
		ev.Before, ev.After = append([]byte{}, ev.Before...), append([]byte{}, ev.After...)
		*into = append(*into, ev)
		return nil
	}
}

func checkRoundTrip(t *testing.T, events []Event) *Index {
	file := write(events)
	x, err := ParseIndex(file)
	require.NoError(t, err)
	var whole, bare, wantBare []Event
	require.NoError(t, Walk(file, collect(&whole)))
	require.NoError(t, Check(file))
	require.Equal(t, events, whole)

	cover := model.Cover{{Index: 1, Of: 2}}
	for _, b := range x.Blocks {
		require.NoError(t, b.Decode(b.Records.In(file, 0), nil, func(ev *Event) bool { return cover.Has(ev.ShardKey) }, collect(&bare)))
	}
	for _, ev := range events {
		if cover.Has(ev.ShardKey) {
			ev.After = atptest.AppendWithoutProof([]byte{}, ev.Before, ev.After)
			wantBare = append(wantBare, ev)
		}
	}
	require.Equal(t, wantBare, bare)
	return x
}

func TestRealFramesComeBackExactlyAndSmall(t *testing.T) {
	events := eventsOf(t, atptest.SampleFrames(t))
	x := checkRoundTrip(t, events)
	assert.Less(t, int(x.Size)/len(events), 3100)
	assert.Less(t, int(x.Blocks[0].Records.Length)/len(events), 546, "a tenth of a frame")
}

func TestTheIndexFindsSeqsTimesAndAccounts(t *testing.T) {
	events := madeEvents(t)
	x, file := checkRoundTrip(t, events), write(events)
	require.Greater(t, len(x.Blocks), 1)
	for _, ev := range events {
		i := x.FindSeq(ev.Seq)
		assert.True(t, x.Blocks[i].First <= ev.Seq && ev.Seq <= x.Blocks[i].Last)
		assert.Equal(t, i, x.FindWall(ev.Wall-1))
	}
	assert.Equal(t, len(x.Blocks), x.FindSeq(events[len(events)-1].Seq+1))
	blocks, err := x.Matching(x.Keys.In(file, 0), func(key uint32) bool { return key == events[len(events)-1].ShardKey })
	require.NoError(t, err)
	assert.Equal(t, []int{len(x.Blocks) - 1}, blocks)
}

func TestAWriterThatIsUsedAgainGivesTheSameBytes(t *testing.T) {
	events := madeEvents(t)[:7]
	var w Writer
	for range 2 {
		for _, ev := range events {
			w.Add(ev)
		}
		assert.Equal(t, write(events), w.Finish())
	}
}

func TestOddBlocksComeBackExactly(t *testing.T) {
	commit := atptest.NewAccount("odd").Post()
	ev, err := event.Parse(commit.Frame(1))
	require.NoError(t, err)
	section := func(link cid.Link, data []byte) []byte {
		return slices.Concat(binary.AppendUvarint(nil, uint64(len(link)+len(data))), link, data)
	}
	linking := cbor.AppendCID([]byte(cbor.CIDHead[:4]), &ev.Commit)
	raw := cid.Sum(linking).Link()
	raw[1] = 0x55
	ev.Blocks = slices.Concat(ev.Blocks,
		section(cid.Sum(nil).Link(), nil),
		section(cid.Sum(linking).Link(), linking), section(cid.Sum(linking).Link(), linking),
		section(raw, linking),
		section(ev.Commit.Link(), []byte("not what its name says")))
	stored, _, err := model.Payload(nil).Append(ev, time.Now()).Next()
	require.NoError(t, err)
	stored.ShardKey = 1
	checkRoundTrip(t, []Event{{Seq: 1, StoredEvent: stored}})
}

func TestAnyBytesComeBackExactly(t *testing.T) {
	random, events := rand.New(rand.NewPCG(1, 2)), madeEvents(t)[5:7]
	var changed []Event
	for i := range 3000 {
		ev := events[i%len(events)]
		ev.Seq, ev.Before, ev.After = int64(i), slices.Clone(ev.Before), slices.Clone(ev.After)
		side := [][]byte{ev.Before, ev.After, ev.After}[i%3]
		side[random.IntN(len(side))] = byte(random.Uint32())
		changed = append(changed, ev)
	}
	checkRoundTrip(t, changed)
}

func TestEveryDamagedByteIsFound(t *testing.T) {
	file := write(madeEvents(t)[5:7])
	ignore := func(Event) error { return nil }
	for i := range file {
		damaged := slices.Clone(file)
		damaged[i] ^= 0x10
		require.ErrorIs(t, Walk(damaged, ignore), ErrCorrupt, "byte %d", i)
		require.ErrorIs(t, Check(damaged), ErrCorrupt, "byte %d", i)
		require.ErrorIs(t, Walk(file[:i], ignore), ErrCorrupt, "cut at %d", i)
	}
}

func TestNonsenseUnderAGoodChecksumNeverPanics(t *testing.T) {
	var e Encoder
	for _, ev := range madeEvents(t)[5:7] {
		e.Add(ev)
	}
	random, refused := rand.New(rand.NewPCG(3, 4)), 0
	for i := range 4000 {
		texts := [2][]byte{slices.Clone(e.records.text), slices.Clone(e.proofs.text)}
		texts[i%2][random.IntN(len(texts[i%2]))] = byte(random.Uint32() >> (i % 32))
		if Decode(appendPart(nil, e.records.hashes, texts[0], plainText), appendPart(nil, e.proofs.hashes, texts[1], plainText), nil, func(Event) error { return nil }) != nil {
			refused++
		}
	}
	assert.Positive(t, refused)
}

func TestANewerFormatIsRefused(t *testing.T) {
	_, err := ParseIndex((&Index{version: formatVersion + 1}).encode())
	assert.ErrorContains(t, err, "run a newer driftwood")
}

var framesFile = flag.String("frames", "", "benchmark the frames of this file, and not the public sample")

func BenchmarkSegment(b *testing.B) {
	var events []Event
	if *framesFile == "" {
		events = eventsOf(b, atptest.SampleFrames(b))
	} else {
		data, err := os.ReadFile(*framesFile)
		require.NoError(b, err)
		events = eventsOf(b, atptest.SplitFrames(data))
	}
	file := write(events)
	x, err := ParseIndex(file)
	require.NoError(b, err)
	ignore := func(Event) error { return nil }
	run := func(name string, size uint32, step func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1e3/float64(b.N*len(events)), "µs/event")
			b.ReportMetric(float64(size)/float64(len(events)), "B/event")
		})
	}
	w := Writer{Trusting: true}
	buffer := make([]byte, 0, 3*len(file))
	run("write", x.Size, func() {
		w.Buffer = buffer
		for _, ev := range events {
			w.Add(ev)
		}
		w.Finish()
	})
	run("read", x.Size, func() { require.NoError(b, Walk(file, ignore)) })
	run("records", x.Blocks[0].Proofs.Offset-x.Keys.End(), func() {
		for _, block := range x.Blocks {
			require.NoError(b, block.Decode(block.Records.In(file, 0), nil, nil, ignore))
		}
	})
}
