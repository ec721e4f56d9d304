package triage

import "driftwood.example/driftwood/internal/cluster/model"

// Barrier asks whether one account's events, up to a position in their host's stream, have their receipts.
type Barrier struct {
	Source *Source
	DID    string
	UpTo   model.StreamPosition

	batch uint64 // the last that can hold any of them, once that is known
}

// Passed is to be asked again, with the same barrier, until it is true. For a dropped source it may never be.
func (c *Core) Passed(b *Barrier) bool {
	if b.batch == 0 {
		l, read := c.lines[lineKey{b.Source, b.DID}], b.Source.ledger.read
		arrived := read.Epoch > b.UpTo.Epoch || read.Covers(b.UpTo)
		if b.Source.dropped || !arrived || l != nil && len(l.items) > 0 && l.items[0].isWithin(b.UpTo) {
			return false
		}
		b.batch = c.batcher.number + 1
	}
	return c.batcher.confirmed >= b.batch
}

func (it *Item) isWithin(end model.StreamPosition) bool {
	return it.Position.Epoch < end.Epoch || end.Covers(it.Position)
}
