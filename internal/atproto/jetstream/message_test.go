package jetstream

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/test/atptest"
)

// canonical returns a frame as the relay stores it, with its proof and without.
func canonical(tb testing.TB, frame []byte) (whole, stripped []byte) {
	ev, err := event.Parse(frame)
	require.NoError(tb, err)
	stored, slot := ev.AppendCanonical(nil, time.Unix(0, 0))
	start := event.AppendSeq(stored[:slot:slot], 7)
	return append(start[:len(start):len(start)], stored[slot:]...), atptest.AppendWithoutProof(start, stored[:slot], stored[slot:])
}

// messages also checks that the proof makes no difference.
func messages(t *testing.T, frame []byte) (texts []string) {
	whole, stripped := canonical(t, frame)
	var with, without Event
	count, err := with.Load(whole, nil, 7)
	require.NoError(t, err)
	_, err = without.Load(stripped, nil, 7)
	require.NoError(t, err)
	for i := range count {
		texts = append(texts, string(with.Append(nil, i, 1000+int64(i))))
		require.Equal(t, texts[i], string(without.Append(nil, i, 1000+int64(i))))
	}
	return texts
}

func TestTheSampleGivesWhatJetstreamGave(t *testing.T) {
	var got []string
	for _, frame := range atptest.SampleFrames(t) {
		got = append(got, messages(t, frame)...)
	}
	atptest.RequireSampleRecords(t, got)
}

func TestEachKindOfEvent(t *testing.T) {
	a := atptest.NewAccount("alice")
	a.Now = func() time.Time { return time.Unix(1_800_000_000, 0) }
	commit := a.Commit(atptest.Write{Path: "a.b.c/one", Record: []byte("\xa1\x61a\x01")}, atptest.Write{Path: "a.b.d/two", Record: []byte("\xa1\x61a\xf7")})
	ops, rev := commit.Message.Ops, commit.Message.Rev
	got := messages(t, commit.Frame(1))
	removal := a.Commit(atptest.Write{Path: "a.b.c/one"})
	for _, frame := range [][]byte{removal.Frame(2), a.SyncFrame(3), a.IdentityFrame(4, "alice.test"), a.AccountFrame(5, false, `"odd"`), a.Commit().Frame(6)} {
		got = append(got, messages(t, frame)...)
	}
	const head, tail = `{"did":"DID","time_us":1000,"cursor":7,`, `"time":"2027-01-15T08:00:00.000Z"}}`
	require.Equal(t, strings.ReplaceAll(strings.Join([]string{
		head + fmt.Sprintf(`"kind":"commit","commit":{"rev":"%s","operation":"create","collection":"a.b.c","rkey":"one","record":{"a":1},"cid":"%s"}}`, rev, ops[0].Cid),
		strings.Replace(head, "1000", "1001", 1) + fmt.Sprintf(`"kind":"commit","commit":{"rev":"%s","operation":"create","collection":"a.b.d","rkey":"two",`+
			`"record":{},"note":"the record has a value that JSON lacks","cid":"%s"}}`, rev, ops[1].Cid),
		head + fmt.Sprintf(`"kind":"commit","commit":{"rev":"%s","operation":"delete","collection":"a.b.c","rkey":"one"}}`, removal.Message.Rev),
		head + fmt.Sprintf(`"kind":"sync","sync":{"did":"DID","rev":"%s","seq":7,`, removal.Message.Rev) + tail,
		head + `"kind":"identity","identity":{"did":"DID","handle":"alice.test","seq":7,` + tail,
		head + `"kind":"account","account":{"active":false,"did":"DID","seq":7,"status":"\"odd\"",` + tail,
	}, "\n"), "DID", a.DID), strings.Join(got, "\n"))
}

func TestOneRecordAtManyPathsIsNotMultiplied(t *testing.T) {
	for size, wantNotes := range map[int]int{9_000: 0, 140_000: 185} {
		var writes []atptest.Write
		for i := range 200 {
			writes = append(writes, atptest.Write{Path: fmt.Sprint("a.b.c/", i), Record: atptest.Record(strings.Repeat("x", size))})
		}
		commit := atptest.NewAccount("alice").Commit(writes...)
		commit.Message.Blocks = car.Single(writes[0].Record)
		got := messages(t, commit.Frame(1))
		require.Len(t, got, 200)
		ev, err := event.Parse(commit.Frame(1))
		require.NoError(t, err)
		require.Equal(t, min(199*len(writes[0].Record), event.MaxRepeatedBytes), ev.HiddenBytes(), "what its host pays for")
		require.Equal(t, wantNotes, strings.Count(strings.Join(got, ""), `"note"`))
	}
}

