package entries

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/entry"
)

func TestAHostWithManyLargePiecesLeavesAnotherItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const span = 100 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), span)
		defer cancel()
		p := pacer{node: newTurn()}
		var senders sync.WaitGroup
		send := func(jobs int, cost time.Duration) *atomic.Int64 {
			host, used := newTurn(), new(atomic.Int64)
			for range jobs {
				senders.Go(func() {
					for pass, err := p.take(ctx, host); err == nil; pass, err = p.take(ctx, host) {
						pass(cost)
						used.Add(int64(cost))
						time.Sleep(10 * time.Millisecond) // its round trip
					}
				})
			}
			return used
		}
		greedy, modest := send(hostJobs, time.Second), send(1, 50*time.Millisecond)
		senders.Wait()
		assert.Greater(t, time.Duration(modest.Load()), span/5)
		assert.Greater(t, time.Duration(greedy.Load()), span/5)
		assert.LessOrEqual(t, time.Duration(greedy.Load()+modest.Load()), span+time.Second)
		assert.Zero(t, p.hosts.Load())
	})
}

func TestACopyThatOutgrowsTheMemoryIsDroppedAndASmallOneIsNot(t *testing.T) {
	all := &copies{limit: 4 * ownBytes, byDID: map[string][]*watched{}}
	write := func(w *watched, bytes int) error {
		change := event.Change{Row: event.Row{Path: "a.b.c/d", Record: make([]byte, bytes)}}
		return w.use(func(c *entry.Copy) { c.Pass(entry.Commit{Changes: []event.Change{change}}) })
	}
	large := all.watch(hosted{1, "large"})
	require.NoError(t, write(large, 3*ownBytes))
	var small []*watched
	for i := range 4 {
		small = append(small, all.watch(hosted{2, fmt.Sprint(i)}))
		require.NoError(t, write(small[i], ownBytes/2))
	}
	require.NoError(t, write(large, 1))
	assert.ErrorIs(t, write(large, 1), errOutgrown)
	for _, w := range small {
		assert.NoError(t, write(w, 1))
		w.close()
	}
	large.close()
	assert.Zero(t, all.used.Load())
	assert.Empty(t, all.byDID)
}
