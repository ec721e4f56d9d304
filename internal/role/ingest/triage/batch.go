package triage

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/prefetch"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	batchBytes = 2 << 20
	// idleGap spaces the empty batches, which let the sequencer seal idle extents.
	idleGap = 800 * time.Millisecond
	// Beyond maxUnconfirmed batches without a receipt, only full ones are closed. A backlog has some 300 wait for a paced poll.
	maxUnconfirmed, maxFenced = 64, 384
)

// Batch is a run of finished items, and the cursors that they complete.
type Batch struct {
	Number   uint64
	Items    []*Item
	Progress []model.HostProgress
	SetAside []model.AsideChange
	Shelved  []Shelving
	Early    []int // as in model.Batch
	// Watermark is the last that was known before any of its items was read.
	Watermark int64
	// Unreceipted is the Number of the first batch that had no receipt when this one was closed.
	Unreceipted uint64
	// Steady promises a batch for the next beat.
	Steady  bool
	sources []*Source // of Progress
}

// Admitted is the mean moment at which the items left the queue of hosts, but for those that waited for the directory.
func (b *Batch) Admitted(now time.Time) (mean time.Time, known bool) {
	var sum, count time.Duration
	for _, it := range b.Items {
		if !it.buffered {
			sum, count = sum+now.Sub(it.Admitted), count+1
		}
	}
	return now.Add(-sum / max(count, 1)), count > 0
}

// LiveWait is the longest that one of its live events has waited for this node.
func (b *Batch) LiveWait(now time.Time) (longest time.Duration) {
	for _, it := range b.Items {
		if !it.buffered && !it.Bulk {
			longest = max(longest, it.Queued+now.Sub(it.Admitted))
		}
	}
	return longest
}

// Repeated is as in model.Batch.
func (b *Batch) Repeated() []int {
	return b.indexes(func(it *Item) bool {
		return it.Err == nil && it.Event.Kind == event.Account && 0 < it.Event.Seq && it.Event.Seq < it.Position.Cursor
	})
}

// Mislaid is as in model.Batch.
func (b *Batch) Mislaid() []int {
	return b.indexes(func(it *Item) bool { return it.mislaid && it.Event.Seq == it.Position.Cursor })
}

func (b *Batch) indexes(of func(*Item) bool) (found []int) {
	for i, it := range b.Items {
		if of(it) {
			found = append(found, i)
		}
	}
	return found
}

// Window is the bytes that the items take in their readers' window.
func (b *Batch) Window() (bytes int) {
	for _, it := range b.Items {
		if !it.buffered {
			bytes += it.Cost
		}
	}
	return bytes
}

type batcher struct {
	rhythm
	items []*Item
	bytes int
	moved []*Source
	aside []*aside
	early []int

	shelved  []Shelving
	shelving int // the bytes of those, and of all others that have no receipt

	closed             fifo[*Batch]
	openedAt, closedAt time.Time
	number, confirmed  uint64
	lastWithItems      uint64 // which may still be open
}

func (b *batcher) move(s *Source) {
	if !s.moved {
		s.moved = true
		b.moved = append(b.moved, s)
	}
}

func (b *batcher) record(a *aside) {
	if !a.changed {
		a.changed = true
		b.aside = append(b.aside, a)
	}
}

func (b *batcher) add(it *Item, now time.Time) {
	if len(b.items) == 0 {
		b.openedAt = now
	}
	if it.early && it.Err == nil {
		b.early = append(b.early, len(b.items))
	}
	b.items, b.lastWithItems = append(b.items, it), b.number+1
	b.bytes += it.Cost
	if b.bytes >= batchBytes {
		b.close(now)
	}
}