func TestNoticesAreJSON(t *testing.T) {
	require.JSONEq(t, `{"did":"","time_us":5,"kind":"error","error":{"name":"Bad","message":"a \"b\""}}`, string(Notice(event.Error, "Bad", `a "b"`, 5)))
	require.True(t, json.Valid(Notice(event.Info, "Bad", "\xff", 0)))
	require.JSONEq(t, `{"did":"","time_us":5,"cursor":3,"kind":"progress"}`, string(Progress(3, 5)))
}

func TestWritingAllocatesNothing(t *testing.T) {
	write := sampleWriter(t)
	require.Zero(t, testing.AllocsPerRun(2, write))
}

func sampleWriter(tb testing.TB) func() {
	frames := atptest.SampleFrames(tb)
	for i, frame := range frames {
		_, frames[i] = canonical(tb, frame)
	}
	var e Event
	var out []byte
	return func() {
		for _, frame := range frames {
			count, _ := e.Load(frame, nil, 7)
			for i := range count {
				out = e.Append(out[:0], i, 1000+int64(i))
			}
		}
	}
}

// BenchmarkSample writes 150 events.
func BenchmarkSample(b *testing.B) {
	write := sampleWriter(b)
	for b.Loop() {
		write()
	}
}

func TestTheSyncThatStandsForACommitGivesItsRecordsFirst(t *testing.T) {
	a := atptest.NewAccount("alice")
	frame := a.Commit(a.NewPosts(2)...).Frame(1)
	ev, err := event.Parse(frame)
	require.NoError(t, err)
	ev.BecomeSync()
	before, slot := ev.AppendCanonical(nil, time.Time{})
	sync := slices.Concat(before[:slot], event.AppendSeq(nil, 7), before[slot:])

	var e Event
	count, err := e.Load(sync, nil, 7)
	require.NoError(t, err)
	require.Equal(t, 3, count)
	for i, want := range messages(t, frame) {
		require.Equal(t, want, string(e.Append(nil, i, 1000+int64(i))))
	}
	require.Contains(t, string(e.Append(nil, 2, 1002)), `"time_us":1002,"cursor":7,"kind":"sync"`)
	require.Equal(t, "#sync", string(e.Topic(2)))
}

func TestARecordThatSwellsGetsANote(t *testing.T) {
	list := func(item string, count int) []byte {
		return append(cbor.AppendArray([]byte("\xa1\x61a"), count), strings.Repeat(item, count)...)
	}
	records := []struct {
		record []byte
		given  bool
	}{
		{list("\xf4", 166_000), true}, // a board of flags, of the 1 MB of JSON that the reference PDS takes
		{list("\x40", 70_000), true},
		{atptest.Record(strings.Repeat("\x01", 166_000)), true},
		{list("\x40", 500_000), false},
		{list("\xf4", 5001), false},
		{list("\x01", 500_000), true},
		{atptest.Record(strings.Repeat("\"\n", 200_000)), true},
	}
	var writes []atptest.Write
	for i, r := range records {
		writes = append(writes, atptest.Write{Path: fmt.Sprint("a.b.c/", i), Record: r.record})
	}
	for i, text := range messages(t, atptest.NewAccount("alice").Commit(writes...).Frame(1)) {
		require.Equal(t, records[i].given, !strings.Contains(text, `"record":{},"note":"the record would be many times`), i)
	}
}

func TestAHostPaysForRecordsThatSwell(t *testing.T) {
	for _, item := range []string{"\xf4", "\xf6", "\x40", "\x41a", "\x37", "\x01", "\x60", "\x80", "\x62\x01\x02", "\x64text"} {
		record := append(cbor.AppendArray([]byte("\xa1\x61a"), 10_000), strings.Repeat(item, 10_000)...)
		frame := atptest.NewAccount("alice").Commit(atptest.Write{Path: "a.b.c/d", Record: record}).Frame(1)
		ev, err := event.Parse(frame)
		require.NoError(t, err)
		unpaid := len(messages(t, frame)[0]) - event.MaxSwelling*len(frame)
		require.GreaterOrEqual(t, ev.HiddenBytes(), unpaid, "%q", item)
		require.LessOrEqual(t, ev.HiddenBytes(), max(unpaid, 0)+2*len(frame), "%q", item)
	}
}

func TestAnUpdateIsCountedBeforeItIsDecoded(t *testing.T) {
	_, err := ParseUpdate([]byte(`{"type":"options_update","payload":{"wantedDids":[` + strings.Repeat(`"",`, 300_000) + `""]}}`))
	require.ErrorContains(t, err, "300001 entries")
}
