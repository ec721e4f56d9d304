package record

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// cause is a reason that docs/promises.md gives for an event to be missing. There are no others.
type cause string

const (
	inFlight    cause = "in flight at a move or a new key"
	overtaken   cause = "waiting for a lookup at a move or a new key"
	replaced    cause = "the relay announced the change itself"
	takenDown   cause = "taken down"
	afterGap    cause = "the first after a gap"
	brokenStart cause = "its chain began without an earlier commit"
	unconfirmed cause = "after a move, and a break came before the host's head"
)

const (
	// lookupTime is how long other accounts' commits may overtake one that waits for a lookup, and so for one more poll. It is P4's limit.
	lookupTime = 2 * time.Second
	// headTime is the longest that P4 gives a sound host's head after a move.
	headTime = 15 * time.Second
)

// cause looks only at the truth and at when consumers had what, and never at what the relay says of itself.
func (a *account) cause(i int) cause {
	w := a.Writes[i]
	if refusal := a.refusal(w); refusal != "" {
		return refusal
	}
	if w.Kind == Commit && a.followsGap(i) {
		return afterGap
	}
	if w.Kind == Commit && a.isAtABrokenStart(w) {
		return brokenStart
	}
	if w.Kind == Identity && a.isToldByTheRelay(i) {
		return replaced
	}
	if w.Kind != Identity && a.isUnconfirmed(i) {
		return unconfirmed
	}
	return ""
}

// refusal is the cause for which the relay may have turned an event away. A takedown also drops the commits that wait.
func (a *account) refusal(w Write) cause {
	passed := a.passes.after(w)
	for _, c := range a.Changes[w.Era:] {
		if passed >= c.At && (c.Moved || w.hasHead()) {
			return inFlight
		} else if a.runningFor(lookupTime, passed) >= c.At && w.hasHead() && !a.hadReached(w, c.At) {
			return overtaken
		}
	}
	for _, t := range a.Takedowns {
		if w.At <= t.Lift.To && (passed >= t.Impose.From || w.hasHead() && !a.hadReached(w, t.Impose.From)) {
			return takenDown
		}
	}
	return ""
}

// hadReached reports whether the feed had taken the account to a write's rev, or beyond, before some time.
func (a *account) hadReached(w Write, before Time) bool {
	return slices.ContainsFunc(a.got, func(e Event) bool { return e.Rev >= w.Rev && a.received(e) < before })
}

// runningFor is when the relay had run for some time after a moment, with no outage.
func (j *judge) runningFor(length time.Duration, after Time) Time {
	for _, outage := range j.Outages {
		if outage.From <= after+length {
			after = max(after, outage.To)
		}
	}
	return after + length
}

// isToldByTheRelay is for the #identity of a change, which may come from the host or from the relay. The relay's has no handle.
func (a *account) isToldByTheRelay(i int) bool {
	w := a.Writes[i]
	return i > 0 && a.Writes[i-1].Era < w.Era && slices.ContainsFunc(a.got, func(e Event) bool { return e.Kind == Identity && e.Handle == "" && e.At >= w.At })
}

// followsGap counts a gap before the account's first commit on a stream only if that commit has come as a #sync.
func (a *account) followsGap(i int) bool {
	for k, parent := range slices.Backward(a.Writes[:i]) {
		if parent.Kind == Commit && parent.isOwn() {
			_, came := a.heads[parent.CID]
			told := k > 0 || a.heads[a.Writes[i].CID].Kind == Sync
			return !came && (parent.Fate == Omitted && told || parent.Fate == Streamed && a.refusal(parent) != "")
		}
	}
	return false
}

// isAtABrokenStart is for a chain that began while an earlier commit was refused or overtaken. That one is missing, and a #sync follows.
func (a *account) isAtABrokenStart(w Write) bool {
	start, sync := slices.IndexFunc(a.got, Event.hasHead), slices.IndexFunc(a.got, func(e Event) bool { return e.Kind == Sync })
	if start < 0 || sync <= start {
		return false
	}
	first := a.Writes[a.commits[a.got[start].CID]]
	leftOut := func(w Write) bool {
		return w.Kind == Commit && w.Fate == Streamed && w.Rev < first.Rev && (w.Host == first.Host && w.Seq > first.Seq || a.refusal(w) != "")
	}
	return leftOut(w) || w.CID == a.got[sync].CID && slices.ContainsFunc(a.Writes, leftOut)
}

// isUnconfirmed is for what a new host wrote while the relay still asked for its heads, if something then kept those from vouching for it.
func (a *account) isUnconfirmed(i int) bool {
	w, moved := a.Writes[i], -1
	for era, c := range a.Changes[:w.Era] {
		if c.Moved {
			moved = era
		}
	}
	if moved < 0 {
		return false
	}
	until := min(a.runningFor(headTime, a.passes.after(w)), a.secondHead(moved+1))
	return slices.ContainsFunc(a.Writes[i:], func(later Write) bool {
		breaks := later.Fate == Omitted || later.Era > w.Era || later.Kind == Status && (!later.Active || w.Kind == Status)
		return later.isOwn() && later.At <= until && breaks
	})
}

// secondHead is when a consumer had a commit that was written after a consumer had the era's first. The relay has then been named two heads.
func (a *account) secondHead(era int) Time {
	first := Never
	for _, w := range a.Writes {
		if e, came := a.heads[w.CID]; came && w.Era >= era {
			if w.At > first {
				return a.received(e)
			}
			first = min(first, a.received(e))
		}
	}
	return Never
}

// passes has each host's delivered commits by that host's seq, each with the first receipt of it or of a later one.
type passes map[int][]Event

func (j *judge) findPasses(h history) passes {
	received, p := map[string]Time{}, passes{}
	for _, e := range h {
		if e.Kind == Commit {
			received[e.CID] = j.received(e)
		}
	}
	for _, a := range j.Accounts {
		for _, w := range a.Writes {
			if at, came := received[w.CID]; came && w.Kind == Commit && w.Fate == Streamed {
				p[w.Host] = append(p[w.Host], Event{Seq: w.Seq, At: at})
			}
		}
	}
	for _, events := range p {
		slices.SortFunc(events, func(a, b Event) int { return cmp.Compare(a.Seq, b.Seq) })
		for i := len(events) - 2; i >= 0; i-- {
			events[i].At = min(events[i].At, events[i+1].At)
		}
	}
	return p
}

// after is when a consumer first had a commit that an event's host sent after it. By then the relay had read the event.
func (p passes) after(w Write) Time {
	events := p[w.Host]
	if i := sort.Search(len(events), func(i int) bool { return events[i].Seq > w.Seq }); i < len(events) {
		return events[i].At
	}
	return Never
}
