package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/kept"
	"driftwood.example/driftwood/internal/role/edge/render"
)

const (
	head     = 1_000_000
	readTime = 30 * time.Millisecond
)

// slowLog has one event to a piece, and takes readTime over each.
type slowLog struct {
	assemble.Stores
	begun, running atomic.Int64
}

func (l *slowLog) ReadShards(ctx context.Context, _ []model.NodeID, _ []model.Location, _ model.Selection, _ rpc.Lane) ([][]byte, error) {
	l.begun.Add(1)
	l.running.Add(1)
	defer l.running.Add(-1)
	select {
	case <-time.After(readTime):
		return [][]byte{model.Payload(nil).Append(event.NewAccount("did:web:a.test", true, ""), time.Unix(1, 0))}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (*slowLog) ReadRecent(context.Context, map[model.ExtentID][]model.NodeID, []model.Location, model.Selection) map[model.Location]model.Payload {
	return nil
}

func newCache(t *testing.T) (*Cache, *slowLog) {
	log := new(slowLog)
	return cacheOf(t, log, slowOrder), log
}

func slowOrder(after model.Seq) *control.OrderReply {
	reply := &control.OrderReply{Bounds: control.Bounds{Head: head}}
	for seq := after + 1; seq <= min(head, after+128); seq++ {
		reply.Records = append(reply.Records, model.OrderRecord{First: seq, Count: 1, Location: model.Location{Extent: model.ExtentID(seq), Length: pieceBytes}})
	}
	return reply
}

func cacheOf(t *testing.T, log assemble.Stores, order func(after model.Seq) *control.OrderReply) *Cache {
	return cacheWith(t, log, nil, 256<<20, order)
}

func cacheWith(t *testing.T, log assemble.Stores, bucket *archive.Archive, bytes int64, order func(after model.Seq) *control.OrderReply) *Cache {
	net := rpc.NewLone()
	control.Beat.Handle(net, func(context.Context, *control.Heartbeat) (*control.HeartbeatReply, error) {
		return &control.HeartbeatReply{Term: 1, Leading: true}, nil
	})
	control.ReadOrder.Handle(net, func(_ context.Context, r *control.OrderRequest) (*control.OrderReply, error) {
		return order(r.After), nil
	})
	leader := control.NewClient(net, []string{net.Addr()}, func() control.Heartbeat { return control.Heartbeat{} })
	go leader.Run(t.Context())
	c := New(Config{Assembler: assemble.New(leader, log, bucket), Bytes: bytes, Files: kept.New(kept.Config{}), Rendered: func(render.Form, int) {}})
	t.Cleanup(c.Close)
	return c
}

func reader(ctx context.Context, c *Cache) *Reader {
	return c.Reader(ctx, Needs{Demand: func() model.Selection { return model.Selection{} }})
}

// read takes so many pieces, and returns how long that took.
func read(t *testing.T, r *Reader, after model.Seq, pieces int) time.Duration {
	start := time.Now()
	for range pieces {
		b, err := r.Get(render.Want{After: after, Wait: true}, head)
		require.NoError(t, err)
		require.Equal(t, after+1, b.Last)
		after = b.Last
	}
	return time.Since(start)
}

func TestReadingAheadHidesASlowSourceAndEndsWithItsReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, log := newCache(t)
		ctx, hangUp := context.WithCancel(t.Context())
		r := reader(ctx, c)
		require.Equal(t, readTime, read(t, r, 0, 1))
		require.EqualValues(t, 1, log.begun.Load(), "nothing may delay the first event")
		require.Less(t, read(t, r, 1, 2000), 2*time.Second, "1 GB a second")
		after := model.Seq(2002)
		for read(t, r, after-1, 1) > 0 { // while it waited, all that was under way may have ended
			after++
		}
		synctest.Wait()
		require.Positive(t, log.running.Load())
		hangUp()
		synctest.Wait()
		require.Zero(t, log.running.Load())
		require.Less(t, read(t, reader(t.Context(), c), after, 100), 20*readTime, "the next reader builds what was given up")
	})
}

func TestACrowdCostsTheLeaderAndTheStoresWhatOneReaderDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, pieces = 300, 100
		var asked atomic.Int64
		log := new(slowLog)
		c := cacheOf(t, log, func(after model.Seq) *control.OrderReply {
			asked.Add(1)
			time.Sleep(time.Millisecond)
			return slowOrder(after)
		})
		var readers sync.WaitGroup
		start := time.Now()
		for range crowd {
			readers.Go(func() { read(t, reader(t.Context(), c), 0, pieces) })
		}
		readers.Wait()
		require.Less(t, time.Since(start), pieces*readTime/2, "somebody reads ahead")
		require.Less(t, asked.Load(), int64(2*pieces))
		require.LessOrEqual(t, log.begun.Load(), int64(pieces+maxReadAhead/pieceBytes))
		time.Sleep(time.Second)
	})
}

