// Package files divides the process's open files, so that no number of strangers
// can take those that the node needs for its disk and its peers.
package files

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/system/memory"
)

// SocketBytes is the memory of a connection: its stack, its TLS state and a small frame.
const SocketBytes = 24 << 10

// LeastBucket and MostBucket bound Budget.Bucket.
const LeastBucket, MostBucket = 256, 1024

// Budget is the most files that each part of the process may have open.
type Budget struct {
	// Database is the sequencer's part of the reserve, and Handshakes that of connections to the
	// cluster port that have yet to prove the secret. The rest is for extents, logs and peers.
	Database, Handshakes int
	// Requests are connections to the public port that are not consumers.
	Requests int
	// Calls are requests to the directory, and as many again to hosts.
	Calls int
	// Bucket are the reads of one at once. LeastBucket of them are in the reserve, and the rest are files that nothing else can use.
	Bucket int
	// Streams are shared by hosts and consumers. Each leaves the other a part.
	Streams, Hosts, Consumers int
}

// Divide shares out a limit on open files, within a budget of memory for sockets.
func Divide(limit int, socketMemory int64) Budget {
	reserve := min(max(limit/4, 64), 1024+limit/32)
	brief := min(max((limit-reserve)/8, 4), 256+limit/64, 1024)
	streams := max(min(limit-reserve-3*brief, int(socketMemory/SocketBytes)-brief), 8)
	return Budget{
		Database: reserve / 2, Handshakes: min(reserve/8, 256), Requests: brief, Calls: brief,
		Bucket:  min(LeastBucket+max(limit-reserve-3*brief-streams, 0), MostBucket),
		Streams: streams, Hosts: streams - min(streams/8, 512), Consumers: streams - streams/4,
	}
}

// WithoutHosts is the budget of a node that reads none. Only a sequencer still calls them, with a quarter of the calls.
func (b Budget) WithoutHosts() Budget {
	b.Hosts, b.Consumers, b.Bucket = 0, b.Streams, min(b.Bucket+b.Calls*3/4, MostBucket)
	return b
}

// Shares returns the process's budget. The runtime has raised the soft limit to the hard one by now.
var Shares = sync.OnceValue(func() Budget {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // otherwise the usual one is assumed
	return Divide(int(min(limit.Cur, 1<<30)), memory.Shares().Sockets)
})

// Slots counts the long-lived connections of one kind. It is safe for concurrent use.
type Slots struct {
	size     int
	own, all *semaphore.Weighted
	waiting  atomic.Int64
}

// NewSlots returns the slots for hosts and for consumers.
func (b Budget) NewSlots() (hosts, consumers *Slots) {
	all := semaphore.NewWeighted(int64(b.Streams))
	slots := func(size int) *Slots { return &Slots{size: size, own: semaphore.NewWeighted(int64(size)), all: all} }
	return slots(b.Hosts), slots(b.Consumers)
}

// TryTake takes a slot if one is free.
func (s *Slots) TryTake() bool {
	if !s.own.TryAcquire(1) {
		return false
	}
	taken := s.all.TryAcquire(1)
	if !taken {
		s.own.Release(1)
	}
	return taken
}

// Take waits for a slot, in turn, until ctx ends.
func (s *Slots) Take(ctx context.Context) error {
	s.waiting.Add(1)
	defer s.waiting.Add(-1)
	if err := s.own.Acquire(ctx, 1); err != nil {
		return err
	}
	err := s.all.Acquire(ctx, 1)
	if err != nil {
		s.own.Release(1)
	}
	return err
}

// Release gives a slot back.
func (s *Slots) Release() {
	s.all.Release(1)
	s.own.Release(1)
}

// Size is the most slots that can be taken.
func (s *Slots) Size() int { return s.size }

// Waiting is how many wait in Take.
func (s *Slots) Waiting() int { return int(s.waiting.Load()) }
