package triage

import (
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

var errOldRev = refusal{"old_rev", "the host sent a rev that is not above the last one"}

// claimed remembers the newest commit that was claimed for each busy account. It
// only raises a suspicion: what the sequencer has relayed decides.
type claimed struct {
	slots [1 << 16]claimedCommit
}

type claimedCommit struct {
	account, commit uint64
	rev             tid.TID
	paused          bool // the account's last #account to arrive called it inactive
}

func (c *claimed) slot(it *Item) *claimedCommit { return &c.slots[it.account%uint64(len(c.slots))] }

func (c *claimed) add(it *Item) {
	if it.Err != nil || !it.signed() {
		return
	}
	if slot := c.take(it); slot.rev < it.Event.Rev {
		slot.commit, slot.rev = it.commit, it.Event.Rev
	}
}

// take empties a slot that is another account's.
func (c *claimed) take(it *Item) *claimedCommit {
	slot := c.slot(it)
	if slot.account != it.account {
		*slot = claimedCommit{account: it.account}
	}
	return slot
}

// noteStatus takes an event as it arrives, since the sequencer's answers may be from before it.
func (c *claimed) noteStatus(it *Item) {
	if it.Err == nil && it.Event.Kind == event.Account {
		c.take(it).paused = !it.Event.Active
	}
}

// covers reports a commit whose rev is no higher than one that was claimed.
func (c *claimed) covers(it *Item) bool {
	if it.Err != nil || !it.signed() || it.Event.Rev == 0 {
		return false
	}
	slot := c.slot(it)
	return slot.account == it.account && it.Event.Rev <= slot.rev
}

// fate is what the sequencer would make of a commit that may be a replay.
type fate uint8

const (
	judged  fate = iota // it may be news
	ignored             // it would change nothing
	marked              // it would only have its account checked, or show that the chain began behind it
)

// foresee follows the sequencer's rule for a rev that is not above the head, which never goes back.
func (c *claimed) foresee(it *Item, relayed model.Relayed) fate {
	ev, slot := it.Event, c.slot(it)
	own := slot.account == it.account
	switch {
	case relayed.Includes(it.Source.ID, it.Position.Epoch, ev.Seq, ev.Rev):
		return ignored
	case !it.repeated || relayed.Rev == 0 || ev.Rev > relayed.Rev:
		return judged
	case ev.Kind == event.Sync && ev.Rev == relayed.Rev: // it may be the head, signed again
		return judged
	case ev.Since >= relayed.Rev: // its rev has fallen, which no replay's has
		return judged
	case relayed.Host == it.Source.ID && relayed.Epoch != it.Position.Epoch && (!own || !slot.paused): // or it may show a lost activation
		return ignored
	case ev.Rev == relayed.Rev && own && slot.commit == it.commit && slot.rev == ev.Rev:
		return ignored
	case relayed.Host != it.Source.ID: // it may be a stranger's, whose refusal waits for the directory
		return judged
	}
	return marked
}
