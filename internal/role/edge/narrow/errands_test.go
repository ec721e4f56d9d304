package narrow

import (
	"context"
	"math/rand/v2"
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

func listOf(errands []errand, last model.Seq) *errandList {
	list := &errandList{unseen: errands, last: new(atomic.Int64)}
	list.last.Store(last)
	list.ctx, list.end = context.WithCancelCause(context.Background())
	return list
}

func rowsOfFiles(count int, archived bool) (all rows) {
	for id := range count {
		r := new(row)
		r.ID, r.Archived = model.ExtentID(id+1), archived
		all = append(all, r)
	}
	return all
}

func TestEachErrandThatIsDueIsInOneRequestThatHasItsBytes(t *testing.T) {
	for seed := range uint64(200) {
		random, l := rand.New(rand.NewPCG(seed, 0)), newLine()
		files, served := rowsOfFiles(3, seed%2 == 0), map[*errand]int{}
		take := func() bool {
			r := l.take()
			for i, span := range r.spans {
				require.True(t, i == 0 || r.errands[0].isScattered() && span.Offset > r.spans[i-1].End())
			}
			spans, longest := r.spans, uint32(0)
			for _, e := range r.errands {
				for e.span.End() > spans[0].End() {
					spans = spans[1:]
				}
				first := r.errands[0]
				require.True(t, e.span.Offset >= spans[0].Offset && e.part == first.part && e.guess == first.guess && e.proofs == first.proofs)
				served[e], longest = served[e]+1, max(longest, e.span.Length)
				e.settle(nil)
			}
			require.LessOrEqual(t, r.size, max(longest, maxRead)+uint32(len(r.spans)-1)*maxPages+maxPages)
			return len(r.errands) > 0
		}
		posted := map[*errandList][]errand{}
		for range 20 {
			errands := make([]errand, 1+random.IntN(100))
			for i := range errands {
				errands[i] = errand{
					part: part{files[random.IntN(len(files))], random.IntN(9) == 0}, guess: random.IntN(2) == 0, after: random.Int64N(100),
					span: segment.Span{Offset: random.Uint32N(500) << 13, Length: 1 + random.Uint32N(1<<random.IntN(20))}, proofs: segment.Span{Length: random.Uint32N(11) / 10},
				}
			}
			list := listOf(errands, 90)
			posted[list] = errands
			l.add(list)
			for range random.IntN(10) {
				take()
			}
		}
		for take() {
		}
		require.Zero(t, l.waiting.Len())
		for list, errands := range posted {
			require.Equal(t, errAllRun, context.Cause(list.ctx))
			for i := range errands {
				require.True(t, served[&errands[i]] == 1 || served[&errands[i]] == 0 && errands[i].after >= 90, "seed %d", seed)
			}
		}
	}
}

func TestACrowdThatWantsPagesAllOverABucketsFileSharesOnePass(t *testing.T) {
	const size, crowd, each = 8 << 20, 200, 50
	random, l, file := rand.New(rand.NewPCG(1, 0)), newLine(), rowsOfFiles(1, true)[0]
	for range crowd {
		errands := make([]errand, each)
		for i := range errands {
			errands[i] = errand{part: part{row: file}, guess: true, span: segment.Span{Offset: uint32(i*size/each) + random.Uint32N(size/each), Length: 1500}}
		}
		l.add(listOf(errands, 1))
	}
	requests, bytes := 0, 0
	for r := l.take(); len(r.errands) > 0; r = l.take() {
		requests, bytes = requests+1, bytes+int(r.size)
	}
	require.Less(t, requests, crowd*each/50)
	require.Less(t, bytes, size*11/10)
}

func TestReplaysThatBeginTogetherShareTheirReadsThoughSomeHangUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 200
		w := newWorld(t, 8)
		w.grow(40)
		w.BeforeRead = func(ctx context.Context, _ model.ExtentID) error {
			time.Sleep(30 * time.Millisecond)
			return ctx.Err()
		}
		replay := func(ctx context.Context, s *render.Stream) (events int) {
			r := w.replays.Begin(ctx, model.Selection{Detail: model.WithoutProofs})
			for after := model.Seq(0); after < w.Bounds().Head; {
				b, scan := r.Get(render.Want{Form: records, Filter: s.Filter, After: after, Wait: true})
				if scan {
					return -1
				}
				for i := range b.Events {
					if b.HasMessage(i) && (i == 0 || b.Events[i-1].Seq < b.Events[i].Seq) {
						events++
					}
				}
				after = b.Last
			}
			return events
		}
		streams, alone := make([]*render.Stream, crowd), make([]int, crowd)
		w.Reads.Store(0)
		for i := range streams {
			streams[i] = w.stream(records, jetstream.Options{WantedDIDs: []string{didOf(i)}})
			alone[i] = replay(t.Context(), streams[i])
			require.GreaterOrEqual(t, alone[i], 0)
		}
		apart := w.Reads.Swap(0)
		var replays sync.WaitGroup
		for i, s := range streams {
			replays.Go(func() { assert.Equal(t, alone[i], replay(t.Context(), s)) })
			replays.Go(func() {
				ctx, hangUp := context.WithTimeout(t.Context(), time.Duration(i)*time.Millisecond)
				defer hangUp()
				replay(ctx, s)
			})
		}
		replays.Wait()
		time.Sleep(time.Second)
		require.Less(t, w.Reads.Load(), apart/2)
	})
}
