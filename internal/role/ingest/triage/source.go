package triage

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Reader hears what becomes of a host's events. Its methods must not block.
type Reader interface {
	// Release gives back the cost of an item.
	Release(it *Item)
	// Hold reports a change in the bytes that are kept, outside the window, for the directory's sake.
	Hold(bytes int)
	// Stored reports an item that has gone to the stores, before its Release.
	Stored(it *Item)
	// Recycle gives back the frame of an item that no batch will carry.
	Recycle(frame *[]byte)
	// Pause asks for no more events until it is called with false.
	Pause(bool)
	// Settled reports a position that has a receipt.
	Settled(model.StreamPosition)
	// Refused reports an event that will not be relayed. DID may be empty.
	Refused(did, label, reason string)
	// Accepted reports an event that the sequencer has not refused.
	Accepted()
	// Mismatched reports a commit that begins to wait, because its account's identity speaks against it.
	Mismatched(model.Refusal)
}

// Source is a host under one assignment.
type Source struct {
	ID         model.HostID
	Assignment uint32
	// Store, if set, copies the frame of an event that is set aside, or returns nil if the host has no room for it. It must not block.
	Store func(*Item) model.Payload

	name    uint64 // as the identity cache knows it
	reader  Reader
	dropped bool

	claimed model.StreamPosition // by earlier readers
	ledger  ledger
	moved   bool // its position goes in the next batch

	checks fifo[*Item]

	buffered   int // bytes in the waiting buffer
	mismatched int // bytes of events that the known identity speaks against
	paused     bool
	stalling   bool        // it is in the rota of Tick
	stalls     fifo[*line] // in the order in which Tick visits them; some have resumed

	lookups, retries fifo[*line]
	looking          bool // it is in the rota for lookups
	running          int
	failures, probes leakyBucket

	asides    map[string]*aside
	inherited []model.SetAside // until it is adopted, and once it is dropped
	recalled  uint64           // the highest Recall that it has taken up
	oldest    uint32           // the first epoch whose events may be read again
	rereading bool             // it is in the rota for that, or has one
}

// Reader is the one that the source was made with.
func (s *Source) Reader() Reader { return s.reader }

// IsIdle reports that the host has no event that is unfinished or set aside.
func (s *Source) IsIdle() bool {
	return s.ledger.first == nil && len(s.asides)+len(s.inherited) == 0 && !s.rereading
}

// ledger lists a host's unfinished items in the order read. Each remembers the
// position before it, so finished ones take no memory however long one waits.
type ledger struct {
	first, last *Item
	read        model.StreamPosition
}

func (l *ledger) add(it *Item) {
	it.before, it.prev, l.read = l.read, l.last, it.Position
	if l.last == nil {
		l.first = it
	} else {
		l.last.next = it
	}
	l.last = it
}

func (l *ledger) remove(it *Item) {
	if it.prev == nil {
		l.first = it.next
	} else {
		it.prev.next = it.next
	}
	if it.next == nil {
		l.last = it.prev
	} else {
		it.next.prev = it.prev
	}
	it.prev, it.next = nil, nil
}

// finished is the position up to which nothing is unfinished.
func (l *ledger) finished() model.StreamPosition {
	if l.first == nil {
		return l.read
	}
	return l.first.before
}

// leakyBucket can be paid back, and is kept as the moment when it is empty.
type leakyBucket struct{ clear time.Time }

func (d *leakyBucket) owed(now time.Time) time.Duration { return max(0, d.clear.Sub(now)) }

func (d *leakyBucket) add(cost time.Duration, now time.Time) { d.clear = now.Add(d.owed(now) + cost) }

// fifo is a queue that keeps no large array once it is empty.
type fifo[T any] struct{ values []T }

func (q *fifo[T]) len() int { return len(q.values) }

func (q *fifo[T]) push(value T) { q.values = append(q.values, value) }

func (q *fifo[T]) pop() (value T) {
	value, q.values[0] = q.values[0], value
	q.values = q.values[1:]
	if len(q.values) == 0 {
		q.values = nil
	}
	return value
}