func TestClientsThatHangUpDoNotStarveALaggard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := newCache(t)
		alone := read(t, reader(t.Context(), c), 0, 1000)

		c, log := newCache(t)
		var connections atomic.Int64
		strangers, stop := context.WithCancel(t.Context())
		defer stop()
		for range 64 {
			go func() {
				for strangers.Err() == nil {
					ctx, cancel := context.WithTimeout(strangers, readTime*2/3)
					_, _ = reader(ctx, c).Get(render.Want{After: 5000 + connections.Add(1)*7919%(head-10000), Wait: true}, head)
					cancel()
				}
			}()
		}
		require.Less(t, read(t, reader(t.Context(), c), 0, 1000), 3*alone)
		require.LessOrEqual(t, log.begun.Load(), 1000+maxReadAhead/pieceBytes+connections.Load(), "a connection costs one piece")
	})
}

func TestSeekWaitsForASegmentThatCannotBeReadYet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		found := time.Now().Add(time.Second)
		c := cacheOf(t, oneFile{}, func(after model.Seq) *control.OrderReply {
			if time.Now().Before(found) { // this edge has no archive
				return &control.OrderReply{Segment: &model.Segment{Last: 2, Archived: true, Contents: model.Contents{FirstMicros: 101, LastMicros: 103}, EndMicros: 104}}
			}
			return &control.OrderReply{Records: []model.OrderRecord{{First: after + 1, Count: 1, Micros: 101 + after}}}
		})
		after, _, err := c.Seek(t.Context(), control.Bounds{Head: 2}, 102)
		require.NoError(t, err)
		require.EqualValues(t, 1, after)
	})
}

func TestAFastReplayLeavesASlowOneItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cacheWith(t, new(slowLog), nil, 32<<10, slowOrder)
		slow := reader(t.Context(), c)
		read(t, slow, 0, 1)
		read(t, reader(t.Context(), c), 100, 1000)
		require.Zero(t, read(t, slow, 0, 1))
		memory, _ := c.Tend(time.Now(), 0)
		require.LessOrEqual(t, memory, int64(32<<10))
		memory, _ = c.Tend(time.Now().Add(time.Minute), 0)
		require.Zero(t, memory)
	})
}

// hungBucket gives a segment's index, and then answers nothing.
type hungBucket struct {
	archive.Bucket
	file []byte
}

func (b hungBucket) Get(ctx context.Context, _ string, offset, length int64) ([]byte, error) {
	if offset == 0 {
		return b.file[:length], nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAHungBucketHoldsUpOnlyItsOwnReaders(t *testing.T) {
	row, file := oneSegment(t)
	row.Archived = true
	synctest.Test(t, func(t *testing.T) {
		bucket := &archive.Archive{Bucket: hungBucket{file: file}, Cluster: func() uint64 { return 1 }}
		c := cacheWith(t, new(slowLog), bucket, 12<<20, func(after model.Seq) *control.OrderReply {
			if after < events {
				return &control.OrderReply{Segment: &row}
			}
			return slowOrder(after)
		})
		for after := range model.Seq(events) {
			go func() { _, _ = reader(t.Context(), c).Get(render.Want{After: after, Wait: true}, head) }()
		}
		time.Sleep(time.Second)
		require.LessOrEqual(t, read(t, reader(t.Context(), c), 1000, 10), 10*readTime)
	})
}

func TestAnEntrysPiecesTakeTheirRoomFromTheOldestSecondOfLiveEvents(t *testing.T) {
	// Each 20 ms bring so many bytes of frames and of pieces, and the pieces' records.
	held := func(frames, pieces int) (memory int64) {
		c, _ := newCache(t)
		now := time.Now()
		for seq := range model.Seq(400) {
			c.Append(&block.Block{After: seq, Last: seq + 1, Seen: now, Data: make([]byte, frames+pieces), AsideBytes: int64(pieces)})
			records := c.claim(newEntry(render.Form{Records: true}, seq, seq+1, model.Selection{}), seq, 0)
			c.finish(records, &block.Block{After: seq, Last: seq + 1, Seen: now, Data: make([]byte, pieces)}, nil, false)
			now = now.Add(20 * time.Millisecond)
			memory, _ = c.Tend(now, 0)
		}
		return memory
	}
	require.InEpsilon(t, 200*80_000, held(80_000, 0), 0.03)
	require.InEpsilon(t, 200*80_000, held(80_000, 12_000), 0.03)
	require.InEpsilon(t, 150*80_000, held(0, 40_000), 0.03, "three seconds are always held")
}
