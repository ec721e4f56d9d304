package extent

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// RecentRead is answered from memory, for records of any extents.
var RecentRead = rpc.Method[RecentRequest, RecentReply]{Name: "store.RecentRead", Lane: rpc.Live}

// maxRecent is the most records in a call.
const maxRecent = 1024

// RecentRequest names records.
type RecentRequest struct {
	Store   model.NodeID
	Records []model.Location
}

// RecentReply has a payload for each record, which is empty if the store does not have that in memory.
type RecentReply struct {
	Count    int
	Payloads [][]byte `cbor:"-"`
}

// Attachments implements rpc.Attached.
func (r *RecentReply) Attachments() []*[]byte {
	if r.Payloads == nil {
		r.Payloads = make([][]byte, min(max(r.Count, 0), maxRecent))
	}
	fields := make([]*[]byte, len(r.Payloads))
	for i := range r.Payloads {
		fields[i] = &r.Payloads[i]
	}
	return fields
}

// ReadRecent fetches records that have just been written, with one call to each of a few stores, since a call costs more
// than a record's bytes. It returns the sound payloads that came promptly. Read gets the others, or tells why it cannot.
func (r *Reader) ReadRecent(ctx context.Context, stores map[model.ExtentID][]model.NodeID, records []model.Location) map[model.Location]model.Payload {
	view := r.cluster.View()
	if !view.Reached(model.Version6) {
		return nil
	}
	errands := divide(records[:min(len(records), maxRecent)], stores, r.ranking.near(view, time.Now()), r.net.Addr())
	payloads := make([]map[model.Location]model.Payload, max(len(errands), 1))
	var calls sync.WaitGroup
	for i, e := range slices.Backward(errands) {
		if run := func() { payloads[i] = r.runErrand(ctx, e) }; i > 0 {
			calls.Go(run)
		} else {
			run()
		}
	}
	calls.Wait()
	for _, more := range payloads[1:] {
		maps.Copy(payloads[0], more)
	}
	return payloads[0]
}

// errand is what one store is asked for.
type errand struct {
	store   *model.Node
	records []model.Location
}

// divide gives the reader's own store all that it holds, and then again and again the store that holds most of the rest.
func divide(records []model.Location, holders map[model.ExtentID][]model.NodeID, among []*model.Node, self string) (errands []errand) {
	for left := slices.Clone(records); ; {
		var best errand
		for _, store := range among {
			e := errand{store: store}
			for _, at := range left {
				if slices.Contains(holders[at.Extent], store.ID) {
					e.records = append(e.records, at)
				}
			}
			own := store.Addr == self && len(e.records) > 0
			if own || len(e.records) > len(best.records) {
				best = e
			}
			if own {
				break
			}
		}
		if best.store == nil {
			return errands
		}
		errands = append(errands, best)
		left = slices.DeleteFunc(left, func(at model.Location) bool { return slices.Contains(holders[at.Extent], best.store.ID) })
	}
}

func (r *Reader) runErrand(ctx context.Context, e errand) map[model.Location]model.Payload {
	var size uint32
	for _, at := range e.records {
		size += at.Length
	}
	patience := r.ranking.patience(rpc.Live, size)
	if e.store.Zone != "" {
		patience = max(patience, minCrossingPatience)
	}
	prompt, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	start := time.Now()
	reply, err := RecentRead.Call(prompt, r.net, e.store.Addr, &RecentRequest{e.store.ID, e.records})
	sound := make(map[model.Location]model.Payload, len(e.records))
	for i := 0; err == nil && i < min(len(e.records), len(reply.Payloads)); i++ {
		if at, payload := e.records[i], reply.Payloads[i]; isAt(payload, at) {
			sound[at] = slices.Clip(payload)
		}
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		r.ranking.judge(answer{route: route{store: *e.store}, err: err, took: time.Since(start)}, rpc.Live, time.Now())
	}
	return sound
}
