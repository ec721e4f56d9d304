package core

// stuckTicks is a stall that no load explains.
const stuckTicks = 250

// applying is the state machine's progress.
type applying struct {
	handed   uint64 // the last entry that it was given
	advanced int    // when it last finished a task, or was given one with none waiting
}

// writeStall is how long the oldest write has waited for the disk.
func (c *Core) writeStall() int {
	if len(c.writes) == 0 {
		return 0
	}
	return c.now - c.writes[0].issued
}

func (c *Core) stalled() bool { return c.writeStall() >= stallTicks }

// applyStall is how long committed entries have waited without the state machine finishing any.
func (c *Core) applyStall() int {
	if c.installing || c.applying.handed <= c.applied {
		return 0
	}
	return c.now - c.applying.advanced
}

func (c *Core) noteHanded(last uint64) {
	if c.applying.handed <= c.applied {
		c.applying.advanced = c.now
	}
	c.applying.handed = last
}

// stuckAt says why the node does none of its work, or "". One that is being sent the log is at work.
func (c *Core) stuckAt(waiting string) string {
	switch {
	case c.writeStall() >= stuckTicks:
		return "its disk does not take the log"
	case c.applyStall() >= stuckTicks:
		return "its disk does not take the state"
	case waiting != "" && c.recovery.phase == listening:
		return "it has restarted, and waits for " + waiting
	}
	return ""
}
