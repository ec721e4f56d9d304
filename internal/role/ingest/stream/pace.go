package stream

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/model"
)

// emptySocket is a wait that no event causes which had already come. Even the busiest host has such pauses.
const emptySocket = time.Millisecond

// Pace measures a model.StreamPace. The zero value is ready.
type Pace struct {
	model.StreamPace
	// Slow is how far this node's clock is behind the cluster's, which says what lies in the future.
	Slow   time.Duration
	last   model.StreamPosition
	newest time.Time // of the clocks so far; a replayed event says nothing of the lag
	// misdates says that the last commit's time was not that of its rev.
	misdates bool

	// A backlog gets younger as it is read. Since gained, no event has been much younger than oldest.
	gained time.Time
	oldest time.Duration
}

// Open begins a connection, whose first events may be a backlog.
func (p *Pace) Open(now time.Time, echoes bool) {
	p.Opened, p.Begun, p.Echoes, p.gained = now, false, echoes, time.Time{}
	p.Outdated = false
}

// Event takes an event for which the reader has waited so long on an empty socket. News says that it moved the cursor.
func (p *Pace) Event(ev *event.Event, news bool, waited time.Duration, now time.Time) {
	afterLull := p.Begun && waited >= model.StreamLag || waited >= model.StreamPatience && !p.Echoes
	p.Begun = p.Begun || ev.Seq > 0
	p.Outdated = p.Outdated || ev.Kind == event.Info && ev.Name == "OutdatedCursor"
	// A host that calls every cursor outdated has its last event taken again on each connection.
	if at := (model.StreamPosition{Cursor: ev.Seq, Digest: model.DigestOf(ev)}); news {
		news, p.last = at != p.last, at
	}
	made := madeAt(ev)
	age := now.Sub(made)
	dated := !made.IsZero() && age+p.Slow >= -verify.MaxRevAhead
	if dated && (news || p.Advanced.IsZero()) {
		p.Clock = made
	}
	if !news {
		return
	}
	p.Advanced = now
	if !dated {
		// A rev in the future may be one account's fault, and must not keep the stream from ever catching up.
		if !made.IsZero() && !ev.Time.IsZero() && !p.misdates && ev.Time.Sub(now) <= p.Slow+model.StreamLag {
			p.Clock = ev.Time
		}
		return
	}
	p.misdates = ev.Time.Sub(made).Abs() > model.StreamLag
	newest := made.After(p.newest)
	if p.gained.IsZero() || newest && (p.newest.IsZero() || age < p.oldest-model.StreamLag) {
		p.gained, p.oldest = now, age
	}
	steady := waited >= emptySocket && now.Sub(p.gained) >= model.StreamPatience
	if steady {
		p.Steady = now
	}
	if newest {
		p.newest, p.oldest = made, max(p.oldest, age)
		if steady || afterLull || age < p.Lag {
			p.Lag = age
		}
	}
}

// madeAt goes by a commit's rev, which is also what a host's answers name. An event's own time may be that of sending, or
// of another zone, so it only stands in for a counter, or corrects a rev that runs a little ahead. Other events give zero.
func madeAt(ev *event.Event) time.Time {
	if ev.Kind != event.Commit || ev.Rev == 0 {
		return time.Time{}
	}
	rev := ev.Rev.Time()
	if ahead := rev.Sub(ev.Time); model.IsCounter(ev.Rev) || ahead > model.StreamLag && ahead <= verify.MaxRevAhead {
		return ev.Time
	}
	return rev
}
