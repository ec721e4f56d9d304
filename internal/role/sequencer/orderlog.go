package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	maxOrderPage        = 4096
	defaultChunkRecords = 16384 // about 600 KB
	maxChunkInline      = 2 << 20
	cachedChunks        = 48
	storeTimeout        = 10 * time.Second
	// maxTick is the most by which a record's time can fall short of the truth.
	maxTick = 2 * tickInterval
)

// orderLog reads, trims and seals the order log. Its newest records are in the
// state. Older ones give way to segments or, while rewriting lags, go to the stores in chunks.
type orderLog struct {
	o       *leadership
	reader  *extent.Reader
	chunks  *lru.Cache[model.Location, []model.OrderRecord]
	oldest  atomic.Int64             // the log time of the oldest record
	expired atomic.Pointer[logPoint] // after the last event that is older than the retention
	sealAt  uint64                   // until Summary.Records reaches this, there are too few to seal
}

func newOrderLog(o *leadership) *orderLog {
	chunks, _ := lru.New[model.Location, []model.OrderRecord](cachedChunks) // fails only for a size below 1
	return &orderLog{o: o, reader: extent.NewReader(o.Net, o.Control), chunks: chunks}
}

func (o *leadership) readOrder(ctx context.Context, r *control.OrderRequest) (*control.OrderReply, error) {
	if r.Wait > 0 && o.state.Summary().Bounds.Head <= r.After {
		waiting, cancel := context.WithTimeout(ctx, r.Wait)
		_ = o.await(waiting, func(s *state.Summary) bool { return s.Bounds.Head > r.After }) // an empty reply says that it timed out
		cancel()
	}
	bounds, records, err := o.order.read(ctx, r.After, min(cmp.Or(max(r.Limit, 0), maxOrderPage), maxOrderPage))
	before := r.After // only a record shows a jump of Version1
	if len(records) > 0 {
		before = max(before, records[0].First-1)
	}
	if reply := o.readOrphan(before); reply != nil {
		return reply, nil
	}
	reply := &control.OrderReply{Bounds: bounds, Records: records, Stores: map[model.ExtentID][]model.NodeID{}}
	if err == nil && r.After >= bounds.Trimmed && r.After < bounds.Rewritten {
		var segments []model.Segment
		reply.Bounds, segments = o.state.Segments(r.After, 1)
		if r.After >= reply.Bounds.Trimmed {
			reply.Segment, reply.Stores = &segments[0], o.storesOf(segments)
		}
	}
	for i := range records {
		if id := records[i].Location.Extent; id != 0 && reply.Stores[id] == nil {
			reply.Stores[id] = o.state.StoresOf(id)
		}
	}
	return reply, err
}

func (l *orderLog) read(ctx context.Context, after model.Seq, limit int) (control.Bounds, []model.OrderRecord, error) {
	bounds, records, chunk, err := l.o.state.Order(after, limit)
	if chunk != nil {
		records, err = l.load(ctx, chunk.Location)
		records = state.RecordsAfter(records, after, limit)
	}
	if now := l.o.state.Summary().Bounds; err != nil && after < now.Rewritten { // the chunk has just been released
		return now, nil, nil
	}
	return bounds, records, err
}

