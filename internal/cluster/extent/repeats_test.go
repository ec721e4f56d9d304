package extent

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

// farEnd is three stores behind one link, which carries each answer in its turn whether or not it is still wanted.
type farEnd struct {
	*Reader
	at            model.Location
	carried, hung atomic.Int64 // answers; a store that gives none
	// nearTakes, if set, gives the first store a link of its own, on which an answer takes so long.
	nearTakes time.Duration
}

func newFarEnd(perAnswer time.Duration) *farEnd {
	net, view, payload := rpc.NewLone(), &model.View{ClusterVersion: model.NewestVersion}, make([]byte, 256<<10)
	for id := range model.NodeID(3) {
		view.Nodes = append(view.Nodes, model.Node{ID: 1 + id, Addr: net.Addr(), Roles: model.Store})
	}
	f := &farEnd{Reader: NewReader(net, fixedView{view}), at: model.Location{Extent: 1, Length: HeaderSize + uint32(len(payload)), Checksum: Checksum(payload)}}
	var mu sync.Mutex
	free := map[bool]time.Time{}
	LiveRead.Handle(net, func(ctx context.Context, request *ReadRequest) (*ReadReply, error) {
		takes := time.Hour
		if int64(request.Store) != f.hung.Load() {
			f.carried.Add(1)
			mu.Lock()
			apart := request.Store == 1 && f.nearTakes > 0
			takes = max(time.Until(free[apart]), 0) + map[bool]time.Duration{false: perAnswer, true: f.nearTakes}[apart]
			free[apart] = time.Now().Add(takes)
			mu.Unlock()
		}
		wait.Sleep(ctx, takes)
		return &ReadReply{Count: 1, Payloads: [][]byte{payload}}, ctx.Err()
	})
	return f
}

// read has some readers at once, each of which makes so many reads.
func (f *farEnd) read(t *testing.T, readers, each int) {
	var reading sync.WaitGroup
	for range readers {
		reading.Go(func() {
			for range each {
				_, err := f.Read(t.Context(), []model.NodeID{1, 2, 3}, []model.Location{f.at}, rpc.Live)
				assert.NoError(t, err)
			}
		})
	}
	reading.Wait()
}

// The reads under way take 640 ms on the link, which is longer than any of them waits for its store.
func TestReadsThatWaitForTheirOwnLinkAreSeldomRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers, each = 128, 40
		f := newFarEnd(5 * time.Millisecond)
		f.read(t, readers, each)
		require.Less(t, f.carried.Load(), int64(readers*each*11/10))
	})
}

func TestAReadLeavesASilentStoreThoughNoRepeatsAreLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarEnd(time.Millisecond)
		f.repeats.owed = 100 * mostRepeated
		f.hung.Store(2)
		began := time.Now()
		f.read(t, 12, 3)
		require.GreaterOrEqual(t, time.Since(began), silentAfter)
		require.Less(t, time.Since(began), 2*silentAfter)
	})
}

// The store of the reader's own zone gives three fifths of the feed, and never falls silent.
func TestReadsLeaveANearStoreThatIsALittleTooSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const records, gap = 3000, 3 * time.Millisecond
		f, began := newFarEnd(time.Millisecond), time.Now()
		for i := range f.cluster.View().Nodes {
			f.cluster.View().Nodes[i].Zone = model.Zone("abc"[i : i+1])
		}
		f.nearTakes = 5 * time.Millisecond
		reads := make(chan chan struct{}, 128)
		go func() {
			defer close(reads)
			for i := range records {
				time.Sleep(time.Until(began.Add(time.Duration(i) * gap)))
				done := make(chan struct{})
				reads <- done
				go func() { f.read(t, 1, 1); close(done) }()
			}
		}()
		for done := range reads {
			<-done
		}
		require.Less(t, time.Since(began), records*gap+time.Second)
	})
}
