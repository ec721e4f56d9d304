package triage

import (
	"errors"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/model"
)

// line holds the unfinished events that one host sent for one account. They are
// judged and verified in any order, and leave only from the front.
type line struct {
	source *Source
	did    string
	items  []*Item
	usual  [1]*Item // spares most lines an allocation

	identity              identity
	unchecked, mismatched int  // items at those stages
	querying              bool // its stored identity has been asked for

	// The account was not taken down after so many redactions, and was when the item with this serial had arrived.
	cleared, barredThrough uint64

	// The last item that verified, and with which key.
	provenSerial uint64
	provenKey    sig.Key

	stall  *stall // set while the line has business with the directory
	listed bool   // it is in its source's stalls
}

func (c *Core) line(s *Source, did string) *line {
	l := c.lines[lineKey{s, did}]
	if l == nil {
		l = &line{source: s, did: did}
		l.items = l.usual[:0]
		c.lines[lineKey{s, did}] = l
	}
	return l
}

func (c *Core) join(it *Item, now time.Time) {
	l := it.line
	if l.stall != nil && l.unsure() > 0 || len(l.items) > 0 && l.items[len(l.items)-1].buffered {
		c.buffer.hold(it)
	}
	l.items = append(l.items, it)
	if cap(l.items) > len(l.usual) {
		clear(l.usual[:])
	}
	l.unchecked++
	id, ok := c.cache.get(l.did, now)
	if ok { // each redaction empties the cache
		l.cleared = c.cache.redactions
	}
	switch {
	case !ok || it.reread() || l.gone() != nil || l.querying && l.unchecked > 1: // the answer decides for those ahead of it
		c.query(l)
	case id == l.identity:
		c.judge(it, now)
	default:
		c.learn(l, id, now)
	}
	c.advance(l, now)
}

func (it *Item) enter(next stage) {
	switch it.stage {
	case unchecked:
		it.line.unchecked--
	case mismatched:
		it.line.mismatched--
		it.Source.mismatched -= it.Cost
	}
	it.stage = next
	if next == mismatched {
		it.line.mismatched++
		it.Source.mismatched += it.Cost
	}
}

// unsure counts the items that need an identity.
func (l *line) unsure() int { return l.unchecked + l.mismatched }

// learn judges a line's waiting items by a newer identity.
func (c *Core) learn(l *line, id identity, now time.Time) {
	if id == l.identity && l.unchecked == 0 {
		return
	}
	l.identity = id
	for _, it := range l.items {
		if it.stage.needsIdentity() {
			c.judge(it, now)
		}
	}
}

// judge holds an item against its line's identity. Even an invalid event waits
// for one, since a refusal marks the account only if its host is known.
func (c *Core) judge(it *Item, now time.Time) {
	switch id := it.line.identity; {
	case id == identity{}:
		c.distrust(it, errUnknownDID, now)
	case id.host != it.Source.name:
		c.distrust(it, errWrongHost, now)
	case it.Err != nil || !it.signed():
		it.enter(ready)
	case id.key == it.badKey:
		c.distrust(it, verify.ErrSignature, now)
	default:
		it.key = id.key
		it.enter(verifying)
		c.checks.add(it)
	}
}

func (c *Core) distrust(it *Item, why error, now time.Time) {
	it.mismatch = why
	if it.stage == mismatched {
		return
	}
	it.enter(mismatched)
	if it.signed() {
		it.Source.reader.Mismatched(model.Refusal{At: now, DID: it.line.did, Reason: Describe(why), Rev: it.Event.Rev})
	}
	c.suspend(it.line, now).lastMismatch = now
	// The sequencer follows the directory's feed, so it often knows better already.
	c.query(it.line)
}

// Verified takes back an item from NextChecks.
func (c *Core) Verified(it *Item, now time.Time) {
	c.handedOut--
	if it.Source.dropped {
		return
	}
	l := it.line
	switch {
	case errors.Is(it.Err, verify.ErrSignature):
		it.Err, it.badKey = nil, it.key
		c.judge(it, now)
	case errors.Is(it.Err, verify.ErrMissingRecord) && !it.completed:
		c.awaitRecords(it)
	default:
		it.enter(ready)
		if it.Err == nil && it.serial > l.provenSerial {
			l.provenSerial, l.provenKey = it.serial, it.key
		}
	}
	c.advance(l, now)
}

// refuse gives up on an item that needs an identity.
func (it *Item) refuse(why error) {
	if it.Err == nil {
		it.Err = why
	}
	it.enter(ready)
}

// disproved reports whether a later commit verified with the key that the item fails, and the directory, if it answers, has
// named no other since, in a lookup or in its change feed. The item is then no sign of a new key, and waiting would only block that commit.
func (it *Item) disproved() bool {
	l := it.line
	return it.stage == mismatched && it.serial < l.provenSerial && it.badKey == l.provenKey &&
		(!it.Read.After(l.stall.answered) || !l.stall.unanswered.IsZero() || l.stall.followed && l.stall.queried.Sub(it.Read) >= grace)
}

// advance moves what it can from the front of a line into the open batch.
func (c *Core) advance(l *line, now time.Time) {
	blocked := false
	for len(l.items) > 0 {
		it := l.items[0]
		_, awaitsKey := l.awaitsKey(now)
		if blocked = awaitsKey || l.blocks(it); blocked {
			c.suspend(l, now)
			break
		}
		if it.disproved() {
			c.refuseForNow(it, now) // that commit may be an older one
		}
		if it.stage != ready || !c.passGate(it) {
			break
		}
		l.items[0], l.items = nil, l.items[1:]
		c.emit(it, now)
	}
	if l.stall != nil && l.unsure() == 0 && l.stall.settled() && !blocked {
		c.resume(l)
	}
	if len(l.items) == 0 && l.stall == nil {
		delete(c.lines, lineKey{l.source, l.did})
	}
}

func (c *Core) emit(it *Item, now time.Time) {
	switch {
	case it.Err != nil:
		it.Source.reader.Refused(it.line.did, Label(it.Err), Describe(it.Err))
		c.strip(it)
	case it.Event.Kind == event.Identity:
		if _, current := c.cache.get(it.line.did, now); !current || isWeb(it.line.did) { // or else the change feed has the news
			c.owe(it.line, it.Read, now)
		}
	default:
		c.outlive(it, now)
	}
	c.claimed.add(it)
	c.finish(it)
	c.batcher.add(it, now)
}

// strip frees the frame of an item that will be refused.
func (c *Core) strip(it *Item) {
	clear(it.Event.Ops) // they may share the event's memory
	it.Frame, it.Event.Blocks, it.Event.Ops = nil, nil, nil
	if it.buffered {
		c.buffer.charge(it.line, ItemOverhead-it.Cost)
		it.Cost = ItemOverhead
	}
}