func (l *orderLog) load(ctx context.Context, at model.Location) ([]model.OrderRecord, error) {
	records, ok := l.chunks.Get(at)
	if ok {
		return records, nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	payloads, err := l.reader.Read(ctx, l.o.state.StoresOf(at.Extent), []model.Location{at}, rpc.Live)
	if err == nil {
		err = codec.Unmarshal(payloads[0], &records)
	}
	if err != nil {
		return nil, fmt.Errorf("read sealed order records from extent %d: %w", at.Extent, err)
	}
	l.chunks.Add(at, records)
	return records, nil
}

// logPoint is the place just after an event.
type logPoint struct {
	seq    model.Seq
	micros int64 // just above the time of its last op
}

// trim drops the records that have been expired for the grace period.
func (l *orderLog) trim() error {
	summary, retention := l.o.state.Summary(), l.o.retention()
	cutoff, bounds := summary.Now-retention-maxTick, &summary.Bounds
	through, err := l.expiredThrough(logPoint{bounds.Trimmed, bounds.TrimmedMicros}, cutoff-trimGrace(retention), bounds.Untimed)
	if err == nil {
		expired := through
		if last := l.expired.Load(); last != nil && last.seq > through.seq {
			expired = *last
		}
		expired, err = l.expiredThrough(expired, cutoff, bounds.Untimed)
		l.expired.Store(&expired)
	}
	if through.seq > bounds.Trimmed {
		_, failed := l.o.commit(l.o.ctx, &state.Command{Tick: &state.Tick{Retention: retention, Trim: through.seq, TrimMicros: through.micros}})
		err = errors.Join(err, failed)
	}
	return err
}

func (l *orderLog) expiredThrough(through logPoint, cutoff time.Duration, untimed model.Untimed) (logPoint, error) {
	for limit := 1; ; limit = maxOrderPage { // mostly the first record settles it
		if _, segments := l.o.state.Segments(through.seq, 1); len(segments) > 0 { // each expires whole
			if segments[0].LastTime > cutoff {
				l.oldest.Store(int64(segments[0].FirstTime))
				return through, nil
			}
			through = logPoint{segments[0].Last, segments[0].EndMicros}
			continue
		}
		// A chunk that has expired is not read, so one that is lost cannot stop trimming for good.
		if _, _, chunk, _ := l.o.state.Order(through.seq, 1); chunk != nil && chunk.Time <= cutoff {
			through = logPoint{chunk.Last, cmp.Or(chunk.EndMicros, untimed.EndMicros(chunk.Last))}
			continue
		}
		_, records, err := l.read(l.o.ctx, through.seq, limit)
		if len(records) == 0 {
			return through, err
		}
		for _, r := range records {
			if r.Time > cutoff {
				l.oldest.Store(int64(r.Time))
				return through, nil
			}
			through = logPoint{r.Last(), r.EndMicros(untimed)}
		}
	}
}

// seal moves the oldest records to the stores, a chunk at a time, while that leaves as many behind.
func (l *orderLog) seal() error {
	size := cmp.Or(l.o.ChunkRecords, defaultChunkRecords)
	for {
		summary := l.o.state.Summary()
		if summary.Sealing { // a spare, or what a failed attempt left, would keep its stores from draining
			if _, err := l.o.commit(l.o.ctx, &state.Command{SealOrder: &state.Chunk{}}); err != nil {
				return err
			}
		}
		if summary.Bounds.Head-summary.SealedThrough < model.Seq(2*size) || summary.Records < l.sealAt {
			return nil
		}
		_, records, _, err := l.o.state.Order(summary.SealedThrough, 2*size)
		if err != nil {
			return err
		}
		if missing := 2*size - len(records); missing > 0 {
			l.sealAt = summary.Records + uint64(missing)
			return nil
		}
		if err := l.store(firstChunk(records[:size])); err != nil {
			return err
		}
	}
}

// firstChunk cuts records short if the events inside them would make a chunk large.
func firstChunk(records []model.OrderRecord) []model.OrderRecord {
	inline := 0
	for i := range records {
		inline += len(records[i].Inline)
		if inline > maxChunkInline {
			return records[:i+1]
		}
	}
	return records
}

func (l *orderLog) store(records []model.OrderRecord) error {
	var writing sync.WaitGroup
	defer writing.Wait()
	ctx, cancel := context.WithTimeout(l.o.ctx, storeTimeout)
	defer cancel()
	writer := extent.NewWriter(l.o.Net, l.o.Control, func(ctx context.Context, avoid []model.NodeID) (model.Extent, error) {
		issued, err := l.o.openExtent(ctx, &control.ExtentRequest{Node: l.o.Self.ID, Avoid: avoid})
		if err != nil {
			return model.Extent{}, err
		}
		return *issued, nil
	}, storeTimeout, l.o.Log)
	writing.Go(func() { _ = writer.Run(ctx) }) // Wait reports its failure
	at, err := writer.Append(codec.Marshal(records)).Wait(ctx)
	if err != nil {
		return fmt.Errorf("seal order records: %w", err)
	}
	last := &records[len(records)-1]
	_, err = l.o.commit(l.o.ctx, &state.Command{SealOrder: &state.Chunk{Last: last.Last(), Time: last.Time, EndMicros: last.EndMicros(l.o.state.Summary().Bounds.Untimed), Location: at}})
	return err
}
