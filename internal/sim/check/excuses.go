package check

import (
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/record"
)

// revs are those above after, up to through.
type revs struct{ after, through uint64 }

func (r revs) hold(rev uint64) bool { return rev > r.after && rev <= r.through }

func (a *account) mayResync() bool {
	return slices.ContainsFunc(a.faults, func(f record.Fault) bool { return f.Resync })
}

// excused reports whether a correct relay may have left an event undelivered.
// The account must still chain, and end at its host's head.
func (h *history) excused(a *account, e *record.Event, c *chain) bool {
	if e.Rev == 0 {
		return false
	}
	_, wasHead := slices.BinarySearch(c.visited, e.Rev)
	return wasHead && e.Kind == record.Sync ||
		a.mayResync() && (e.Rev <= c.synced || e.Rev < c.first) ||
		slices.ContainsFunc(c.bridged, func(r revs) bool { return r.hold(e.Rev) }) ||
		h.cutOff(a, e) && c.accountsFor(e.Rev)
}

// accountsFor reports whether a consumer can do without a commit: a #sync came after it, or the chain began before
// it, and so either does not pass through it or is found broken or stuck.
func (c *chain) accountsFor(rev uint64) bool { return rev <= c.synced || rev > c.first }

// bridge returns the revs that a #sync from one rev to another accounts for, if a change of identity called for it.
// The change overtook the next commit, or one from before the chain that no #sync has yet told of.
// Or the relay could not know of it, and followed the old host on.
func (h *history) bridge(a *account, c *chain, to uint64) (revs, bool) {
	from := c.rev
	beforeChain := c.synced == 0 && slices.ContainsFunc(a.sent, func(e *record.Event) bool {
		return e.Kind == record.Commit && e.Verdict == record.Must && e.Rev < c.first && h.cutOff(a, e)
	})
	next := slices.IndexFunc(a.sent, func(e *record.Event) bool {
		return e.Kind == record.Commit && e.Verdict == record.Must && revs{from, to}.hold(e.Rev)
	})
	stray := slices.ContainsFunc(a.sent, func(e *record.Event) bool {
		return e.Kind == record.Commit && e.Verdict == record.May && e.Rev == from
	})
	for _, cutoff := range slices.Backward(a.cutoffs) {
		if stray && cutoff.Blind && cutoff.Through < from {
			return revs{cutoff.Through, to}, true
		}
	}
	if next < 0 || !h.cutOff(a, a.sent[next]) {
		return revs{}, beforeChain
	}
	// What the account's present host sent under its present key has not been overtaken.
	var superseded uint64
	for _, cutoff := range a.cutoffs {
		superseded = max(superseded, cutoff.Through)
	}
	return revs{from, min(to, superseded)}, true
}

// cutOff reports whether a commit was still on its way when it could no longer be relayed. A change of identity may
// overtake a commit for as long as the relay has to deliver it, or to wait for the directory, or is seen to be behind.
// What a host erases, a running relay has already read.
func (h *history) cutOff(a *account, e *record.Event) bool {
	due := h.scheduled(e)
	return slices.ContainsFunc(a.cutoffs, func(c record.Cutoff) bool {
		at := c.At - h.HostClocks[e.Host]
		wasDown := slices.ContainsFunc(h.Outages, func(o consumer.Span) bool { return o.From-inFlight <= due && at < o.To+inFlight })
		return revs{c.After, c.Through}.hold(e.Rev) &&
			(wasDown || c.Blind || !c.Erased && (at-due < inFlight || h.wasBehind(e.Host, consumer.Span{From: due, To: at})))
	})
}

// thrownAway reports a commit that reached the relay whole, or still could have, and that a #sync passed over.
func (a *account) thrownAway(e *record.Event, c *chain) bool {
	_, wasHead := slices.BinarySearch(c.visited, e.Rev)
	return e.Kind == record.Commit && !wasHead && e.Rev > c.first && a.isOwed(e)
}

// isOwed reports that the account's faults call for a #sync, and are no reason to do without this commit.
func (a *account) isOwed(e *record.Event) bool {
	return a.mayResync() && !slices.ContainsFunc(a.faults, func(f record.Fault) bool { return e.Rev <= f.Forfeit })
}

// mayChangeStatus reports whether a fault can call for an #identity or #account of the relay's own.
func mayChangeStatus(f record.Fault) bool { return !strings.HasPrefix(f.Kind, "software/") }
