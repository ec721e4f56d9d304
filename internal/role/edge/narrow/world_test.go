package narrow

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/test/fakewindow"
)

const accounts, collections = 300, 12

// world is a window, and apart from it the events that it should hold.
type world struct {
	*fakewindow.Window
	t       *testing.T
	random  *rand.Rand
	replays *Replays
	jumps   bool // inside segments
	crowded int  // records that every search by topic must read
	events  []segment.Event
	authors []string
	plain   map[render.Form][]*block.Block // one for each segment
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{Window: fakewindow.New(t.Context()), t: t, random: rand.New(rand.NewPCG(seed, 0)), plain: map[render.Form][]*block.Block{}}
	w.GuideBytes = 2500 // about three segments
	w.replays = w.cold(64 << 20)
	return w
}

func (w *world) cold(bytes int64) *Replays {
	return New(Config{
		Stores: w.Assembler(), Archive: w.Assembler(), Bytes: bytes, Rendered: func(render.Form, int) {},
		Redactions: func() model.Redactions { return w.Bounds().Redactions },
	})
}

func didOf(i int) string        { return fmt.Sprintf("did:web:%d.test", i) }
func collectionOf(i int) string { return fmt.Sprintf("test.app%d.kind%d", i/3, i) }

func (w *world) did() string { return didOf(w.random.IntN(1 + w.random.IntN(accounts))) }

func (w *world) rows(deletes bool) (rows []event.Row) {
	for len(rows) == 0 || w.random.IntN(8) == 0 {
		row := event.Row{Path: fmt.Sprint(collectionOf(min(int(2*w.random.ExpFloat64()), collections)), "/", len(rows))}
		if !deletes || w.random.IntN(8) > 0 {
			texts := []string{w.did(), "at://" + w.did() + "/a.b.c/d", fmt.Sprint(w.random.Uint64())}[w.random.IntN(3):]
			for crowd := w.random.IntN(500) == 0; crowd && len(texts) < 1500; {
				texts = append([]string{didOf(accounts + len(texts))}, texts...)
			}
			w.crowded += len(texts) / 1500
			row.Record = cbor.AppendArray(cbor.AppendText(cbor.AppendMap(nil, 1), "x"), len(texts))
			for _, text := range texts {
				row.Record = cbor.AppendText(row.Record, text)
			}
			row.Link = cid.Sum(row.Record).Link()
		}
		rows = append(rows, row)
	}
	return rows
}

// stored is any kind of event.
func (w *world) stored(did string, rev tid.TID) model.StoredEvent {
	signed := cbor.AppendText(nil, did)
	commit := fakewindow.Stored(fakewindow.Commit(did, rev, signed, w.rows(true)...), time.Now())
	switch kind := w.random.IntN(120); kind {
	case 0, 1, 2, 3, 4:
		piece := event.Piece{Part: event.PiecePart(kind), DID: did, Rev: rev, Commit: signed}
		if piece.Part == event.Rows || piece.Part == event.LastRows {
			piece.Rows = w.rows(false)
		}
		commit.Before, commit.After = []byte(event.PieceMark), piece.Append(nil)
	case 5:
		return fakewindow.Stored(event.NewAccount(did, true, ""), time.Now())
	case 6:
		return fakewindow.Stored(&event.Event{Kind: event.Identity, DID: did}, time.Now())
	case 7:
		return fakewindow.Stored(event.NewSync(did, rev, signed), time.Now())
	case 8:
		commit.Before, commit.After = event.AsPlainSync(commit.Before, commit.After)
	case 9:
		commit.Before, commit.After = event.CommitAsSync(commit.Before, commit.After)
	}
	return commit
}

// add writes a segment of so many events, the first of which is so far above the last.
func (w *world) add(count int, step model.Seq, writer *segment.Writer) {
	for i, seq := 0, w.Bounds().Head+step; i < count; i, seq = i+1, seq+1 {
		if w.jumps && w.random.IntN(100) == 0 {
			seq += 1 << w.random.IntN(30)
		}
		did, n := w.did(), len(w.events)+1
		ev := segment.Event{Seq: seq, Time: time.Duration(n), Wall: int64(1000 * n), StoredEvent: w.stored(did, tid.TID(n))}
		w.events, w.authors = append(w.events, ev), append(w.authors, did)
		writer.Add(ev)
	}
	require.NoError(w.t, w.Add(w.t.Context(), writer, w.events[len(w.events)-count], w.events[len(w.events)-1]))
	clear(w.plain)
}

func (w *world) grow(segments int) {
	var writer segment.Writer
	for range segments {
		w.add(1+w.random.IntN(50), 1, &writer)
	}
	time.Sleep(time.Second) // for a heartbeat
}

