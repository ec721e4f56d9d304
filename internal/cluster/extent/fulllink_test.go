package extent

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

// Six copies share 500 KB/s, over which a whole step of each would take 50 s.
func TestCopiesOverAFullLinkEndAndAreFetchedAboutOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const copies, size, perByte = 6, 32 << 20, 2 * time.Microsecond
		net, view, file := rpc.NewLone(), &model.View{ClusterVersion: model.NewestVersion}, make([]byte, size)
		for id := range model.NodeID(2) {
			view.Nodes = append(view.Nodes, model.Node{ID: 1 + id, Addr: net.Addr(), Roles: model.Store})
		}
		var mu sync.Mutex
		var carried int
		var free time.Time
		BulkRead.Handle(net, func(ctx context.Context, request *ReadRequest) (*ReadReply, error) {
			records := Pages(nil, 1, file, request.Offset, request.Limit)
			mu.Lock()
			takes := max(time.Until(free), 0) + time.Duration(len(records))*perByte
			carried, free = carried+len(records), time.Now().Add(takes)
			mu.Unlock()
			wait.Sleep(ctx, takes)
			return &ReadReply{Records: records}, ctx.Err()
		})
		reader := NewUpkeepReader(net, fixedView{view})
		var copying sync.WaitGroup
		for range copies {
			copying.Go(func() {
				for offset, failures := uint32(0), 0; offset < model.PagedLength(size) && assert.Less(t, failures, 5); {
					records, err := reader.Records(t.Context(), []model.NodeID{1, 2}, 1, offset, ReadSize)
					if offset += uint32(len(records)); err != nil {
						failures++
					}
				}
			})
		}
		copying.Wait()
		require.Less(t, carried, copies*size*12/10)
	})
}

func TestAStoreIsNotSilentWhileThePartsOfLongAnswersCome(t *testing.T) {
	r, asked := &repeats{owed: mostRepeated}, time.Now()
	now := asked
	for parts := range uint64(50) {
		now = now.Add(silentAfter)
		r.hears(1, parts+1, now)
		require.False(t, r.allows(1, 1000, asked, silentAfter, now))
	}
	now = now.Add(silentAfter)
	r.hears(1, 50, now)
	require.True(t, r.allows(1, 1000, asked, silentAfter, now))
}

func TestPausesOfAFullLinkSoonCountAsNoSilence(t *testing.T) {
	r, now := &repeats{owed: mostRepeated}, time.Now()
	pause := func(length time.Duration) (repeated bool) {
		asked := now
		now = now.Add(length)
		repeated = r.allows(1, 1000, asked, silentAfter, now)
		r.answered(1, 0, now)
		return repeated
	}
	r.answered(1, 0, now)
	repeated := 0
	for range 100 {
		if pause(600 * time.Millisecond) {
			repeated++
		}
	}
	require.LessOrEqual(t, repeated, 12)
	require.True(t, pause(time.Second), "a store that is lost")
	now = now.Add(2 * waryFor)
	require.True(t, pause(silentAfter), "once the link has room")
}

func TestUpkeepLeavesAStoreWithNothingToSpareEvenForAnotherZone(t *testing.T) {
	net := rpc.NewLone()
	view := &model.View{Nodes: []model.Node{{ID: 1, Addr: net.Addr(), Zone: "a"}, {ID: 2, Zone: "a"}, {ID: 3, Zone: "b"}}, Shares: model.Shares{1: .5, 2: .5}}
	first := func(r *Reader, stores ...model.NodeID) model.NodeID {
		return r.ranking.order(view, stores, time.Now())[0].store.ID
	}
	require.EqualValues(t, 3, first(NewUpkeepReader(net, fixedView{view}), 2, 3))
	require.EqualValues(t, 1, first(NewUpkeepReader(net, fixedView{view}), 1, 3))
	require.EqualValues(t, 2, first(NewReader(net, fixedView{view}), 2, 3))
}
