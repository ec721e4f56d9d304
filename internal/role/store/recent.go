package store

import (
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/memory"
)

// Edges ask for a record some milliseconds after it is written.
const recentAge = time.Second

// recent holds the payloads written last, so that the live feed needs no file and
// no copy. It is safe for concurrent use.
type recent struct {
	mu          sync.Mutex
	records     map[recordKey]*arrival
	arrivals    []*arrival // oldest first
	size, limit int
}

type recordKey struct {
	extent model.ExtentID
	offset uint32
}

// arrival is a record that has been appended.
type arrival struct {
	extent.Whole
	at   model.Location
	time time.Time
	size int // 0 once it is forgotten; the mutex guards it
}

func (a *arrival) key() recordKey { return recordKey{a.at.Extent, a.at.Offset} }

func newRecent() *recent {
	return &recent{records: map[recordKey]*arrival{}, limit: int(min(memory.Shares().Store/2, 64*memory.MiB))}
}

// add keeps a payload that has passed its checksum, and forgets the oldest ones.
func (r *recent) add(at model.Location, payload []byte, now time.Time) *arrival {
	a := &arrival{Whole: extent.Whole{Payload: payload}, at: at, time: now, size: cap(payload)}
	a.Grown = func(bytes int) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if a.size > 0 {
			a.size, r.size = a.size+bytes, r.size+bytes
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.records[a.key()], r.arrivals, r.size = a, append(r.arrivals, a), r.size+a.size
	for len(r.arrivals) > 0 && (r.size > r.limit || now.Sub(r.arrivals[0].time) > recentAge) {
		oldest := r.arrivals[0]
		delete(r.records, oldest.key())
		r.size, oldest.size = r.size-oldest.size, 0
		r.arrivals[0], r.arrivals = nil, r.arrivals[1:]
	}
	return a
}

// find returns as many of the requested records as it has in a row.
func (r *recent) find(request *extent.ReadRequest) (wholes []*extent.Whole, length uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for length < min(request.Limit, extent.ReadSize) {
		a := r.records[recordKey{request.Extent, request.Offset + length}]
		if a == nil {
			break
		}
		wholes, length = append(wholes, &a.Whole), length+a.at.Length
	}
	return wholes, length
}