func (b *batcher) close(now time.Time) {
	b.number++
	batch := &Batch{Number: b.number, Unreceipted: b.confirmed + 1, Items: b.items, Early: b.early, Shelved: b.shelved, Steady: b.noteBatch(len(b.items) > 0)}
	batch.Progress, batch.sources = make([]model.HostProgress, 0, len(b.moved)), b.moved[:0]
	for _, s := range b.moved {
		s.moved = false
		if !s.dropped {
			batch.Progress = append(batch.Progress, model.HostProgress{Host: s.ID, Assignment: s.Assignment, Position: s.ledger.finished()})
			batch.sources = append(batch.sources, s)
		}
	}
	for _, a := range b.aside {
		a.changed = false
		batch.SetAside = append(batch.SetAside, model.AsideChange{Host: a.source.ID, Assignment: a.source.Assignment, SetAside: a.whole(), Recalled: a.source.recalled})
	}
	b.aside, b.early, b.shelved = nil, nil, nil
	b.closed.push(batch)
	b.items, b.moved = make([]*Item, 0, len(b.items)), make([]*Source, 0, len(b.moved))
	b.bytes, b.closedAt = 0, now
}

// untilBatch closes a beat's batch once all that has arrived is dealt with, and waits half a beat for that at most.
func (c *Core) untilBatch(now time.Time) time.Duration {
	b := &c.batcher
	switch b.advance(now); {
	case b.spent:
		return b.next.Sub(now)
	case c.handedOut+c.checks.items+c.queries.len()+c.nearQueries.len() == 0:
		return 0
	}
	return b.gap()/2 - min(now.Sub(b.since), now.Sub(b.openedAt))
}

// NextBatch returns a batch to store and submit, whose receipt goes to Committed.
// If it returns nil and a wait, it has one ready after that.
func (c *Core) NextBatch(now time.Time) (*Batch, time.Duration) {
	b := &c.batcher
	if b.closed.len() == 0 {
		wait, limit := c.untilBatch(now), uint64(maxUnconfirmed)
		if b.paced {
			limit = maxFenced
		}
		empty := len(b.items)+len(b.moved)+len(b.aside)+len(b.shelved) == 0 && !b.promised
		if empty {
			wait, limit = b.closedAt.Add(idleGap).Sub(now), 1
		}
		switch {
		case b.number-b.confirmed >= limit || wait > 0 && empty:
			return nil, 0 // a receipt or a tick will come
		case wait > 0:
			return nil, wait
		}
		b.close(now)
	}
	batch := b.closed.pop()
	if !slices.ContainsFunc(batch.Items, func(it *Item) bool { return it.Read.Before(c.watermarked) }) {
		batch.Watermark = c.watermark
	}
	return batch, 0
}

// Committed takes the receipts of batches, in order.
func (c *Core) Committed(batch *Batch, claims []model.Claim, receipt *model.Receipt) {
	c.batcher.confirmed = batch.Number
	c.batcher.confirmShelved(batch)
	for _, refused := range receipt.Refused {
		it, did := batch.Items[refused.Index], claims[refused.Index].DID
		it.rejected = true
		if refused.Verdict == model.WrongHost || refused.Verdict == model.WrongKey || refused.Verdict == model.TakenDown {
			c.cache.evict(did)
		}
		if place := refused.Overtaken(&claims[refused.Index]); !place.Empty() {
			c.changedMeanwhile(it, place, c.batcher.closedAt)
		}
		// After a stale assignment the host's new node reads the event again.
		if it.Err == nil && refused.Verdict != model.StaleAssignment {
			it.Source.reader.Refused(did, string(refused.Verdict), refused.Verdict.Reason())
		}
	}
	for i, it := range batch.Items {
		prefetch.Value(batch.Items[min(i+4, len(batch.Items)-1)])
		if it.Err == nil {
			it.Source.reader.Stored(it)
		}
		if it.Err == nil && !it.rejected {
			it.Source.reader.Accepted()
		}
		c.release(it)
	}
	for i, s := range batch.sources {
		s.reader.Settled(batch.Progress[i].Position)
	}
}
