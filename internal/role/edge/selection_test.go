package edge

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

// startEdges has a tree of edges, and accounts whose proofs are most of their frames.
func startEdges(t *testing.T, count int, adjust ...func(*setup)) (*world, []*testEdge) {
	w, edges := startWorld(t), startTree(t, count, deadline, append(adjust, func(s *setup) { s.AlwaysDeflate = true })...)
	w.testEdge = edges[0]
	w.log.mu.Lock()
	w.log.bounds.Dating = testTimes
	w.log.mu.Unlock()
	for i := range 18 {
		w.accounts = append(w.accounts, atptest.NewAccount(fmt.Sprint("another", i)))
	}
	for _, a := range w.accounts {
		w.commit(a, 150, 10)
	}
	return w, edges
}

func (w *world) everyoneCommits(t *testing.T) {
	var frames [][]byte
	for _, a := range w.accounts {
		frames = append(frames, w.commit(a, 1, 100))
	}
	w.emit(t, frames...)
}

// taker is a consumer that checks each byte, and can move.
type taker struct {
	*listener
	records, deflated bool
	shard             model.Shard
	after             model.Seq
}

func (k *taker) join(t *testing.T, w *world, e *testEdge) {
	path, cursor, offer := "/?", k.after, ""
	if k.records && cursor > 0 {
		path, cursor = "/subscribe?", testTimes.Micros(cursor+1)
	} else if k.records {
		path, cursor = "/subscribe?", 1
	}
	if k.deflated {
		offer = offerDeflate
	}
	if k.deflated && !k.records {
		path += "compress=deflate&"
	}
	w.testEdge = e
	k.listener = w.open(t, fmt.Sprintf("%scursor=%d&shard=%s", path, cursor, k.shard), offer)
}

func (k *taker) expectAll(t *testing.T, w *world) {
	if k.records {
		k.expect(w.records(t, k.after), func(r record) bool { return k.shard.Has(model.ShardKey(r.DID)) })
	} else {
		for _, want := range w.log.since(k.after) {
			require.True(t, !k.shard.Has(want.ShardKey) || bytes.Equal(want.frame(), k.message()), "seq %d of shard %s", want.seq, k.shard)
		}
	}
	k.after = w.log.head()
}

func TestEveryConsumerGetsItsProofsWhileOthersComeMoveAndGo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, edges := startEdges(t, 6, lingering(10*time.Millisecond))
			random, takers := rand.New(rand.NewPCG(seed, 9)), []*taker{}
			for range 40 {
				w.everyoneCommits(t)
				k := &taker{records: random.IntN(2) == 0, deflated: random.IntN(3) == 0, after: max(w.log.head()-random.Int64N(100), 0)}
				k.shard.Of = []uint32{1, 1, 2, 3, 4, 8}[random.IntN(6)]
				k.shard.Index = random.Uint32N(k.shard.Of)
				if i := random.IntN(8); i < len(takers) {
					takers[i].conn.Close()
					if random.IntN(2) == 0 {
						k = takers[i]
					}
					takers = slices.Delete(takers, i, i+1)
				}
				k.join(t, w, edges[[]int{0, 0, 3, 3, 4}[random.IntN(5)]])
				takers = append(takers, k)
				time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
				w.everyoneCommits(t)
				for _, k := range takers {
					k.expectAll(t, w)
				}
			}
		})
	}
}

func TestAnEdgeReadsOnlyTheProofsOfItsConsumersShards(t *testing.T) {
	t.Parallel()
	w, edges := startEdges(t, 2, lingering(10*time.Millisecond))
	takers := []*taker{{records: true, shard: model.Shard{Of: 1}}, {shard: model.Shard{Index: 1, Of: 8}}, {shard: model.Shard{Of: 1}}}
	var read []int64
	for i, k := range takers {
		k.after = w.log.head()
		k.join(t, w, edges[0])
		want := []model.Selection{model.Selection{}.Lean(), {Detail: model.WithoutProofs, Proved: model.Cover{k.shard}}, {}}[i]
		require.Eventually(t, func() bool { return edges[0].feed.Check(time.Now()).Selection.Equal(want) }, deadline, poll)
		before := w.log.payloadBytes.Load()
		w.everyoneCommits(t)
		for _, k := range takers[:i+1] {
			k.expectAll(t, w)
		}
		read = append(read, w.log.payloadBytes.Load()-before)
	}
	require.Less(t, read[0], read[1])
	require.Less(t, read[1], read[2]/2)
}

func TestAnEdgeWithoutProofsThatCannotReadTheStoresFollowsAnother(t *testing.T) {
	t.Parallel()
	w, edges := startEdges(t, 3)
	takers := []*taker{{records: true, shard: model.Shard{Of: 1}}, {shard: model.Shard{Index: 1, Of: 4}}}
	for _, k := range takers {
		k.join(t, w, edges[0])
	}
	require.Eventually(t, func() bool { return len(edges[0].feed.Check(time.Now()).Selection.Proved) > 0 }, deadline, poll)
	edges[0].stores.broken.Store(true)
	for range 3 {
		w.everyoneCommits(t)
		for _, k := range takers {
			k.expectAll(t, w)
		}
	}
}
