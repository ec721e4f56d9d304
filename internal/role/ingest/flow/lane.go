package flow

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/window"
	"driftwood.example/driftwood/internal/role/ingest/triage"
)

const (
	// assuredRate is the bytes a second of live events that no consumer can cut, for each unit of a host's weight.
	assuredRate = 1 << 20
	// A turn holds so many times more of those, or hundreds of hosts that catch up would crowd out a busy live one.
	assuredPriority = 16
	// A surge is up to accountRate for each account, which is more than the reference PDS lets one write.
	// It is at most leastSurge, or what would be a flood if that is more.
	accountRate, leastSurge = 8 << 10, 16 << 20
	// A flood is what a host sends beyond floodFactor times its assured rate, and beyond its accounts' part of the window.
	// Nor does one begin below loneFlood, divided among the consumers.
	floodFactor, loneFlood = 4, 1e7
	// That part is reckoned among at least leastNetwork accounts, since anyone has a large part of a few.
	leastNetwork = 10_000
	// A host may be so far ahead of the rate of a surge, and of that at which a flood begins.
	surgeBurst, floodBurst = 100 * time.Millisecond, 750 * time.Millisecond
	// decayInterval is long enough for a small host's use of the disk to change by whole bytes.
	decayInterval = 5 * time.Second
	// A host counts as throttled once it has waited so long since its last report.
	noticeable = 100 * time.Millisecond
)

// Lane is one host's place in a Queue, and is guarded with it.
type Lane struct {
	items  []*triage.Item
	bytes  int
	listed bool
	room   chan struct{} // set while its reader waits
	// served is its place in the queue's virtual time, in bytes for each unit of weight.
	served    int64
	overdraft window.Overdraft

	timeliness
	rates             rates
	assured, ordinary bucket
	surge             bucket        // goes by the host's clock, so one that writes far more than it allows gets little of it
	written           time.Duration // when it wrote the last item that was looked at
	limitFull         time.Duration

	domain   string    // set for a stranger
	counted  time.Time // the period in which that has counted it
	accounts int64
	interval time.Duration // between events, if the operator set a rate
	paused   bool
	disk     model.DiskUse
	recorded model.DiskUse // what the sequencer has of that, or will have
	pending  int           // bytes that may yet reach the disk
	packed   int64         // those of them that are in a batch

	throttle model.Throttle // the last cause
	waiting  time.Time      // since when, if it waits now
	waited   time.Duration  // before that, since the last report
	barred   time.Time      // when it last waited for anything but this node
}

// share is the host's part of all accounts.
func (l *Lane) share(p *Pressure) float64 {
	return float64(l.accounts) / float64(max(p.Accounts, l.accounts, 1))
}

// forbidden returns what keeps the host from sending anything, however much room there is.
func (l *Lane) forbidden(p *Pressure, now time.Time, clock time.Duration) model.Throttle {
	switch charge := l.diskUse(p, now).Charge(p.lifetimes()) + int64(l.pending); {
	case l.paused:
		return model.ThrottleDirectory
	case l.interval > 0 && l.limitFull-clock > max(time.Second-l.interval, 0):
		return model.ThrottleRate
	case charge > p.Disk.LimitFor(l.disk):
		return model.ThrottleQuota
	case charge > p.domainLimit(l):
		return model.ThrottleDomain
	}
	return 0
}

func (l *Lane) diskUse(p *Pressure, now time.Time) model.DiskUse {
	if now.Sub(l.disk.At) >= decayInterval {
		l.disk, l.recorded = l.disk.Later(now, p.lifetimes()), l.recorded.Later(now, p.lifetimes())
	}
	return l.disk
}

// rates are a host's, in bytes a second.
type rates struct{ assured, surge, ordinary float64 }

// setRates takes the host's weight, its part of a host's own rates, and the rate at which the window lets backlogs in.
func (l *Lane) setRates(weight, own, backlogs float64, p *Pressure) {
	assured := assuredRate * weight
	surge := min(accountRate*float64(l.accounts), max(leastSurge, (floodFactor-1)*assured))
	part := backlogs * min(l.share(p), float64(l.accounts)/leastNetwork)
	l.rates = rates{assured, surge, max(floodFactor*assured, part, own*loneFlood/float64(max(p.Consumers, 1)))}
}

