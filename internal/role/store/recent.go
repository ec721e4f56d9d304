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
	payloads    map[recordKey][]byte
	arrivals    []arrival // oldest first
	size, limit int
}

type recordKey struct {
	extent model.ExtentID
	offset uint32
}

type arrival struct {
	key  recordKey
	size int
	at   time.Time
}

func newRecent() *recent {
	return &recent{payloads: map[recordKey][]byte{}, limit: int(min(memory.Shares().Store/2, 64*memory.MiB))}
}

// add keeps a payload that has passed its checksum, and forgets the oldest ones.
func (r *recent) add(at model.Location, payload []byte, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := recordKey{at.Extent, at.Offset}
	r.payloads[key] = payload
	r.arrivals = append(r.arrivals, arrival{key, cap(payload), now})
	r.size += cap(payload)
	for len(r.arrivals) > 0 && (r.size > r.limit || now.Sub(r.arrivals[0].at) > recentAge) {
		delete(r.payloads, r.arrivals[0].key)
		r.size -= r.arrivals[0].size
		r.arrivals = r.arrivals[1:]
	}
}

// find returns the payloads of as many of the requested records as it has in a row.
func (r *recent) find(request *extent.ReadRequest) (payloads [][]byte, length uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for length < min(request.Limit, extent.ReadSize) {
		payload, ok := r.payloads[recordKey{request.Extent, request.Offset + length}]
		if !ok {
			break
		}
		payloads = append(payloads, payload)
		length += extent.HeaderSize + uint32(len(payload))
	}
	return payloads, length
}
