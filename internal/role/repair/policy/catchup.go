package policy

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// StreamLag is how long a healthy host may take to put a change on its stream,
	// in order or not. The reference host polls its own log once a second.
	StreamLag = 2 * time.Second
	// mostHostDelay caps the wait for a host whose events arrive with old times,
	// since its clock may simply be wrong.
	mostHostDelay = 15 * time.Second
	// settleTime is how long an event that was read normally takes to settle, with room to spare.
	settleTime = 2 * time.Second
	// MovedOnWithin is the longest that a stream with no backlog takes to give MovedOn.
	MovedOnWithin = StreamLag + 3*settleTime
	// farEnough seqs past a commit, no earlier commit is still expected.
	farEnough = 1000
	// mostProbeGap is the longest pause between probes that prove nothing.
	mostProbeGap = 10 * time.Second
)

// Evidence says how far the stream has come since a host was asked.
type Evidence uint8

const (
	// Behind promises nothing.
	Behind Evidence = iota
	// MovedOn: what closely followed the events read by then has had its turn too.
	MovedOn
	// CaughtUp: all that the host had done by then is settled, or will never come.
	CaughtUp
)

// horizon is a moment that the stream is known to have passed, and the next one
// that it will have passed once seq is settled.
type horizon struct {
	reached, next time.Time
	seq           int64
}

func (h *horizon) pending() bool { return h.next.After(h.reached) }

func (h *horizon) settle(settled int64) {
	if h.pending() && settled >= h.seq {
		h.reached = h.next
	}
}

// Probe is a second, short connection that finds the end of a host's stream.
//
// While our stream is busy, the probe is live, and its first event marks the end.
// While ours is idle, the probe replays from where ours stands, and its silence
// shows that nothing is left: idleness alone could be a dead connection.
type Probe struct {
	Epoch  uint32
	Began  time.Time
	Replay bool
	Read   int64
}

// Cursor is where the probe subscribes. A replay starts one early, so that the
// host shows a sign of life.
func (p Probe) Cursor() int64 {
	if p.Replay && p.Read > 0 {
		return p.Read - 1
	}
	return model.Live
}

// Listen is how long the probe waits for an event.
func (p Probe) Listen() time.Duration {
	if p.Replay {
		return StreamLag / 2
	}
	return StreamLag
}

// Sighting is the outcome of a probe. The zero value is a failure.
type Sighting struct {
	// Seq and Time are those of the first event that is new to the probe.
	Seq  int64
	Time time.Time
	// Silent says that the host answered, but sent no such event.
	Silent bool
}

// CatchUp tells a host's backlog from its gaps, for all its accounts at once.
// The zero value is ready.
type CatchUp struct {
	progress          model.StreamProgress
	movedOn, caughtUp horizon
	movedOnRead       time.Time // when movedOn.seq was seen to be read
	probing           bool
	nextProbe         time.Time
	fruitless         Spell
}

// Observe takes in ingest's progress.
func (c *CatchUp) Observe(p model.StreamProgress, now time.Time) {
	if p.Epoch != c.progress.Epoch {
		c.movedOn.next, c.caughtUp.next = time.Time{}, time.Time{}
	}
	c.progress = p
	c.caughtUp.settle(p.Settled)
	if p.Connected {
		c.moveOn(p, now)
	}
}

// moveOn does not insist on Settled, which one other account's wait for the
// directory holds back for half a minute.
func (c *CatchUp) moveOn(p model.StreamProgress, now time.Time) {
	h := &c.movedOn
	switch {
	case !p.IdleSince.IsZero() && (!h.pending() || p.Read < h.seq):
		h.next, h.seq, c.movedOnRead = now.Add(-StreamLag), p.Read, now
	case !h.pending():
		h.next, h.seq, c.movedOnRead = now.Add(-StreamLag), p.Read+farEnough, time.Time{}
	case p.Read >= h.seq && c.movedOnRead.IsZero():
		c.movedOnRead = now
	case p.Read >= h.seq && now.Sub(c.movedOnRead) >= settleTime:
		h.settle(p.Read)
	}
	h.settle(p.Settled)
}

// Since returns the evidence for an answer that came at a moment.
func (c *CatchUp) Since(asked time.Time) Evidence {
	switch {
	case !c.caughtUp.reached.Before(asked):
		return CaughtUp
	case !c.movedOn.reached.Before(asked):
		return MovedOn
	}
	return Behind
}

// StartProbe returns a probe if one could help an answer from that moment, and
// none is under way. Report its outcome to EndProbe.
func (c *CatchUp) StartProbe(asked, now time.Time) (Probe, bool) {
	p := c.progress
	idle := !p.IdleSince.IsZero() && now.Sub(p.IdleSince) >= StreamLag
	// If the stream has gone idle before the end that a probe saw, the host may have lost that event.
	onItsWay := c.caughtUp.pending() && (!idle || p.Read >= c.caughtUp.seq)
	if c.probing || !p.Connected || onItsWay || c.Since(asked) == CaughtUp ||
		now.Sub(asked) < StreamLag || now.Before(c.nextProbe) {
		return Probe{}, false
	}
	c.probing = true
	return Probe{Epoch: p.Epoch, Began: now, Replay: idle, Read: p.Read}, true
}

// EndProbe takes in a probe's outcome, and any pause that the host asked for.
func (c *CatchUp) EndProbe(p Probe, s Sighting, retryAfter time.Duration, now time.Time) {
	c.probing, c.nextProbe = false, p.Began.Add(StreamLag/2)
	moment := p.Began.Add(-StreamLag)
	switch {
	case p.Epoch != c.progress.Epoch:
	case p.Replay && s.Silent:
		c.caughtUp.next, c.caughtUp.seq, c.fruitless = moment, p.Read, Spell{}
	case !p.Replay && s.Seq != 0:
		// A live event with an old time shows a host whose own stream runs late.
		if !s.Time.IsZero() && s.Time.Before(moment) {
			moment = p.Began.Add(-min(p.Began.Sub(s.Time), mostHostDelay))
		}
		c.caughtUp.next, c.caughtUp.seq, c.fruitless = moment, s.Seq, Spell{}
	default:
		c.nextProbe = now.Add(max(retryAfter, c.fruitless.Again(now, mostProbeGap)))
	}
}
