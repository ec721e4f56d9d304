package triage

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

// The frame of an event that is set aside goes to the stores no later than the cursor that passes it. One that cannot must be read again from its host.

// shelfRuns is how many accounts one reading of the shelf serves.
const shelfRuns = 512

// Shelving is a frame on its way to its host's shelf.
type Shelving struct {
	model.Shelved
	Payload model.Payload
	source  *Source
}

// shelfIsBusy bounds the copies that have no receipt.
func (c *Core) shelfIsBusy() bool { return c.batcher.shelving > c.buffer.size/2 }

// shelve takes an item that is in its line, and in no verifier's hands.
func (c *Core) shelve(it *Item, now time.Time) {
	s, l, ev := it.Source, it.line, it.Event
	switch gone := l.gone(); {
	case it.shelved || s.Store == nil || c.shelfIsBusy():
		return
	case gone != nil && !gone.gone.Shelved: // its host is read again anyway
		return
	case it.Err != nil || ev.Kind == event.Sync && len(ev.Ops) > 0: // it would not come back as it is
		return
	case it.serial <= l.barredThrough || l.cleared < c.gate.redactions: // its account's erasure may be over
		return
	}
	payload := s.Store(it)
	if it.shelved = payload != nil; !it.shelved {
		return
	}
	s.reader.Hold(len(payload))
	c.batcher.shelve(Shelving{source: s, Payload: payload, Shelved: model.Shelved{
		DID: ev.DID, Host: s.ID, Assignment: s.Assignment, Epoch: it.Position.Epoch, Seq: ev.Seq, Rev: ev.Rev, KiB: uint16(len(payload)>>10 + 1),
	}}, now)
}

func (b *batcher) shelve(frame Shelving, now time.Time) {
	b.shelved, b.lastWithItems = append(b.shelved, frame), b.number+1
	b.bytes, b.shelving = b.bytes+len(frame.Payload), b.shelving+len(frame.Payload)
	if b.bytes >= batchBytes {
		b.close(now)
	}
}

func (b *batcher) confirmShelved(batch *Batch) {
	for _, frame := range batch.Shelved {
		b.shelving -= len(frame.Payload)
		frame.source.reader.Hold(-len(frame.Payload))
	}
}

// Recall takes all that the sequencer has of a host's runs, and brings back those that it has newly asked for.
func (c *Core) Recall(s *Source, runs []model.SetAside, now time.Time) {
	c.Adopt(s, now)
	heard := s.recalled
	for _, run := range runs {
		if s.dropped || run.Recall <= heard {
			continue
		}
		a := s.asides[run.DID]
		if a == nil {
			a = c.newAside(s, run.DID)
		}
		s.recalled, run.Recall = max(s.recalled, run.Recall), 0
		c.addGone(a, run, now)
		c.serial++
		a.due, a.answered, a.next = true, c.serial, now
		c.enrolRereading(s)
	}
}

// Runs are the events that the reading wants.
func (r *Rereading) Runs() (runs []model.SetAside) {
	for _, did := range r.DIDs {
		runs = append(runs, r.wanted[did])
	}
	return runs
}

// Reach says that Take has had every wanted event up to a seq.
func (r *Rereading) Reach(seq int64) { r.reached = max(r.reached, min(seq, r.through)) }
