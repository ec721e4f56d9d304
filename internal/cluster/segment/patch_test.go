package segment

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/postings"
	"driftwood.example/driftwood/test/atptest"
)

// takedown replaces the events of one shard key by real notices.
type takedown struct{ keyRedactor }

func (r takedown) Apply(ev *Event) error {
	if !r.MayCover(ev.ShardKey) {
		return nil
	}
	did, _, err := ev.Account()
	ev.StoredEvent = model.Redacted(did, false, time.UnixMicro(ev.Wall))
	ev.ShardKey = uint32(r.keyRedactor)
	return err
}

func newPatch(file []byte, key uint32) (*Patch, error) {
	read := func(span Span) ([]byte, error) { return span.In(file, 0), nil }
	return NewPatch(uint32(len(file)), read, takedown{keyRedactor(key)}, func(Event) {}, func() *GuideDraft { return nil }, func(step func()) { step() })
}

func patch(file []byte, key uint32) ([]byte, error) {
	p, err := newPatch(file, key)
	if err != nil {
		return nil, err
	}
	edited := slices.Concat(file, make([]byte, int(p.Size)-len(file)))
	p.Apply(edited)
	return edited, Check(edited)
}

// guided returns the seqs that a file's guide gives for each topic, account and subject, and checks its pages and copies.
func guided(t *testing.T, file []byte) map[string][]model.Seq {
	x, err := ParseIndex(file)
	require.NoError(t, err)
	g, err := ReadWholeGuide(x.Own, func(span Span) ([]byte, error) { return span.In(file, 0), nil })
	require.NoError(t, err)
	decode := func(pages Pages, data []byte) (events []Event) {
		for _, page := range pages {
			require.NoError(t, DecodePages(page.In(data, 0), func(seq model.Seq) bool { return page.After < seq && seq <= page.Last }, collect(&events)))
		}
		return events
	}
	var located Pages
	row := &model.Segment{Last: g.Last, Contents: model.Contents{Size: x.Size, IndexSize: x.Keys.Offset, Events: uint32(g.Last - g.After)}}
	for seq := g.After + 1; seq <= g.Last; seq++ {
		located = append(located, Page{model.SeqRange{After: seq - 1, Last: seq}, PagesAt(row, EntryOf(row, seq).In(file, 0))})
	}
	records, found, topics := decode(located, file), map[string][]model.Seq{}, map[uint32]string{}
	require.Len(t, records, int(g.Last-g.After))
	for _, topic := range g.Topics {
		if found[topic.Name] = nil; topic.Listed {
			topics[model.ShardKey(topic.Name)] = topic.Name
		}
		for _, ev := range decode(topic.Copies, g.data) {
			require.Equal(t, records[ev.Seq-g.After-1], ev)
			found[topic.Name] = append(found[topic.Name], ev.Seq)
		}
	}
	for label, table := range map[string]postings.Table{"account ": g.Accounts, "subject ": g.Mentions} {
		for r := g.read(table); r.Next(); {
			name, isTopic := topics[r.Key]
			if !isTopic {
				name = fmt.Sprint(label, r.Key)
			}
			found[name] = append(found[name], r.At)
		}
	}
	for seqs := range maps.Values(found) {
		slices.Sort(seqs)
	}
	return found
}

func TestAPatchedFileSaysWhatOneWrittenAnewDoes(t *testing.T) {
	inventor := atptest.NewAccount("inventor")
	invention := inventor.NewPosts(1)
	invention[0].Path = "test.secret.name/a"
	made := madeEvents(t)
	events := slices.Concat(made[:24], eventsOf(t, append(atptest.SampleFrames(t), inventor.Commit(invention...).Frame(1))), made[24:])
	for i := range events {
		events[i].Seq = int64(1000 + i)
	}
	file := write(events)
	for _, victim := range []int{0, len(events) - 1, len(events) - 25, 30, 41, 52, 63, 74, 74} {
		r := takedown{keyRedactor(events[victim].ShardKey)}
		for i := range events {
			require.NoError(t, r.Apply(&events[i]))
		}
		var err error
		file, err = patch(file, events[victim].ShardKey)
		require.NoError(t, err)
		var read []Event
		require.NoError(t, Walk(file, collect(&read)))
		require.Equal(t, events, read)
		require.Equal(t, guided(t, write(events)), guided(t, file))
	}
	require.NotContains(t, string(file), "test.secret.name")

	for _, at := range []int{20, len(file) / 4, len(file) / 2, len(file) - 9} {
		damaged := slices.Clone(file)
		damaged[at]++
		_, err := patch(damaged, 0)
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

// BenchmarkErasure writes a full segment again and reads it back, for an account that is in so many of its blocks.
func BenchmarkErasure(b *testing.B) {
	const count, victim = 25_000, 1
	sample := eventsOf(b, atptest.SampleFrames(b))
	ignore := func(Event) error { return nil }
	for _, blocks := range []int{1, 8, 64} {
		events := slices.Repeat(sample, count/len(sample)+1)[:count]
		for i := range events {
			if events[i].Seq, events[i].ShardKey = int64(i+1), uint32(i+1)*2654435761; i%(count/blocks+1) == 0 {
				events[i].ShardKey = victim
			}
		}
		file, r := write(events), takedown{victim}
		b.Run(fmt.Sprint("patch/blocks=", blocks), func(b *testing.B) {
			b.SetBytes(int64(len(file)))
			for b.Loop() {
				p, err := newPatch(file, victim)
				require.NoError(b, err)
				require.NoError(b, p.Walk(ignore))
			}
		})
		b.Run(fmt.Sprint("anew/blocks=", blocks), func(b *testing.B) {
			b.SetBytes(int64(len(file)))
			for b.Loop() {
				w := Writer{Trusting: true, Buffer: make([]byte, 0, 3*len(file))}
				require.NoError(b, Walk(file, func(ev Event) error {
					err := r.Apply(&ev)
					w.Add(ev)
					return err
				}))
				require.NoError(b, Walk(w.Finish(), ignore))
			}
		})
	}
}

func TestTheNameOfACommonCollectionGoesWithItsLastEvent(t *testing.T) {
	const accounts, each = 3, 40 // together they are too many to list
	var frames [][]byte
	for i := range accounts {
		a := atptest.NewAccount(fmt.Sprint("inventor", i))
		for j := range each {
			frames = append(frames, a.Commit(atptest.Write{Path: fmt.Sprint("test.secret.name/", j), Record: atptest.Record("")}).Frame(1))
		}
	}
	events := eventsOf(t, frames)
	file := write(events)
	for i := range accounts - 1 {
		var err error
		file, err = patch(file, events[i*each].ShardKey)
		require.NoError(t, err)
	}
	_, err := patch(file, events[len(events)-1].ShardKey)
	require.ErrorIs(t, err, ErrNoPatch)
}
