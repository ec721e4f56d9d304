// Package clock decides what the cluster's time is. It does no I/O: the leader asks the voices.
//
// A time is proved once two voices show it, and no other time has as many. The voices are the asker's wall clock, the
// directory and a few hosts. Other nodes have none, since nodes often share a fault. Hosts are strangers, so they only
// bear out one of the first two. A proved time runs on monotonically, from leader to leader, until another is proved.
package clock

import (
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Sharp is how far two right clocks seem to differ, through a header that has whole seconds and a slow answer.
const Sharp = 3 * time.Second

// Voices are what was heard in one round. A silent one is zero.
type Voices struct {
	Own, Directory model.Reading
	Hosts          []model.Reading
}

// Proof is a time, and how far from it the truth may lie. The zero value is none.
type Proof struct {
	model.Reading
	Within time.Duration
}

// Prove prefers voices that agree to the second, so that a clock which is half a minute off dates nothing if hosts answer.
func (v Voices) Prove(now time.Time) Proof {
	all := slices.DeleteFunc(append([]model.Reading{v.Own, v.Directory}, v.Hosts...), model.Reading.IsZero)
	for _, within := range []time.Duration{Sharp, model.MaxSkew} {
		agree := func(a, b model.Reading) bool { return a.On(now).Sub(b.On(now)).Abs() <= within }
		votes := func(a model.Reading) int { return model.Count(all, func(b model.Reading) bool { return agree(a, b) }) }
		wins := func(a model.Reading) bool {
			rivals := func(b model.Reading) bool { return !agree(a, b) && votes(b) >= votes(a) }
			return !a.IsZero() && votes(a) >= 2 && !slices.ContainsFunc(all, rivals)
		}
		switch {
		case wins(v.Own) && within == Sharp:
			return Proof{v.Own, 0} // which is finer than a header
		case wins(v.Own):
			return Proof{v.Own, within}
		case wins(v.Directory):
			return Proof{v.Directory, within}
		}
	}
	return Proof{}
}

// Disputed reports whether hosts should be asked.
func (v Voices) Disputed(now time.Time) bool {
	proof := v.Prove(now)
	return proof.IsZero() || proof.Within > Sharp
}

// Trust is how far a time can be trusted.
type Trust uint8

const (
	// Unknown is the wall clock with nothing to bear it out. It dates no event, and makes no jump.
	Unknown Trust = iota
	// Assumed is the wall clock where nobody outside ever tells the time.
	Assumed
	// Proved is borne out by the outside, or by an operator.
	Proved
)

// Clock is the cluster's time in one leader's term. The zero value is ready, and safe for concurrent use.
type Clock struct {
	mu      sync.Mutex
	running model.Reading
	trust   Trust
	ahead   time.Duration // the wall clock's lead at the last proof
}

// Take steps to a proof, unless the time in use is one that it allows.
func (c *Clock) Take(proof Proof, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if proof.IsZero() {
		return
	}
	if c.trust != Proved || c.running.On(now).Sub(proof.On(now)).Abs() > proof.Within {
		c.running = proof.Reading
	}
	c.trust, c.ahead = Proved, c.lead(now)
}

// Assume goes by the wall clock, if no time is known.
func (c *Clock) Assume(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.trust == Unknown {
		c.running, c.trust = model.Read(now, now), Assumed
	}
}

// Now has no monotonic reading.
func (c *Clock) Now(now time.Time) (time.Time, Trust) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.trust == Unknown {
		return now.Round(0), Unknown
	}
	return c.running.On(now), c.trust
}

// Leapt reports whether the wall clock has moved against the time since the last proof, as it does when a machine wakes.
func (c *Clock) Leapt(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.trust != Unknown && (c.lead(now)-c.ahead).Abs() > Sharp
}

func (c *Clock) lead(now time.Time) time.Duration { return now.Round(0).Sub(c.running.On(now)) }
