package triage

import (
	"slices"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/event"
)

// A commit that lacks a record waits while its host is asked for it, and is then verified again.

func (c *Core) awaitRecords(it *Item) {
	it.Err, it.completed = nil, true
	for _, waiting := range it.line.items {
		c.buffer.hold(waiting)
	}
	c.incomplete.push(it)
}

// NextIncomplete returns an item whose event lacks records, or nil. Hand it to Completed, with its blocks and any that were found.
func (c *Core) NextIncomplete() *Item {
	if c.incomplete.len() == 0 {
		return nil
	}
	return c.incomplete.pop()
}

// Completed takes back an item from NextIncomplete.
func (c *Core) Completed(it *Item, blocks []byte) {
	if it.Source.dropped {
		return
	}
	ev := it.Event
	before := len(ev.Blocks) + ev.HiddenBytes()
	ev.Blocks = blocks
	added := len(ev.Blocks) + ev.HiddenBytes() - before
	it.Cost += added
	c.buffer.charge(it.line, added)
	c.checks.add(it)
}

// LacksRecords reports a commit that goes out without one that it writes.
func (it *Item) LacksRecords() bool {
	if !it.completed || it.Err != nil {
		return false
	}
	_, blocks, _ := car.Sections(nil, it.Event.Blocks)
	return slices.ContainsFunc(it.Event.Ops, func(op event.Op) bool {
		if op.CID == nil {
			return false
		}
		_, found := car.Find(blocks, op.CID)
		return !found
	})
}
