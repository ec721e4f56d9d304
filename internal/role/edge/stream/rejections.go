package stream

import (
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/role/edge/admit"
)

const (
	maxRejections = 4096
	// A rejection is remembered for rejectionMemory after its last repeat.
	rejectionMemory = time.Minute
	// maxRepeatDelays keeps the longest wait below the time after which clients give a connection up.
	maxRepeatDelays = 5
)

// rejections remembers whose cursors were refused lately. It is safe for concurrent use.
type rejections struct {
	warnings rate.Sometimes

	mu     sync.Mutex
	recent *simplelru.LRU[rejected, rejection]
}

// rejected has the cursor, so that consumers behind one address do not wait for each other's mistakes.
type rejected struct {
	from   netip.Prefix
	cursor admit.Cursor
}

type rejection struct {
	consumer Description // at its first attempt
	name     string
	repeats  int
	last     time.Time
}

func newRejections() *rejections {
	recent, _ := simplelru.NewLRU[rejected, rejection](maxRejections, nil) // fails only for a size below 1
	return &rejections{recent: recent, warnings: rate.Sometimes{Interval: 10 * time.Second}}
}

// record returns how often the same request was refused before.
func (r *rejections) record(consumer Description, asked admit.Cursor, name string, now time.Time) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := rejected{access.AddressGroup(consumer.Address), asked}
	entry, _ := r.recent.Get(key)
	entry.repeats++
	if now.Sub(entry.last) > rejectionMemory {
		consumer.Cursor = asked.Value
		entry = rejection{consumer: consumer}
	}
	entry.name, entry.last = name, now
	r.recent.Add(key, entry)
	return entry.repeats
}

// list describes the clients that have come back with the same cursor.
func (r *rejections) list(now time.Time) (consumers []Description) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, entry := range r.recent.Values() {
		if entry.repeats > 0 && now.Sub(entry.last) <= rejectionMemory {
			entry.consumer.Problem = fmt.Sprintf("refused %d times with %s", entry.repeats+1, entry.name)
			entry.consumer.Refused = true
			consumers = append(consumers, entry.consumer)
		}
	}
	return consumers
}
