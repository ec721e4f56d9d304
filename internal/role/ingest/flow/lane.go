package flow

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/triage"
)

const (
	// ownRate is the most bytes a second of a host's own pace that are assured, for each unit of its weight.
	ownRate = 1 << 20
	// A turn holds so many times more of its new events, or hundreds of hosts that catch up would crowd out a busy live one.
	ownPriority = 16
	// maxSlip is the lost ground that a host may make up at once. It covers a pause or an election.
	maxSlip = 2 * time.Second
	// After a loss of so much it makes up none. It is late in any case, and all hosts together would bury the consumers.
	outage = 5 * time.Second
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
	served int64
	owed   float64 // bytes by which it has overdrawn the budget

	// lag is the age at which its events are due, so that it stays as far behind as it is.
	lag      time.Duration
	regained time.Duration // when that was last lowered
	// returned says that it came with a backlog, and has not caught up.
	returned bool
	// These are token buckets, kept as the moment when each is full again.
	ownFull, limitFull time.Duration
	flood              flood
	// Of its leeway, so much time was used up when it wrote the last item that was looked at.
	leewayUsed, written time.Duration

	accounts int64
	interval time.Duration // between events, if the operator set a rate
	paused   bool
	disk     model.DiskUse
	pending  int // bytes that may yet reach the disk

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
	switch {
	case l.paused:
		return model.ThrottleDirectory
	case l.interval > 0 && l.limitFull-clock > max(time.Second-l.interval, 0):
		return model.ThrottleRate
	case l.diskUse(p, now).Charge(p.lifetimes())+int64(l.pending) > p.Disk.LimitFor(l.disk):
		return model.ThrottleQuota
	}
	return 0
}

func (p *Pressure) lifetimes() model.Lifetimes {
	return model.Lifetimes{Kept: p.Retention, Recent: p.Disk.Recent}
}

func (l *Lane) diskUse(p *Pressure, now time.Time) model.DiskUse {
	if now.Sub(l.disk.At) >= decayInterval {
		l.disk = l.disk.Later(now, p.lifetimes())
	}
	return l.disk
}

// age is how old the first item is by its host's clock.
func (l *Lane) age(now time.Time) time.Duration {
	if ev := l.items[0].Event; ev != nil && !ev.Time.IsZero() {
		const century = 100 * 365 * 24 * time.Hour // keeps sums from overflowing
		return min(max(now.Sub(ev.Time), -century), century)
	}
	return l.lag
}

// pace is what lets an item go on.
type pace int

const (
	// assured is the host's own pace, up to a rate that no consumer can cut.
	assured pace = iota
	// inLeeway is its own pace beyond that rate.
	inLeeway
	// budgeted is catching up or flooding.
	budgeted
)

// pace classes the first item, given the host's leeway in bytes a second. One whose clock is wrong is never starved.
func (l *Lane) pace(leeway, regain float64, now time.Time, clock time.Duration) pace {
	age := l.age(now)
	if age-l.lag > outage {
		l.lag, l.returned = age, true
	}
	if age < l.lag {
		l.lag, l.regained = l.lag-time.Duration(regain*float64(min(clock-l.regained, budgetBurst))), clock
	}
	if l.lag = max(l.lag, age-maxSlip); age.Abs() < maxSlip {
		l.lag, l.returned = min(l.lag, age), false // it has caught up
	}
	// Leeway goes by the host's clock. It is to keep a host on time, and one that writes far more would be late with it too.
	l.leewayUsed = min(max(l.leewayUsed-(clock-age-l.written), 0), budgetBurst)
	l.written = clock - age
	switch {
	case age < l.lag:
		return budgeted
	case l.ownFull-clock < maxSlip:
		return assured
	case float64(l.items[0].Cost) < (budgetBurst-l.leewayUsed).Seconds()*leeway:
		return inLeeway
	}
	return budgeted
}

func atOwnRate(cost int, weight float64) time.Duration {
	return time.Duration(float64(cost) * float64(time.Second) / (ownRate * weight))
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

// pop takes the first item, and charges the host for it.
func (l *Lane) pop(at pace, weight float64, now time.Time, clock time.Duration) *triage.Item {
	it, extra := l.items[0], at == budgeted
	switch at {
	case assured:
		l.ownFull = max(l.ownFull, clock) + atOwnRate(it.Cost, weight)
	case inLeeway:
		l.leewayUsed += atOwnRate(it.Cost, leewayOf(l, weight)/ownRate)
	case budgeted:
		l.lag = min(l.lag, l.age(now))
	}
	if !extra && !l.returned {
		weight *= ownPriority
	}
	l.limitFull = max(l.limitFull, clock) + l.interval
	l.served += int64(float64(it.Cost+frameCost) / weight)
	l.bytes, l.pending = l.bytes-it.Cost, l.pending+it.Cost
	l.items[0], l.items = nil, l.items[1:]
	it.Extra, it.Admitted, it.Queued = extra, now, min(now.Sub(it.Read), now.Sub(l.barred))
	it.Limited = !l.waiting.IsZero() && !l.throttle.Shared()
	return it
}

// NewLane returns the lane of a host that has used so much of the disk.
func NewLane(use model.DiskUse) Lane { return Lane{disk: use} }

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
	l.accounts = max(host.Accounts, 0)
}

// Clear drops the items that wait, once the reader has stopped and will begin again before them.
func (l *Lane) Clear() { l.items, l.bytes, l.room, l.waiting = nil, 0, nil, time.Time{} }

// IsIdle reports that all of the host's items have been taken and released.
func (l *Lane) IsIdle() bool { return len(l.items) == 0 && l.pending == 0 }

// Pause stops the lane, or lets it go on, for the sake of its events that wait for the directory.
func (l *Lane) Pause(paused bool) { l.paused = paused }

// Hold takes a change in the bytes of those events, which count against its quota.
func (l *Lane) Hold(bytes int) { l.pending += bytes }