func (w *world) redact(did string) {
	w.Redact(did)
	for i := range w.events {
		if ev := &w.events[i]; w.authors[i] == did {
			ev.StoredEvent = model.Redacted(did, event.IsPiece(ev.Before), time.UnixMicro(ev.Wall))
		}
	}
	clear(w.plain)
}

// scan is a render.Blocks that knows no segment.
func (w *world) scan(want render.Want) (*block.Block, error) {
	i := sort.Search(len(w.Rows), func(i int) bool { return w.Rows[i].Last > want.After })
	if w.plain[want.Form] == nil {
		w.plain[want.Form] = make([]*block.Block, len(w.Rows))
	}
	made, row := &w.plain[want.Form][i], w.Rows[i]
	var err error
	if *made == nil && want.Form == (render.Form{}) {
		f := block.NewFramer()
		for _, ev := range w.events {
			if ev.Seq > row.After && ev.Seq <= row.Last {
				_ = f.AddFrame(ev)
			}
		}
		*made = f.Finish(block.Block{After: row.After, Last: row.Last, SpacedFrom: 1})
	} else if *made == nil {
		source, _ := w.scan(render.Want{Form: want.Form.Source(), After: want.After})
		*made, err = render.Make(source, want.Form, row.After)
	}
	return *made, err
}

func (w *world) stream(form render.Form, options jetstream.Options) *render.Stream {
	only, err := filter.New(options)
	require.NoError(w.t, err)
	return &render.Stream{Form: form, Filter: only}
}

// sent returns what a stream writes, in writes of about so many bytes, and how far it has then come.
func (w *world) sent(s *render.Stream, after model.Seq, limit int, blocks render.Blocks) (sent string, progress block.Progress) {
	batch, text := block.Batch{Limit: limit}, []byte{}
	for progress.Through = after; progress.Through < w.Bounds().Head; {
		batch.Reset(progress.Bookmark)
		require.NoError(w.t, s.Fill(&batch, func(want render.Want) (*block.Block, error) {
			if want.After >= w.Bounds().Head {
				return nil, nil
			}
			return blocks(want)
		}))
		written := slices.Concat(batch.Buffers()...)
		text = append(text, written...)
		progress, _ = batch.Cut(len(written))
	}
	return string(text), progress
}

// replay requires what a scan gives, and returns how many blocks were left to that.
func (w *world) replay(s *render.Stream, after model.Seq) (scanned int) {
	selection := model.Selection{Cover: model.CoverOf(s.Shard)}
	if s.Form.Records {
		selection.Detail = model.WithoutProofs
	}
	r := w.replays.Begin(w.t.Context(), selection)
	got, _ := w.sent(s, after, 100<<w.random.IntN(12), func(want render.Want) (*block.Block, error) {
		if b, scan := r.Get(want); !scan {
			return b, nil
		} else if !want.Wait {
			return nil, nil
		}
		scanned++
		return w.scan(want)
	})
	expected, _ := w.sent(s, after, 1<<20, w.scan)
	require.Equal(w.t, expected, got)
	return scanned
}

// replayAtRandom returns how many blocks were scanned.
func (w *world) replayAtRandom(count int) (scanned int) {
	for range count {
		form := render.Form{Records: true, V2: w.random.IntN(2) == 0, Compression: render.Zstd * render.Compression(w.random.IntN(8)/7)}
		var options jetstream.Options
		const dids, topics, subjects, kinds = 1, 2, 4, 8
		mixes := []int{dids, dids, dids, topics, topics, topics, subjects, subjects, kinds, dids | topics, dids | subjects, topics | subjects, dids | kinds, subjects | kinds}
		parts := mixes[w.random.IntN(len(mixes))]
		for range 1 + w.random.IntN(1<<w.random.IntN(6)) {
			if parts&dids != 0 {
				options.WantedDIDs = append(options.WantedDIDs, w.did())
			}
			if parts&topics != 0 && len(options.WantedCollections) < 3 {
				n := w.random.IntN(collections + 2)
				options.WantedCollections = append(options.WantedCollections, []string{collectionOf(n), fmt.Sprintf("test.app%d.*", n/3)}[w.random.IntN(2)])
			}
			if parts&subjects != 0 {
				options.WantedSubjects = append(options.WantedSubjects, w.did())
			}
			if parts&kinds != 0 {
				options.Kinds = append(options.Kinds, []string{"commit", "identity", "account", "sync"}[w.random.IntN(4)])
			}
		}
		if parts == subjects|kinds {
			options.Kinds = append(options.Kinds, "commit")
		}
		if parts == dids && w.random.IntN(2) == 0 {
			form = render.Form{}
		}
		s := w.stream(form, options)
		if w.random.IntN(5) == 0 {
			s.Shard = model.Shard{Index: 1, Of: 2}
		}
		scanned += w.replay(s, max(w.events[w.random.IntN(len(w.events))].Seq-1, w.Bounds().Trimmed))
	}
	return scanned
}
