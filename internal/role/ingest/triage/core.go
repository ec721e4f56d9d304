package triage

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Core is the state of one ingest session.
type Core struct {
	cache  *cache
	lines  map[lineKey]*line
	serial uint64

	checks     checkQueue
	incomplete fifo[*Item]   // those that want records from their hosts
	queries    fifo[*line]   // lines that want their stored identity
	looking    fifo[*Source] // hosts that want a lookup and can afford one

	asides    fifo[*aside]  // in the order in which Tick visits them
	rereaders fifo[*Source] // hosts that may have events to read again

	stalled fifo[*Source]
	buffer  buffer
	overdue time.Time // when an event was last seen to have waited OverdueAfter
	claimed claimed
	batcher batcher
	gate    gate

	nearVoter   bool
	nearQueries fifo[*line]

	watermark   int64
	watermarked time.Time // when that was heard

	handedOut int // checks and queries that have yet to come back
}

type lineKey struct {
	source *Source
	did    string
}

// NewCore returns a core that knows no host and no identity. Hosts are paused so that about buffered bytes wait for the directory.
func NewCore(now time.Time, buffered int) *Core {
	return &Core{
		cache: newCache(generationSize, now), lines: map[lineKey]*line{},
		buffer: buffer{size: buffered},
	}
}

// NewSource introduces a host. Unlike the other methods it is safe to call from any goroutine.
func (c *Core) NewSource(host model.Host, reader Reader) *Source {
	return &Source{
		ID: host.ID, Assignment: host.Assignment,
		name: hashOf(host.Name), reader: reader, claimed: host.Claimed, inherited: host.SetAside, oldest: host.Dropped, ledger: ledger{read: host.Position},
	}
}

// Arrive takes a host's next item.
func (c *Core) Arrive(it *Item, now time.Time) {
	s := it.Source
	if s.dropped {
		c.release(it)
		return
	}
	c.Adopt(s, now)
	s.ledger.add(it)
	if it.Event == nil {
		c.discard(it)
		return
	}
	it.Hash()
	it.repeated = c.claimed.covers(it)
	c.claimed.noteStatus(it)
	c.serial++
	it.serial, it.line = c.serial, c.line(s, it.Event.DID)
	c.join(it, now)
}

// Drop forgets a host's unfinished items, and any that it sends later. It returns
// the position from which the host must be read again, and how far it had come.
func (c *Core) Drop(s *Source) (finished, read model.StreamPosition) {
	finished, read = s.ledger.finished(), s.ledger.read
	s.dropped = true
	c.dropAside(s)
	for s.ledger.first != nil {
		it := s.ledger.first
		delete(c.lines, lineKey{s, it.line.did})
		it.line.items, it.line.usual[0] = nil, nil // a lookup that hangs keeps the line, long after its frames have stopped counting
		s.ledger.remove(it)
		c.buffer.unhold(it)
		c.release(it)
	}
	s.ledger = ledger{}
	return finished, read
}

// discard finishes an item that needs no claim of its own.
func (c *Core) discard(it *Item) {
	c.finish(it)
	c.release(it)
}

// discardEvent is discard for an item that is being taken out of its line.
func (c *Core) discardEvent(it *Item) {
	it.Source.reader.Recycle(it.Frame)
	it.Event, it.Frame = nil, nil
	it.enter(ready)
	c.discard(it)
}

// finish ends the wait for an item.
func (c *Core) finish(it *Item) {
	if it.passed {
		c.unkeep(it)
	} else {
		c.leaveLedger(it)
	}
	c.buffer.unhold(it)
	it.line = nil
}

// leaveLedger lets the cursor pass an item.
func (c *Core) leaveLedger(it *Item) {
	s := it.Source
	if s.ledger.first == it {
		c.batcher.move(s)
	}
	s.ledger.remove(it)
}

// release ends an item's claim on memory.
func (c *Core) release(it *Item) {
	if it.buffered {
		it.Source.reader.Hold(-it.Cost)
	} else {
		it.Source.reader.Release(it)
	}
}
