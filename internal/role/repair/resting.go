package repair

import (
	"cmp"
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/agenda"
)

// resting is the little that is kept of a host with no stream, from one probe to the next. Repairer.mu guards it.
type resting struct {
	state     *model.Host
	downSince time.Time
	sweeps    policy.Sweeps
	spell     policy.Spell // of probes
	strangers int
	ticket    agenda.Ticket
	calls     *gate // nil until the host is borrowed
}

// Rest is Watch for a host that has no connection. State is kept, and must not be modified.
func (r *Repairer) Rest(state *model.Host) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch h, rest := r.hosts[state.ID], r.resting[state.ID]; {
	case r.life.Err() != nil:
	case h != nil:
		h.asleep = state
		h.update(*state)
	case rest != nil:
		rest.state = state
	default:
		now := time.Now()
		r.layDown(&resting{state: state, downSince: now, sweeps: policy.NewSweeps(*state, r.config.SweepInterval, now)}, policy.StallAfter)
	}
}

// layDown keeps nothing of a host that has never had an account to ask about.
func (r *Repairer) layDown(rest *resting, pause time.Duration) {
	if state := rest.state; state.Accounts > 0 || state.Marked > 0 || state.Swept || state.Position.Cursor > 0 || rest.spell.Repeats > 0 {
		r.resting[state.ID], rest.ticket = rest, r.probes.Add(rest, pause)
	}
}

// restIfGone ends the work for a host that has no stream, and has not answered its probe either.
func (r *Repairer) restIfGone(h *host) {
	r.mu.Lock()
	defer r.mu.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	if o := &h.outage; r.hosts[h.id] == h && h.asleep != nil && o.Repeats > 0 && !o.probing && !o.answers && len(h.jobs) == 0 {
		r.forget(h.id)
		r.layDown(&resting{state: h.asleep, downSince: h.catchUp.DownSince(), sweeps: h.sweeps, spell: o.Spell, strangers: h.strangers}, time.Until(o.nextProbe))
	}
}

// wake returns a host's repair, which goes on from its rest if it has one.
func (r *Repairer) wake(state model.Host) *host {
	h := r.hosts[state.ID]
	if h == nil {
		h = newHost(r, state)
		if rest := r.resting[state.ID]; rest != nil {
			h.sweeps, h.outage.Spell, h.strangers = rest.sweeps, rest.spell, rest.strangers
			h.catchUp.Observe(model.StreamProgress{}, rest.downSince)
			r.forget(state.ID)
		}
		r.hosts[state.ID] = h
	}
	h.update(state)
	return h
}

// borrow gives a host for some calls, and wakes none that rests. It gives nil for one that is not this node's.
func (r *Repairer) borrow(id model.HostID) (h *host, done func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	rest := r.resting[id]
	if h = r.hosts[id]; h != nil || rest == nil {
		return h, func() {}
	}
	h = newHost(r, *rest.state)
	rest.calls = cmp.Or(rest.calls, h.calls)
	h.calls = rest.calls
	return h, h.end
}

// probeResting wakes each resting host for its probe, until ctx ends.
func (r *Repairer) probeResting(ctx context.Context) {
	for r.probes.Await(ctx) && r.probeStarts.Wait(ctx) == nil {
		r.mu.Lock()
		if rest, due := r.probes.Take(); due {
			h := r.wake(*rest.state)
			h.asleep = rest.state
			h.locked(func() { h.startProbe(time.Now()) })
		}
		r.mu.Unlock()
	}
}
