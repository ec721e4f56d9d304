package origin

import (
	"sort"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
)

// A consumer passes over the events of up to one markStep. The marks take 4 MB and span 7 hours or more.
const markStep, maxMarks = 100 * time.Millisecond, 1 << 18

// times finds the time cursors of the live feed's last unbroken stretch. It is safe for concurrent use.
type times struct {
	mu    sync.RWMutex
	marks []mark
	last  model.Seq
}

// mark says that every op up to a seq is older than a time.
type mark struct {
	after  model.Seq
	micros int64
}

func (t *times) note(b *block.Block) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if b.After > t.last {
		t.marks = nil
	}
	if n := len(t.marks); len(b.Events) > 0 && (n == 0 || b.Events[0].Micros-t.marks[n-1].micros >= markStep.Microseconds()) {
		t.marks = append(t.marks[n/maxMarks:], mark{b.After, b.Events[0].Micros})
	}
	t.last = max(t.last, b.Last)
}

// before returns a seq up to which every op is older than a time, and which is close to that.
func (t *times) before(micros int64) (after model.Seq, known bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	i := sort.Search(len(t.marks), func(i int) bool { return t.marks[i].micros > micros })
	if i == 0 {
		return 0, false
	}
	return t.marks[i-1].after, true
}
