package narrow

import (
	"context"
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/render"
)

var (
	seeds   = flag.Uint64("seeds", 2, "how many seeds to run")
	records = render.Form{Records: true}
)

func TestRandomFiltersGetWhatAScanGives(t *testing.T) {
	for seed := range *seeds {
		synctest.Test(t, func(t *testing.T) {
			t.Log("seed", seed)
			w := newWorld(t, seed)
			if seed%2 == 1 { // legs and rounds are cut short, and nothing stays in memory
				w.replays = w.cold(64 << 10)
			}
			w.grow(70)
			w.add(3000, 1<<40, new(segment.Writer))
			w.grow(30)
			w.replayAtRandom(30)

			w.redact(w.did())
			w.redact(didOf(0))
			w.replayAtRandom(15)
			w.grow(10)
			w.add(20, 1, &segment.Writer{Unguided: true})
			w.grow(10)
			w.replayAtRandom(15)
			require.NoError(t, w.Erase(t.Context()))
			w.replayAtRandom(20)

			w.Rows = w.Rows[1+w.random.IntN(20):]
			clear(w.plain)
			for _, row := range w.Rows {
				if file := w.Files[row.ID]; w.random.IntN(3) == 0 {
					file[w.random.IntN(len(file))]++
				}
			}
			w.replayAtRandom(20)
		})
	}
}

func TestAReplayReadsOnlyGuidesAndItsOwnEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.grow(400)
		carriers := len(slices.DeleteFunc(slices.Clone(w.Rows), func(s model.Segment) bool { return s.Carried == nil }))
		reads := func(options jetstream.Options) int {
			w.replays = w.cold(64 << 20)
			w.Reads.Store(0)
			require.Zero(t, w.replay(w.stream(records, options), 0))
			return int(w.Reads.Load())
		}
		const tail = 8 // segments that no guide covers yet
		require.Less(t, carriers, 200)
		require.Less(t, reads(jetstream.Options{WantedDIDs: []string{"did:web:quiet.test"}}), 2*(carriers/model.KeySlices+model.KeySlices+tail))
		require.Less(t, reads(jetstream.Options{WantedCollections: []string{"test.never.seen"}, Kinds: []string{"commit"}}), carriers+tail+5*w.crowded/2)
	})
}

func TestAnAccountsEventCostsOneSmallRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 7)
		w.add(3000, 1, new(segment.Writer))
		w.add(1, 1, new(segment.Writer))
		time.Sleep(time.Second) // for a heartbeat
		var reads, bytes atomic.Int64
		w.Spoil = func(data []byte) { reads.Add(1); bytes.Add(int64(len(data))) }
		did := didOf(accounts / 2)
		require.Zero(t, w.replay(w.stream(records, jetstream.Options{WantedDIDs: []string{did}}), 0))
		events := model.Count(w.authors, func(author string) bool { return author == did })
		require.EqualValues(t, 1, reads.Load())
		require.Less(t, int(bytes.Load()), 5*events*int(w.Rows[0].Size/w.Rows[0].Events))
	})
}

func TestDamagedPagesAndJumpsInASegmentCostNoEventAndNoScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 6)
		w.jumps = true
		w.grow(30)
		var reads atomic.Uint64
		w.Spoil = func(data []byte) {
			if n := reads.Add(1); n%3 == 0 {
				data[n*7919%uint64(len(data))] ^= 1 << (n % 8)
			}
		}
		require.Zero(t, w.replayAtRandom(20))
		require.Greater(t, reads.Load(), uint64(100))
	})
}

func TestACarriedGuideThatIsDamagedCostsNoScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 2)
		w.grow(60)
		for _, row := range w.Rows {
			if row.Carried != nil {
				clear(w.Files[row.ID][row.Carried.Place.Offset:])
			}
		}
		require.Zero(t, w.replayAtRandom(10))
	})
}

func TestAnErasureLeavesNoCopyAndNoSubjectInAnyGuide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 3)
		w.grow(40)
		culprits := map[model.Seq]bool{}
		for i, ev := range w.events {
			culprits[ev.Seq] = len(w.authors[i]) == len(didOf(0))
		}
		traces := func() (copies, subjects int) {
			for _, row := range w.Rows {
				if row.Carried == nil {
					continue
				}
				file := w.Files[row.ID]
				g, err := segment.ParseGuide(segment.HeadOf(row.Carried.Place).In(file, 0), row.Carried.Place)
				require.NoError(t, err)
				for r := g.Mentions.Read(segment.SpanOf(g.Mentions).In(file, 0)); r.Next(); {
					if culprits[r.At] && r.Key != model.ShardKey("#account") {
						subjects++
					}
				}
				for _, topic := range g.Topics {
					if len(topic.Copies) > 0 && topic.Name != "#account" {
						count := func(segment.Event) error { copies++; return nil }
						require.NoError(t, segment.DecodePages(topic.Copies.Span().In(file, 0), func(seq model.Seq) bool { return culprits[seq] }, count))
					}
				}
			}
			return copies, subjects
		}
		copies, subjects := traces()
		require.Positive(t, min(copies, subjects))
		for i := range 10 {
			w.redact(didOf(i))
		}
		require.NoError(t, w.Erase(t.Context()))
		copies, subjects = traces()
		require.Zero(t, copies+subjects)
	})
}

func TestReplaysTakeTurnsAndHoldNoMoreThanTheirRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, room = 200, 4 << 20
		w := newWorld(t, 4)
		w.grow(20)
		w.replays = w.cold(room)
		var reading atomic.Int64
		w.BeforeRead = func(context.Context, model.ExtentID) error {
			assert.LessOrEqual(t, reading.Add(1)*leastStoreRead, int64(room))
			time.Sleep(time.Millisecond)
			reading.Add(-1)
			return nil
		}
		only := w.stream(records, jetstream.Options{WantedCollections: []string{collectionOf(1)}}).Filter
		var stalled sync.WaitGroup
		var made atomic.Int64
		for range crowd {
			stalled.Go(func() {
				b, scan := w.replays.Begin(t.Context(), model.Selection{Detail: model.WithoutProofs}).Get(render.Want{Form: records, Filter: only, Wait: true})
				if assert.False(t, scan) {
					made.Add(b.Size())
				}
			})
		}
		stalled.Wait()
		require.Greater(t, made.Load(), int64(room))
		require.Less(t, w.replays.held.used, int64(room))
	})
}

func TestACrowdFindsItsTimesWithAFewCallsToTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 5)
		w.grow(20)
		reader := w.Assembler()
		w.Calls.Store(0)
		w.Reads.Store(0)
		for _, ev := range w.events {
			after, _, err := reader.Seek(t.Context(), w.Bounds(), ev.Wall)
			require.NoError(t, err)
			require.Equal(t, ev.Seq-1, after)
		}
		require.LessOrEqual(t, int(w.Calls.Load()), len(w.Rows))
		require.LessOrEqual(t, int(w.Reads.Load()), 2*len(w.Rows))
	})
}