// classify says whether the first item is bulk, and of which class. A live event has that of a surge.
// Moving is for how long the node has had no outage.
func (l *Lane) classify(now time.Time, clock, moving time.Duration) (_ window.Class, bulk bool) {
	age := age(l.items[0].Event, now)
	lag := l.lag(age, min(now.Sub(l.items[0].Read), moving))
	l.written = clock - age
	l.surge = min(l.surge, bucket(l.written+2*surgeBurst)) // the host's clock may go back
	hasAssured := l.assured.has(l.slip(), clock)
	switch {
	case hasAssured && l.due(lag):
		return window.Surge, false
	case (!l.returned || l.due(lag)) && (hasAssured || l.surge.has(surgeBurst, l.written) && float64(l.items[0].Cost) < l.rates.surge*surgeBurst.Seconds()):
		return window.Surge, true
	case l.ordinary.has(floodBurst, clock):
		return window.Backlog, true
	}
	return window.Flood, true
}

// charge counts bytes against the host's rates, and reports whether they are within the assured one.
func (l *Lane) charge(bytes int, class window.Class, clock time.Duration) (assured bool) {
	switch {
	case l.assured.has(l.slip(), clock):
		l.assured.take(bytes, l.rates.assured, clock)
		return true
	case class == window.Surge:
		l.surge.take(bytes, l.rates.surge, l.written)
	case class == window.Backlog:
		l.ordinary.take(bytes, l.rates.ordinary, clock)
	}
	return false
}

func (l *Lane) stop(cause model.Throttle, now time.Time) {
	if cause != model.ThrottleBusy {
		l.barred = now
	}
	if l.throttle = cause; l.waiting.IsZero() {
		l.waiting = now
	}
}

func (l *Lane) wait(now time.Time) time.Duration {
	if l.waiting.IsZero() {
		return l.waited
	}
	return l.waited + now.Sub(l.waiting)
}

// pop takes the first item, and counts it against the host's turn.
func (l *Lane) pop(weight float64, now time.Time, clock time.Duration) *triage.Item {
	it := l.items[0]
	l.limitFull = max(l.limitFull, clock) + l.interval
	l.served += int64(float64(it.Cost+frameCost) / weight)
	l.bytes, l.pending = l.bytes-it.Cost, l.pending+it.Cost
	l.items[0], l.items = nil, l.items[1:]
	it.Admitted, it.Queued = now, min(now.Sub(it.Read), now.Sub(l.barred))
	it.Limited = !l.waiting.IsZero() && !l.throttle.Shared()
	return it
}

// NewLane returns the lane of a host that has used so much of the disk, of which the sequencer has recorded at least so much.
func NewLane(use, recorded model.DiskUse) Lane { return Lane{disk: use, recorded: recorded} }

// Configure takes the host's size, and the operator's limit.
func (l *Lane) Configure(host model.Host) {
	const longest = 1e6 // seconds
	var interval time.Duration
	if rate := host.Limits.EventsPerSecond; rate > 0 {
		interval = time.Duration(min(1/rate, longest) * float64(time.Second))
	}
	if interval != l.interval {
		l.interval, l.limitFull = interval, 0
	}
	l.accounts, l.domain = max(host.Accounts, 0), host.Domain
}

// Clear drops the items that wait, once the reader has stopped and will begin again before them.
func (l *Lane) Clear() { l.items, l.bytes, l.room, l.waiting = nil, 0, nil, time.Time{} }

// IsIdle reports that all of the host's items have been taken and released.
func (l *Lane) IsIdle() bool { return len(l.items) == 0 && l.pending == 0 }

// Pause stops the lane, or lets it go on, for the sake of its events that wait for the directory.
func (l *Lane) Pause(paused bool) { l.paused = paused }

// Hold takes a change in the bytes of those events, which count against its quota.
func (l *Lane) Hold(bytes int) { l.pending += bytes }
