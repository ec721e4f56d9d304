package policy

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	StreamLag = model.StreamLag
	patience  = model.StreamPatience
	// overdue is the patience for an event that the host is known to have.
	overdue = 2 * patience
	// StallAfter is how long a stream may be down, or bring nothing that has a date, before consumers are told of what it lacks.
	StallAfter = 100 * time.Second
	// mostLag is the most that a silent stream is believed to run late. Beyond that, its clock is wrong.
	mostLag = 12 * time.Hour
	// skewMemory outlasts the usual time between sweeps, which renew it.
	skewMemory = 2 * time.Hour
	// wakingTime is enough for an ordinary repair.
	wakingTime = 2 * overdue
	// farEnough seqs past a commit, no earlier commit is still expected.
	farEnough = 1000
)

// Evidence says how far the stream has come since a host was asked.
type Evidence uint8

const (
	// Behind promises nothing.
	Behind Evidence = iota
	// MovedOn: what closely followed the events read by then has been read too.
	MovedOn
	// Stalled: it has long brought only events that do not show how late it runs, and so may yet bring anything.
	Stalled
	// Down is the same for a stream that has long had no connection.
	Down
	// CaughtUp: all that the host had done by then has been read, or will never come.
	CaughtUp
)

// Question is a moment at which a host answered, and where its stream stood then.
type Question struct {
	asked time.Time
	// earlier is how long before that the host is known to have had what it answered.
	earlier time.Duration
	// named is the time of the rev in the answer, by the host's clock.
	named  time.Time
	clock  time.Time
	epoch  uint32
	read   int64
	waited time.Duration
}

// CatchUp tells a host's backlog, and its lateness, from its gaps. The zero value is ready.
//
// A stream that advances has caught up once it brings an event that was made after the answer.
// One that does not is dialled again, since only a new connection's silence shows that nothing is left.
type CatchUp struct {
	progress model.StreamProgress
	now      time.Time
	// The host had nothing for us at drained, and trial is a later dial that may show the same.
	drained, trial time.Time
	// Only time on an idle socket is silence. This is that of the connections that have ended since the stream advanced, and since the trial.
	earlier, earlierOnTrial time.Duration
	idle                    time.Duration // of the present connection
	// echoless says that a whole trial has brought no event, so the host no longer has our last.
	echoless bool
	// The host's clock was at most slow behind ours at sighted, for it named a rev of that time.
	slow    time.Duration
	sighted time.Time
	// waited is all the time on an idle socket, of which waitedAtCommit came before the last commit.
	waited, waitedAtCommit time.Duration
	downSince              time.Time
	woke                   time.Time // when it was observed again after a pause of this process
	// An earlier reader has seen a patience of silence at recalled, and this one at recorded.
	recalled, recorded model.StreamPosition
}

// Ask begins the wait for what a host had done when it named a rev, or none. Observe comes first.
func (c *CatchUp) Ask(named tid.TID) Question {
	q := Question{asked: c.now, named: named.Time(), clock: c.progress.Clock, epoch: c.progress.Epoch, read: c.progress.Read, waited: c.waited}
	c.Named(named, c.now)
	return q
}

// About lets a connection count that was opened before the question, but after the host's list had shown the same head.
// A new reader of the host need then not dial it twice.
func (q Question) About(c *Case, now time.Time) Question {
	if a := &c.Basis; !a.ShownAt.IsZero() && c.Answer.Rev == a.Shown && c.Answer.Status.AddsNothingTo(a.HostStatus) {
		q.earlier = max(0, now.Sub(a.ShownAt))
	}
	return q
}

// Named takes in a rev that the host has just named. A recent one tells a late stream from a slow clock.
func (c *CatchUp) Named(rev tid.TID, now time.Time) {
	if age := max(0, now.Sub(rev.Time())); age <= c.slow || now.Sub(c.sighted) > skewMemory {
		c.slow, c.sighted = age, now
	}
}

// Observe takes in ingest's progress.
func (c *CatchUp) Observe(p model.StreamProgress, now time.Time) {
	if !c.now.IsZero() && now.Sub(c.now) >= wakingTime {
		c.woke = now
	}
	redialled := !p.Opened.Equal(c.progress.Opened)
	if redialled {
		c.earlier, c.earlierOnTrial = c.earlier+c.idle, c.earlierOnTrial+c.idle
	}
	if !p.Advanced.Equal(c.progress.Advanced) {
		c.earlier, c.echoless = 0, false
	}
	if !c.trial.After(c.drained) || !c.trial.After(p.Advanced) {
		c.trial, c.earlierOnTrial = p.Opened, 0
	}
	if p.Connected && !p.IdleSince.IsZero() {
		c.waited += min(now.Sub(p.IdleSince), now.Sub(c.now))
	}
	if !p.Clock.Equal(c.progress.Clock) {
		c.waitedAtCommit = c.waited
	}
	c.downSince = cmp.Or(c.downSince, now)
	if p.Connected {
		c.downSince = time.Time{}
	}
	c.progress, c.now = p, now
	if p.Connected || redialled {
		c.idle = 0
	}
	if c.listening() {
		c.idle = now.Sub(p.IdleSince)
	}
	if c.listening() && c.trial.After(p.Advanced) && c.earlierOnTrial+c.idle >= c.trialTime() {
		c.drained, c.echoless = c.trial, !p.Begun
	}
}

