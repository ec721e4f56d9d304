package ingest

import (
	"sync"

	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/wait"
)

// enoughBytes keep a few verifiers busy, and are worth a turn of the loop however soon they come.
const enoughBytes = 512 << 10

// arrivals carries items from the readers to the loop. They pile up, since waking a thread for
// each event costs more than verifying it. The readers' budgets bound the pile.
type arrivals struct {
	// wake is signalled when there are enough, and by the first after a take that found none.
	wake chan struct{}

	mu           sync.Mutex
	items, taken []*triage.Item
	bytes        int
	resting      bool // the loop will come back by itself
}

func newArrivals() *arrivals { return &arrivals{wake: make(chan struct{}, 1)} }

func (a *arrivals) put(it *triage.Item) {
	a.mu.Lock()
	a.items, a.bytes = append(a.items, it), a.bytes+it.Cost
	due := !a.resting || a.bytes >= enoughBytes
	a.mu.Unlock()
	if due {
		wait.Signal(a.wake)
	}
}

// take returns items that are valid until the next call. If there are any, that call must come soon, woken or not.
func (a *arrivals) take() []*triage.Item {
	clear(a.taken)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.items, a.taken = a.taken[:0], a.items
	a.bytes, a.resting = 0, len(a.taken) > 0
	return a.taken
}
