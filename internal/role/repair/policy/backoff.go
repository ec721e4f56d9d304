package policy

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/backoff"
)

const (
	leastPause = 250 * time.Millisecond
	// An account is checked again within the first after a new cause, and within the second without one.
	mostPauseAfterChange = time.Minute
	mostPause            = time.Hour
	// mostPauseInDoubt replaces the first while commits wait for their host's head.
	mostPauseInDoubt = 2 * time.Second
	// FailurePatience is how long checks may fail, in whatever way, before a signed head is enough. With the pause after it, that is under two minutes.
	FailurePatience = 90 * time.Second
)

// Spell is a run of trouble. Pauses grow to a quarter of its age, so the work of
// a long spell is small, and its end is noticed with little delay. The zero value is none.
type Spell struct {
	began   time.Time
	Repeats int
}

// Again counts another occurrence, and returns the pause that should follow it.
func (s *Spell) Again(now time.Time, most time.Duration) time.Duration {
	s.Repeats++
	if s.Repeats == 1 {
		s.began = now
	}
	return min(max(leastPause, now.Sub(s.began)/4), backoff.Doubling{First: leastPause, Most: most}.After(s.Repeats))
}

// Attempts paces the checks of one account. Checks that succeed count too, since
// an account can need a resync after every commit. The zero value is none.
type Attempts struct {
	Spell
	// Problem is why the last check left the account marked, or "".
	Problem            string
	BadSigning, Forked Signing
	// Large says that the last export outgrew the room for small ones.
	Large bool
	// FailingSince is when the host began to give nothing of use.
	FailingSince time.Time
	NextTry      time.Time

	rested                    time.Time // when the host has had its rest after a download
	nextAfterChange, forgetAt time.Time
	identity                  model.Identity
	mark                      uint64
	answer                    Answer
	answered                  time.Time
	changed                   bool
	// doubtedFrom is as at the beginning of the last check.
	doubtedFrom tid.TID
	// The account has stood at a head since a moment, while its host had more.
	behindAt    model.Head
	behindSince time.Time
	// Likewise while its host had less.
	aheadAt    model.Head
	aheadSince time.Time
	// Its checks have been put off since a moment, and the present one until another.
	putOffSince, putOffUntil time.Time
}

// Due reports whether a marked account may be checked now.
func (h *Attempts) Due(a *model.Account, now time.Time) bool {
	return !now.Before(h.NextTry) || h.Changed(a) && !now.Before(h.nextAfterChange) || h.hasNewDoubt(a) && !now.Before(h.rested)
}

// hasNewDoubt reports commits that wait for a head, and that no check has been about. Earlier trouble must not delay them.
func (h *Attempts) hasNewDoubt(a *model.Account) bool {
	return inDoubt(a) && doubtedFrom(a) != h.doubtedFrom
}

// Begin starts a check, and a new spell if the account has been well for a while.
func (h *Attempts) Begin(now time.Time) {
	if h.Problem == "" && now.After(h.forgetAt) {
		h.Spell = Spell{}
	}
}

// Heard notes a case's answer, and adds to the case what earlier checks found.
func (h *Attempts) Heard(c *Case, now time.Time) {
	h.putOffSince = time.Time{}
	h.changed = h.changed || (h.answer.Rev != 0 && c.Answer.Rev != h.answer.Rev)
	if c.Answer != h.answer || h.answered.IsZero() {
		h.answer, h.answered = c.Answer, now
	}
	if !c.isBehind() {
		h.behindSince = time.Time{}
	} else if h.behindSince.IsZero() || h.behindAt != c.Current.Head || h.identity != c.Current.Identity {
		h.behindAt, h.behindSince = c.Current.Head, now
	}
	if !c.isBelow(c.Answer) {
		h.aheadAt = model.Head{}
	} else if h.aheadAt != c.Basis.Head {
		h.aheadAt, h.aheadSince = c.Basis.Head, now
	}
	c.StaysBelow = c.isBelow(c.Answer) && now.Sub(h.aheadSince) >= StreamLag
	c.Repeated, c.Changed, c.BadSigning = now.Sub(h.answered) >= StreamLag, h.changed, h.BadSigning
	c.Forked, c.Exhausted = h.Forked, h.Exhausted(now)
}

// Failed notes an attempt, begun at a moment, in which the host gave nothing of use.
func (h *Attempts) Failed(began time.Time) { h.FailingSince = cmp.Or(h.FailingSince, began) }

// PutOff notes a check that may not ask its host before a moment, and reports whether consumers are to be told of the wait.
func (h *Attempts) PutOff(now, until time.Time) (overdue bool) {
	h.putOffSince, h.putOffUntil = cmp.Or(h.putOffSince, now), until
	return now.Sub(h.putOffSince) >= OverdueAfter
}

// Exhausted reports whether it has failed for FailurePatience.
func (h *Attempts) Exhausted(now time.Time) bool {
	return !h.FailingSince.IsZero() && now.Sub(h.FailingSince) >= FailurePatience
}

// Changed reports a new cause for a check since the last.
func (h *Attempts) Changed(a *model.Account) bool {
	return a.Mark != h.mark || a.Identity != h.identity
}

// End closes a check that began from basis, and spent fetching on a download.
func (h *Attempts) End(basis *model.Account, problem string, fetching time.Duration, now time.Time) {
	if h.hasNewDoubt(basis) {
		h.Spell = Spell{}
	}
	h.doubtedFrom = doubtedFrom(basis)
	pause, rest := h.Again(now, mostPause), 2*fetching
	afterChange := min(pause, mostPauseAfterChange)
	if inDoubt(basis) {
		afterChange = min(afterChange, mostPauseInDoubt)
	}
	switch { // a check that has succeeded may have been only the first step
	case problem != "":
	case h.Problem != "":
		pause = leastPause
	default:
		pause = afterChange
	}
	h.Problem, h.identity, h.mark = problem, basis.Identity, basis.Mark
	h.NextTry, h.rested = now.Add(max(pause, rest)), now.Add(rest)
	if !h.putOffUntil.IsZero() {
		h.NextTry, h.putOffUntil = h.putOffUntil, time.Time{}
	}
	for _, limit := range []time.Time{h.behindSince.Add(OverdueAfter), h.putOffSince.Add(OverdueAfter), h.FailingSince.Add(FailurePatience)} {
		if limit.After(now.Add(rest)) && limit.Before(h.NextTry) {
			h.NextTry = limit
		}
	}
	h.nextAfterChange = now.Add(max(afterChange, rest))
	h.forgetAt = h.nextAfterChange.Add(mostPauseAfterChange / 2)
	if problem == "" {
		h.answered, h.FailingSince = time.Time{}, time.Time{}
	}
	if problem == "" && !inDoubt(basis) { // a head that only disowns strays leaves the account as far behind
		h.behindSince = time.Time{}
	}
}
