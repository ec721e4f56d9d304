package triage

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// foretell claims at once the refusal of the commits that wait because the directory names another host. They go on waiting.
// The account has just moved, so its chain may meanwhile begin at that host, and consumers must then get a #sync.
func (c *Core) foretell(l *line, now time.Time) {
	if l.stall.foretold || !l.elsewhere() {
		return
	}
	run := model.SetAside{DID: l.did}
	for _, it := range l.items {
		if it.stage == mismatched && it.signed() {
			run.Extend(it.place(), l.source.oldest)
		}
	}
	if run.Empty() {
		return
	}
	l.stall.foretold = true
	c.batcher.add(refusalOf(l.source, &run, errWrongHost, now), now)
}
