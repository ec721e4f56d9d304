package stream

import (
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// mostSighted is how many of a glance's last commits are held against their accounts.
const mostSighted = 64

// Glance is what a host has shown of its stream below the cursor.
type Glance struct {
	plan          Plan
	shown, beyond bool
	refused       bool
	last          int64
	sighted       []sighted
}

type sighted struct {
	did        string
	seq        int64
	since, rev tid.TID
	date       time.Time
}

// Glance begins one.
func (p Plan) Glance() *Glance { return &Glance{plan: p} }

// Frame reports whether more could help.
func (g *Glance) Frame(ev *event.Event, now time.Time) (more bool) {
	g.shown, g.beyond = g.plan.ShowsRenumbering(ev, now), ev.Seq >= g.plan.below
	g.last, g.refused = max(g.last, ev.Seq), ev.Kind == event.Error && ev.Name != "OutdatedCursor" && ev.Name != "FutureCursor"
	if date := earlierDate(ev, now); !date.IsZero() && ev.Seq > 0 && !g.beyond && ev.DID != "" {
		g.sighted = append(g.sighted[max(0, len(g.sighted)+1-mostSighted):], sighted{strings.Clone(ev.DID), ev.Seq, ev.Since, ev.Rev, date})
	}
	return !g.shown && !g.beyond
}

// CutAt is the last seq of a glance that has ended before the cursor, or 0.
func (g *Glance) CutAt() int64 {
	if g.beyond {
		return 0
	}
	return g.last
}

// Refused reports that its only answer was an error which says nothing of the cursor.
func (g *Glance) Refused() bool { return g.refused && g.last == 0 }

// Witnesses are the accounts that may show a new stream, where the dates alone do not.
func (g *Glance) Witnesses() (dids []string) {
	for _, c := range g.sighted {
		if !g.shown && !slices.Contains(dids, c.did) {
			dids = append(dids, c.did)
		}
	}
	return dids
}

// Renumbered reports a new stream, given any of the Witnesses.
func (g *Glance) Renumbered(host model.HostID, accounts []model.Account) bool {
	return g.shown || slices.ContainsFunc(g.sighted, func(c sighted) bool {
		i := slices.IndexFunc(accounts, func(a model.Account) bool { return a.DID == c.did })
		return i >= 0 && isUnseen(c, &accounts[i]) && (g.precedesItsParent(c, host, accounts[i].Relayed) || g.followsOurReading(c))
	})
}

func isUnseen(c sighted, a *model.Account) bool {
	return c.rev > max(a.Head.Rev, a.ParkedRev) && !a.TakenDown && !a.Held
}

// precedesItsParent needs no clock, and holds for no commit of a dropped backlog.
func (g *Glance) precedesItsParent(c sighted, host model.HostID, last model.Relayed) bool {
	return last.Host == host && last.Epoch == g.plan.epoch && c.since == last.Rev && c.seq < last.Seq
}

// followsOurReading goes by a date that a fast clock gives too, so it counts only in a stream that ends before the cursor.
func (g *Glance) followsOurReading(c sighted) bool {
	return !g.beyond && g.plan.passed != 0 && c.date.After(time.UnixMicro(g.plan.passed))
}
