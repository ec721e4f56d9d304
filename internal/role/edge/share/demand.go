package share

import (
	"sync"
	"time"

	"driftwood.example/driftwood/internal/role/edge/render"
)

// wantedFor spans a few beats. A form that is taken more seldom is not worth getting for every block.
const wantedFor = 150 * time.Millisecond

// Demand knows in which compressed forms an edge's consumers are taking the live feed. The zero value is ready, and safe for concurrent use.
type Demand struct {
	mu    sync.Mutex
	taken map[render.Form]time.Time
}

// Note follows a consumer's taking of a live block.
func (d *Demand) Note(form render.Form, now time.Time) {
	if form.Compression == render.Uncompressed {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.taken == nil {
		d.taken = map[render.Form]time.Time{}
	}
	d.taken[form] = now
}

// Forms returns those that the next block will be wanted in, by their sources.
func (d *Demand) Forms(now time.Time) map[render.Form][]render.Form {
	d.mu.Lock()
	defer d.mu.Unlock()
	forms := map[render.Form][]render.Form{}
	for form, taken := range d.taken {
		if now.Sub(taken) < wantedFor {
			forms[form.Source()] = append(forms[form.Source()], form)
		}
	}
	return forms
}
