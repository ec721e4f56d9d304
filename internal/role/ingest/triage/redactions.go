package triage

import "time"

// gatePause gives the queries that one redaction calls for the time to be answered, however quickly others follow.
const gatePause = 2 * time.Second

// gate keeps an account's commits from the stores once its erasure may be over. An event can wait for long after the sequencer was
// asked about its account. So it enters a batch only if that answer knew of the gate's redactions, and is otherwise asked about again.
type gate struct {
	redactions uint64
	since      time.Time
	lastBatch  uint64 // that may have an event which entered before
	cleared    uint64
}

// SetRedactions says how many redactions have been made. After a new one, the sequencer is asked about every account again.
func (c *Core) SetRedactions(made uint64, now time.Time) {
	if made > c.cache.redactions {
		c.cache.redactions = made
		c.cache.empty(now)
	}
	g := &c.gate
	if c.batcher.confirmed >= g.lastBatch {
		g.cleared = g.redactions
	}
	if made > g.redactions && g.cleared == g.redactions && now.Sub(g.since) >= gatePause {
		g.redactions, g.since, g.lastBatch = made, now, c.batcher.lastWithItems
	}
}

// Cleared is how many redactions cover nothing that is still to be stored.
func (c *Core) Cleared() uint64 { return c.gate.cleared }

// noteTakedown takes the sequencer's word on whether a line's account is taken down.
func (c *Core) noteTakedown(l *line, takenDown bool, redactions uint64) {
	if !takenDown {
		l.cleared = max(l.cleared, redactions)
		return
	}
	l.barredThrough = c.serial
	for _, it := range l.items {
		if it.stage.needsIdentity() && it.signed() {
			it.refuse(errTakenDown)
		}
	}
}

// passGate reports whether an item that is ready may enter a batch, if only as a refusal.
func (c *Core) passGate(it *Item) bool {
	switch l := it.line; {
	case it.Err != nil || !it.signed():
	case it.serial <= l.barredThrough:
		it.Err = errTakenDown
	case l.cleared < c.gate.redactions:
		c.query(l)
		return false
	}
	return true
}