// Waking is how much longer the stream's silence may be due only to a long pause of this process.
func (c *CatchUp) Waking() time.Duration { return c.woke.Add(wakingTime).Sub(c.now) }

// DownSince is zero for a stream that has a connection.
func (c *CatchUp) DownSince() time.Time { return c.downSince }

// IsDown reports a stream that has had no connection for StallAfter.
func (c *CatchUp) IsDown() bool { return !c.downSince.IsZero() && c.now.Sub(c.downSince) >= StallAfter }

func (c *CatchUp) listening() bool { return c.progress.Connected && !c.progress.IdleSince.IsZero() }

// trialTime is longer while the host has yet to repeat our last event, which shows that its replay has not begun.
// A belated connection has used that time up.
func (c *CatchUp) trialTime() time.Duration {
	if c.progress.Echoes && !c.progress.Begun && !c.echoless && !c.progress.Belated {
		return model.ReplayPatience
	}
	return patience
}

func (c *CatchUp) silentFor(d time.Duration) bool { return c.listening() && c.earlier+c.idle >= d }

func (c *CatchUp) position() model.StreamPosition {
	return model.StreamPosition{Epoch: c.progress.Epoch, Cursor: c.progress.Read}
}

// silenceNeeded is this reader's part of the silence that shows a commit to be lost.
func (c *CatchUp) silenceNeeded() time.Duration {
	if c.recalled == c.position() && c.recalled != (model.StreamPosition{}) {
		return overdue - patience
	}
	return overdue
}

// Recall takes what an earlier reader's ToRecord has returned.
func (c *CatchUp) Recall(silent model.StreamPosition) { c.recalled, c.recorded = silent, silent }

// ToRecord returns, once, a position at which the stream has been silent for long enough to tell the host's next reader.
func (c *CatchUp) ToRecord() (_ model.StreamPosition, due bool) {
	if due = c.silentFor(patience) && c.position() != c.recorded; due {
		c.recorded = c.position()
	}
	return c.recorded, due
}

// Since returns the evidence for an answer. It speaks of what has been read, which may have yet to be judged.
func (c *CatchUp) Since(q Question) Evidence {
	p, after := &c.progress, q.asked.Add(StreamLag)
	advancing, turn := !p.Advanced.Before(after), after.Add(c.lateness())
	silent := c.listening() && c.isDrained(q)
	switch {
	case advancing && p.Clock.After(q.named.Add(StreamLag)) && (p.Clock.After(after) || p.Steady.After(turn)):
		return CaughtUp
	case silent && c.now.After(turn) && (c.reached(q) || c.silentFor(c.silenceNeeded()) && c.now.Sub(c.due(q)) >= overdue):
		return CaughtUp
	case c.IsDown():
		return Down
	case advancing && c.now.Sub(p.Advanced) < overdue && c.waited-max(q.waited, c.waitedAtCommit) >= StallAfter+c.lateness():
		return Stalled
	case silent, advancing && (p.Clock.After(q.clock.Add(StreamLag)) || p.Epoch == q.epoch && p.Read-q.read >= farEnough):
		return MovedOn
	}
	return Behind
}

// Explains is Since for a sweep, which only has accounts checked. A stream that has nothing more for now is enough for that.
func (c *CatchUp) Explains(q Question) Evidence {
	if evidence := c.Since(q); evidence < Stalled && !c.silentFor(StreamLag) {
		return evidence
	}
	return CaughtUp
}

func (c *CatchUp) reached(q Question) bool { return !c.progress.Clock.Before(q.named) }

func (c *CatchUp) isDrained(q Question) bool {
	return c.drained.After(q.asked.Add(-q.earlier)) && c.drained.After(c.progress.Advanced)
}

// lateness is how long the stream takes to bring what happens now. What may be only a slow clock counts for little.
func (c *CatchUp) lateness() time.Duration {
	lag := c.progress.Lag
	if lag > mostLag {
		return patience
	}
	return max(0, min(lag, patience), lag-c.slow)
}

// due is when the stream should bring the commit that was named. A wrong clock is in both terms, and cancels out.
func (c *CatchUp) due(q Question) time.Time {
	due := q.named.Add(c.progress.Lag)
	if due.Sub(q.asked) > mostLag || q.named.Sub(q.asked) > verify.MaxRevAhead+c.progress.Lag.Abs() {
		return q.asked
	}
	return due
}

// WantsDial reports whether a new connection, in place of the present one, could help a question.
func (c *CatchUp) WantsDial(q Question) bool {
	p := &c.progress
	onTrial := p.Opened.After(p.Advanced) && p.Opened.After(c.drained)
	expected := c.now.Sub(c.due(q)) < StreamLag && c.now.Sub(p.Advanced) < patience-StreamLag
	// The first connection after a break has a backlog to find, and a new one would begin that search again.
	beginning := p.Opened.After(p.Advanced) && c.idle < overdue && (!p.Begun || c.earlier == 0 && !c.reached(q))
	return c.listening() && c.idle >= StreamLag && !beginning && !onTrial && !expected && !c.isDrained(q) && c.now.Sub(q.asked) >= StreamLag
}
