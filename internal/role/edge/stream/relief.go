package stream

import (
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/role/edge/render"
)

// takers knows for which deflated forms plain messages would spare the edge's cores. It is safe for concurrent use.
type takers struct {
	mu       sync.Mutex
	shortage pace.Shortage
	byForm   map[render.Form]int
}

// taking is a consumer's part in that.
type taking struct {
	form     render.Form
	perMille int // of the feed's events

	// It was last measured at this position, with so many events sent.
	through model.Seq
	events  int64
}

// replace changes a consumer's part.
func (t *takers) replace(old, present taking) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byForm[old.form] -= old.perMille
	t.byForm[present.form] += present.perMille
}

// plainSpares takes how long writes have ever waited for the cores.
func (t *takers) plainSpares(form render.Form, now time.Time, waited time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.shortage.Observe(now, waited) && t.byForm[form] <= 1000*pace.MostRelieved
}

// considerRelief follows a write that has waited so long for the socket.
func (c *Consumer) considerRelief(waited time.Duration) {
	if !c.Form.Compression.Deflates() || !c.asksForDeflate() {
		return
	}
	now := time.Now()
	if !c.relief.Wrote(now, waited) {
		return
	}
	deflated := c.messages
	deflated.Form = c.Form
	present := taking{form: deflated.Current(), perMille: 1000, through: c.bookmark.Through, events: c.events.Load()}
	if passed := present.through - c.taking.through; !deflated.WantsAll() && passed > 0 {
		present.perMille = int(min(1000*(present.events-c.taking.events)/passed, 1000))
	}
	c.hub.takers.replace(c.taking, present)
	c.taking = present
	c.relief.Decide(now, c.hub.takers.plainSpares(present.form, now, c.hub.CoreWaits()))
	c.chooseCompression(false)
}
