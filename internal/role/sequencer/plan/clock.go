package plan

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Clock is the cluster's time in one leader's term. Nodes often share a wrong clock, so they prove nothing, however many agree.
// Only the outside does, or the last leader through the log. A proved time then runs on by the monotonic clock.
// Each now must have a reading of that, and no other time may. The zero value is ready, and safe for concurrent use.
type Clock struct {
	mu            sync.Mutex
	inUse, proved reading
	seen          faces
	agreed        reading // what most nodes last had
	weighed       faces   // as of the last Consult
	consulted     time.Time
	tied          bool // it had no host to ask
	refuted       bool // hosts agree on a time that no clock shows
}

const consultEvery = time.Minute

// reading is a time at a moment of this process.
type reading struct{ time, at time.Time }

func (r reading) known() bool { return !r.at.IsZero() }

func (r reading) on(now time.Time) time.Time { return r.time.Add(now.Sub(r.at)) }

func (r reading) agrees(t, now time.Time) bool { return r.known() && model.ClocksAgree(r.on(now), t) }

// Observe takes this node's clock, those of all nodes, of which a silent one's is zero, and what the log has of the time.
func (c *Clock) Observe(own Face, all []Face, log model.ClockRecord, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seen = newFaces(own, all, log, now)
	c.agreed = cmp.Or(c.seen.most, c.agreed)
	c.choose(now)
}

// guess gives the likeliest time where none is proved, and whether nothing is known against it.
func (c *Clock) guess() (_ reading, credible bool) {
	if c.agreed.known() {
		return c.agreed, c.seen.follows(c.agreed.on(c.seen.at))
	}
	return c.seen.guess()
}

func (c *Clock) choose(now time.Time) {
	if c.inUse = c.proved; !c.proved.known() {
		c.inUse, _ = c.guess()
	}
	if own := c.seen.own(); c.inUse.agrees(own.on(now), now) {
		c.inUse = own // which is finer than a header's seconds
	}
}

// Inherit takes the last leader's proof, if a clock goes on from it. Most voters must have run since, as a clock may stand still while its machine is off.
func (c *Clock) Inherit(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	gap := func(r reading) time.Duration { return r.on(now).Sub(time.UnixMicro(c.seen.log.Micros)).Abs() }
	nearest := slices.SortedFunc(slices.Values(c.seen.corrected()), func(a, b reading) int { return cmp.Compare(gap(a), gap(b)) })
	for _, r := range append([]reading{c.seen.most}, nearest...) {
		if r.known() && c.seen.follows(r.on(now)) && near(r.on(now), c.seen.log.Micros) {
			c.proved = r
			c.choose(now)
			return
		}
	}
}

// Proved reports whether the time has been borne out against every clock that now differs from it.
func (c *Clock) Proved(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.isProved(now)
}

func (c *Clock) isProved(now time.Time) bool {
	contests := func(face Face) bool {
		wall := reading{face.Wall, c.seen.at}.on(now)
		return !c.proved.agrees(wall, now) && !c.proved.agrees(wall.Add(-c.seen.log.Ahead(face.Node)), now) && !c.weighed.show(wall, now)
	}
	return c.mostBearOut(now) || c.proved.known() && !slices.ContainsFunc(c.seen.heard, contests)
}

func (c *Clock) mostBearOut(now time.Time) bool {
	return c.proved.known() && c.seen.most.agrees(c.proved.on(now), now)
}

// MarkPunctual notes whose clocks show the time that is proved, since no number of others can make those wrong.
func (c *Clock) MarkPunctual(contacts map[model.NodeID]Contact, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	proved := c.isProved(now)
	for id, contact := range contacts {
		contact.Punctual = proved && c.proved.agrees(now.Round(0).Add(contact.Skew), now)
		contacts[id] = contact
	}
}

// Tied reports whether the proof is a choice between the directory and the nodes, made with no host to ask.
func (c *Clock) Tied() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tied
}

// Discredited reports whether there is no time but that of clocks which are known to be bad.
func (c *Clock) Discredited() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, credible := c.guess()
	return !c.proved.known() && (c.refuted || !credible)
}

// MostAgree reports whether most nodes have one time, and nothing is known against their clocks.
func (c *Clock) MostAgree() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seen.most.known()
}

// Doubts reports whether the outside's time could settle something. A machine that is paused stops both its clocks, so in time it always could.
func (c *Clock) Doubts(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	differs := func(wall reading) bool { return !c.proved.agrees(wall.on(now), now) }
	return c.tied || now.Sub(c.consulted) >= consultEvery || !c.mostBearOut(now) && slices.ContainsFunc(c.seen.walls(), differs)
}

// Disputes reports whether hosts should be asked about the directory's time.
func (c *Clock) Disputes(directory, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.disputes(directory, now)
}

func (c *Clock) disputes(directory, now time.Time) bool {
	return !c.inUse.agrees(directory, now) || !c.seen.show(directory, now)
}

// Consult chooses among the time that is proved, the directory's and the nodes', which win a tie in that order. The
// nodes have one voice together, and the directory and each host one. A lone voice for a time before the log's is none.
// Those that were asked in vain give zero. Without the directory, a time needs most of the hosts that answered.
func (c *Clock) Consult(directory time.Time, hosts []time.Time, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	outside := model.Without(append(slices.Clip(hosts), directory), time.Time{})
	voices := func(t time.Time) int {
		n := agreeing(outside, t)
		if directory.IsZero() && n <= len(outside)/2 {
			return 0
		}
		if c.seen.show(t, now) {
			n++
		}
		if n == 1 && !c.seen.follows(t) {
			return 0
		}
		return n
	}
	var candidates []reading
	if !directory.IsZero() {
		c.consulted, c.tied = now, len(hosts) == 0 && c.disputes(directory, now)
		candidates = []reading{{directory, now}}
		// Against most nodes the earlier wins, since only a time that is too early can be put right.
		if most := c.seen.most; most.known() && !most.agrees(directory, now) && most.on(now).Before(directory) {
			candidates = []reading{most, {directory, now}}
		}
	}
	most := 0
	if c.proved.known() {
		most = max(1, voices(c.proved.on(now)))
	}
	for _, candidate := range slices.Concat(candidates, c.seen.corrected(), c.seen.walls()) {
		if n := voices(candidate.on(now)); n > most {
			c.proved, most = candidate, n
		}
	}
	if len(outside) > 0 {
		c.weighed = c.seen
		c.refuted = c.refuted || slices.ContainsFunc(outside, func(t time.Time) bool { return agreeing(outside, t) > 1 })
	}
	c.choose(now)
}

// Record is what the log is to keep, or nil while the time is not proved. What it had of a member that is silent stays.
func (c *Clock) Record(view *model.View, now time.Time) *model.ClockRecord {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isProved(now) {
		return nil
	}
	record := &model.ClockRecord{Micros: c.inUse.on(now).UnixMicro()}
	for _, face := range c.seen.heard {
		if then := c.inUse.on(c.seen.at); !model.ClocksAgree(face.Wall, then) {
			record.Wrong = append(record.Wrong, model.WrongClock{Node: face.Node, Ahead: face.Wall.Sub(then)})
		}
	}
	for _, old := range c.seen.log.Wrong {
		if _, member := view.Node(old.Node); member && !c.seen.hear(old.Node) {
			record.Wrong = append(record.Wrong, old)
		}
	}
	slices.SortFunc(record.Wrong, func(a, b model.WrongClock) int { return cmp.Compare(a.Node, b.Node) })
	return record
}

// Now is as of the last Observe.
func (c *Clock) Now(now time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.inUse.on(now)
}
