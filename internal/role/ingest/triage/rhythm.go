package triage

import (
	"math/bits"
	"time"

	"driftwood.example/driftwood/internal/cluster/beat"
)

const (
	// batchGap is the time between the beats of a node that alone reads hosts.
	batchGap = 4 * time.Millisecond
	// A node that had events in steadyBeats of the last 16 promises a batch for the next, and the leader expects it.
	steadyBeats = 7
)

// rhythm lets one batch that is not full close in each beat. So an event after a quiet
// beat goes at once, and a busy cluster's events share their syncs and their entry.
type rhythm struct {
	phase beat.Phase
	// shared is set if other nodes send batches too, and paced if those wait for polls of the directory that are far apart.
	shared, paced bool

	next     time.Time
	since    time.Time // when a batch could first have closed
	spent    bool      // one has closed in this beat
	lately   uint16    // a bit for each beat that had events, the lowest for this one
	promised bool
}

// SetPace says how many nodes are sending batches, and whether those wait for polls of the directory that are far apart.
func (c *Core) SetPace(nodes int, paced bool) { c.batcher.shared, c.batcher.paced = nodes > 1, paced }

// SetPhase says when the leader's beats are.
func (c *Core) SetPhase(phase beat.Phase) { c.batcher.phase = phase }

// NextBeat is when the present beat ends. All that has been read by then should Arrive before NextBatch is called.
func (c *Core) NextBeat(now time.Time) time.Time {
	c.batcher.advance(now)
	return c.batcher.next
}

func (r *rhythm) gap() time.Duration {
	if r.shared || r.paced {
		return max(r.phase.Interval, beat.Interval)
	}
	return batchGap
}

func (r *rhythm) advance(now time.Time) {
	late, gap := now.Sub(r.next), r.gap()
	if late < 0 {
		return
	}
	r.lately <<= 1 + late/gap
	if r.spent {
		r.since = now
	}
	r.spent = false
	if r.next = r.phase.After(now, gap); late < gap/2 && late+r.next.Sub(now) < gap/2 {
		r.next = r.next.Add(gap) // that is this beat, since the phase has moved
	}
}

// noteBatch reports whether the batch promises another.
func (r *rhythm) noteBatch(hasEvents bool) (steady bool) {
	r.spent = true
	if hasEvents {
		r.lately |= 1
	}
	r.promised = bits.OnesCount16(r.lately) >= steadyBeats && r.shared && !r.paced
	return r.promised
}
