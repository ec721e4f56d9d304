package extent

import (
	"context"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

// TailCall sends each record that is appended to an extent from now on. From Version9 it heeds the selection, and At then
// tells what a payload was cut from. It ends once none comes for a while, or the caller falls behind.
var TailCall = rpc.Stream[ReadRequest, AppendRequest]{Name: "store.Tail", Lane: rpc.Live}

// tailRest follows the end of a tail, before its extent gets another. So one that is of no use wastes few bytes.
const tailRest = 2 * time.Second

// tails bring the records of the extents that are being written while those are still being ordered, so that a live read
// needs no round trip. They only ever save time: a record counts if it has the checksum that the order gives.
type tails struct {
	limit int // on the bytes that nobody has asked for

	mu       sync.Mutex // taken before the ranking's
	byExtent map[model.ExtentID]*tail
	unasked  int
}

// tail follows one extent on one store. The mutex of the tails guards it.
type tail struct {
	store     model.Node
	selection model.Selection
	end       context.CancelFunc
	records   []*AppendRequest // without gaps
	asked     int              // so many of those have been asked for, or passed over
	grown     chan struct{}    // nil once it has ended
}

// ReadRecent returns those of some live records that have been sent ahead, and has the later ones of their extents sent so.
// Read gets the others, or tells why it cannot.
func (r *Reader) ReadRecent(ctx context.Context, stores map[model.ExtentID][]model.NodeID, records []model.Location, selection model.Selection) map[model.Location]model.Payload {
	view, began := r.cluster.View(), time.Now()
	payloads := make(map[model.Location]model.Payload, len(records))
	for _, at := range records {
		if t := r.tailOf(at.Extent, view, stores[at.Extent], selection); t != nil {
			if record := r.await(ctx, t, at, began); record != nil && t.confirms(record, at) {
				payloads[at] = slices.Clip(record.Payload)
				r.repeats.answered(t.store.ID, int(at.Length), began)
			}
		}
	}
	return payloads
}

func (t *tail) confirms(record *AppendRequest, at model.Location) bool {
	if t.selection.IsAll() {
		return isAt(record.Payload, at)
	}
	return record.At == at
}

// tailOf returns one that brings a selection, and begins it if need be. It returns nil if no store is near and well.
func (r *Reader) tailOf(id model.ExtentID, view *model.View, stores []model.NodeID, selection model.Selection) *tail {
	r.tails.mu.Lock()
	defer r.tails.mu.Unlock()
	if t := r.tails.byExtent[id]; t != nil {
		if t.store.Addr != r.net.Addr() && !t.selection.Equal(r.askedOf(t.store, selection)) {
			t.end()
		}
		if !t.selection.Includes(selection) {
			return nil
		}
		return t
	}
	store, found := r.ranking.nearest(view, stores, time.Now())
	if selection = r.askedOf(store, selection); store.Addr == r.net.Addr() {
		selection = model.Selection{}
	}
	if !found || !r.repeats.hasSpare() || !selection.IsAll() && !view.Reached(model.Version9) {
		return nil
	}
	ctx, end := context.WithCancel(context.Background())
	t := &tail{store: store, selection: selection, end: end, grown: make(chan struct{})}
	r.tails.byExtent[id] = t
	go func() {
		defer r.tails.retire(id, t, r.repeats.wasted)
		pipe, err := TailCall.Open(ctx, r.net, store.Addr)
		if err != nil || pipe.Send(&ReadRequest{Store: store.ID, Extent: id, Selection: selection}) != nil {
			return
		}
		for {
			if record, err := pipe.Recv(); err != nil || !r.tails.add(t, record) {
				return
			}
		}
	}()
	return t
}

// await waits for a record that is on its way, for as long as a read would before it turned to another store.
func (r *Reader) await(ctx context.Context, t *tail, at model.Location, began time.Time) *AppendRequest {
	record, grown := r.tails.take(t, at)
	if grown == nil {
		return record
	}
	patience := r.ranking.patience(rpc.Live, at.Length)
	if t.store.Zone != "" {
		patience = max(patience, minCrossingPatience)
	}
	prompt, cancel := context.WithDeadline(ctx, began.Add(patience))
	defer cancel()
	for ; grown != nil; record, grown = r.tails.take(t, at) {
		if _, err := wait.Receive(prompt, grown); err != nil {
			t.end()
			return nil
		}
	}
	return record
}

// add reports whether there is room for more.
func (all *tails) add(t *tail, record *AppendRequest) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	t.records, all.unasked = append(t.records, record), all.unasked+len(record.Payload)
	close(t.grown)
	t.grown = make(chan struct{})
	return all.unasked < all.limit
}

// take returns a record, or a channel that is closed when it may have come, or neither.
func (all *tails) take(t *tail, at model.Location) (record *AppendRequest, grown <-chan struct{}) {
	// Blocks are read side by side, and two can share a record. So a few stay after they have been asked for.
	const keptRecords, keptBytes = 8, 1 << 20
	all.mu.Lock()
	defer all.mu.Unlock()
	i := slices.IndexFunc(t.records, func(r *AppendRequest) bool { return r.At.Offset >= at.Offset })
	switch {
	case i < 0 && len(t.records) > 0:
		return nil, t.grown
	case i < 0 || t.records[i].At.Offset != at.Offset:
		return nil, nil
	}
	record = t.records[i]
	all.pass(t, i+1)
	old := max(i-keptRecords, slices.IndexFunc(t.records, func(r *AppendRequest) bool { return at.Offset-r.At.Offset <= keptBytes }))
	t.records, t.asked = slices.Delete(t.records, 0, old), t.asked-old
	return record, nil
}

func (all *tails) pass(t *tail, count int) {
	for ; t.asked < count; t.asked++ {
		all.unasked -= len(t.records[t.asked].Payload)
	}
}

// retire leaves the records to be taken during the rest, and then tells wasted the bytes of those that were not.
func (all *tails) retire(id model.ExtentID, t *tail, wasted func(bytes int)) {
	t.end()
	all.mu.Lock()
	defer all.mu.Unlock()
	close(t.grown)
	t.grown = nil
	time.AfterFunc(tailRest, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		before := all.unasked
		all.pass(t, len(t.records))
		wasted(before - all.unasked)
		delete(all.byExtent, id)
	})
}
