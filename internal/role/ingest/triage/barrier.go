package triage

import "driftwood.example/driftwood/internal/cluster/model"

// Barrier asks whether one account's events, up to a position in their host's stream, have their receipts.
// Those that are set aside count as judged once an answer that is newer than the barrier is against them.
type Barrier struct {
	Source *Source
	DID    string
	UpTo   model.StreamPosition

	began   uint64 // the core's serial
	batched bool   // none of them is in its line any more
	batch   uint64 // the last that can hold any of them
}

// Passed is to be asked again, with the same barrier, until it is true. For a dropped source it may never be.
func (c *Core) Passed(b *Barrier) bool {
	if b.began == 0 {
		c.serial++
		b.began = c.serial
	}
	if a := b.Source.asides[b.DID]; a != nil && !a.gone.Empty() && (a.due || a.answered < b.began) {
		b.batched = false
		if !a.due && !a.awaited {
			a.awaited = true
			c.probe(a)
		}
		return false
	}
	if !b.batched {
		l, read := c.lines[lineKey{b.Source, b.DID}], b.Source.ledger.read
		arrived := read.Epoch > b.UpTo.Epoch || read.Covers(b.UpTo)
		if b.Source.dropped || b.Source.inherited != nil || !arrived || l != nil && len(l.items) > 0 && l.items[0].isWithin(b.UpTo) {
			return false
		}
		b.batched, b.batch = true, c.batcher.lastWithItems
	}
	return c.batcher.confirmed >= b.batch
}

func (it *Item) isWithin(end model.StreamPosition) bool {
	return it.Position.Epoch < end.Epoch || end.Covers(it.Position)
}
