package launch

import (
	"sync/atomic"
	"time"
)

// slowSync is what a sync takes on a disk that is held to 60 operations a second, where it needs about six.
const slowSync = 100 * time.Millisecond

// disk can hold a node's syncs back.
type disk struct {
	slow  atomic.Bool
	syncs queue
}

// delay is how long a sync that begins now must wait.
func (d *disk) delay() time.Duration {
	if !d.slow.Load() {
		return 0
	}
	return time.Until(d.syncs.join(time.Now(), slowSync))
}
