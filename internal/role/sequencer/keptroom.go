package sequencer

import (
	"sync/atomic"
	"time"
)

// refusalStands outlasts the keeper's pause between two tries.
const refusalStands = 5 * time.Second

// keptRoom remembers that a kept file waits for room on the stores. It is safe for concurrent use.
type keptRoom struct{ refused atomic.Pointer[time.Time] }

func (k *keptRoom) refuse() { k.refused.Store(new(time.Now())) }

func (k *keptRoom) warning() string {
	if at := k.refused.Load(); at == nil || time.Since(*at) > refusalStands {
		return ""
	}
	return "no more records are kept, and backfills get 503, because the last quarter of the stores is left to the feed: add room, or keep less"
}
