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

// drawLog returns blocks with gaps in their seqs, and their messages.
func drawLog(t *rapid.T) (blocks []*Block, all []message) {
	seq := model.Seq(0)
	for range rapid.IntRange(1, 6).Draw(t, "blocks") {
		b := &Block{After: seq}
		for range rapid.IntRange(1, 8).Draw(t, "events") {
			seq += rapid.Int64Range(1, 3).Draw(t, "step")
			data := bytes.Repeat([]byte{byte(seq)}, rapid.IntRange(1, 20).Draw(t, "size"))
			b.Data, b.Last = append(b.Data, data...), seq
			ev := Event{Seq: seq, End: uint32(len(b.Data)), ShardKey: rapid.Uint32().Draw(t, "key")}
			b.Events, all = append(b.Events, ev), append(all, message{ev, data})
		}
		blocks = append(blocks, b)
	}
	return blocks, all
}

func TestShortWritesAddUpToTheShardsMessages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		blocks, all := drawLog(t)
		last := all[len(all)-1].Seq
		of := rapid.Uint32Range(1, 3).Draw(t, "of")
		index := rapid.Uint32Range(0, of-1).Draw(t, "index")
		batch := Batch{Limit: rapid.IntRange(1, 200).Draw(t, "limit")}
		position := rapid.Int64Range(0, last).Draw(t, "cursor")
		var want, got []byte
		events := 0
		for _, m := range all {
			if m.Seq > position && m.ShardKey%of == index {
				want, events = append(want, m.data...), events+1
			}
		}
		for position < last {
			batch.Reset(Bookmark{Position: Position{Through: position}})
			for _, b := range blocks {
				next := func(i int) int {
					for i < len(b.Events) && b.Events[i].ShardKey%of != index {
						i++
					}
					return i
				}
				if b.Last > position && !batch.Add(b, next) {
					break
				}
			}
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

func TestARedactionWithinACommitSkipsNoOtherEvent(t *testing.T) {
	redacted := &Block{After: 4, Last: 7, Data: []byte("567"), Events: []Event{{Seq: 5, End: 1}, {Seq: 6, End: 2}, {Seq: 7, End: 3}}}
	batch := Batch{Limit: 100}
	batch.Reset(Bookmark{Position: Position{Through: 4, Part: 2}}) // seq 5 had three records
	batch.Add(redacted, func(i int) int { return i })
	require.Equal(t, "67", string(slices.Concat(batch.Buffers()...)))
}

type stretch struct{ model.SeqRange }

func (s *stretch) Range() model.SeqRange { return s.SeqRange }

func TestAShelfFindsWhateverItHasNotDisplaced(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shelf := NewShelf[*stretch]()
		var all []*stretch
		for range 20 {
			after := rapid.Int64Range(0, 30).Draw(t, "after")
			s := &stretch{model.SeqRange{After: after, Last: after + rapid.Int64Range(1, 10).Draw(t, "length")}}
			displaced := shelf.Put(s)
			all = append(slices.DeleteFunc(all, func(o *stretch) bool {
				nested := o.After >= s.After && o.Last <= s.Last || o.After <= s.After && o.Last >= s.Last
				require.Equal(t, nested, slices.Contains(displaced, o))
				return nested
			}), s)
			for at := range model.Seq(41) {
				covers := func(o *stretch) bool { return o != nil && o.After <= at && at < o.Last }
				require.Equal(t, slices.ContainsFunc(all, covers), covers(shelf.Find(at)))
			}
		}
	})
}
