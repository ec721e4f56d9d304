// Package fence decides when an event may be ordered, given how far the directory's change
// feed has been followed. An event is admitted once a round trip to the feed has begun after
// it reached the relay, and ended: any change published before it is then ahead of it in the log.
//
// It does no I/O and reads no clock. Its caller passes on each status of the feed, and calls
// Tick every TickInterval. Nothing here is safe for concurrent use.
package fence

import (
	"cmp"
	"maps"
	"time"

	"driftwood.example/driftwood/internal/outside/directory"
)

const (
	// TickInterval is how often Tick is to be called.
	TickInterval = 50 * time.Millisecond
	// OutageAfter is how long the directory may leave a request unanswered.
	OutageAfter = time.Second
	// backlogPatience takes its place for a backlog's pages, and for the first, unless they fail.
	backlogPatience = 10 * time.Second
	// CutOffAfter is the silence after which another voter may do better.
	CutOffAfter = OutageAfter / 2
	// Beyond maxDisputes, no account flows through an outage.
	maxDisputes = 1 << 18
	// disputeMemory outlasts the gap at which ingest repeats a dispute.
	disputeMemory = 10 * time.Second
)

// Policy is the operator's choice, and how the term began.
type Policy struct {
	// Lag is how long before an event a round trip may have begun.
	Lag time.Duration
	// Flow admits known accounts during an outage.
	Flow bool
	// TakesOver is set if the last leader had no backlog just now, so that the first page is no longer than any other.
	TakesOver bool
}

// Fence is the state of one leader's term.
type Fence struct {
	policy        Policy
	feed          directory.Status
	outage        bool
	ticked, awake time.Time
	disputes      map[string]dispute
	swept         time.Time
}

// dispute is another host's claim to an account.
type dispute struct {
	last     time.Time
	lookedUp bool // the directory has answered about the account since the dispute began
}

// New returns a fence that admits nothing yet.
func New(policy Policy) *Fence { return &Fence{policy: policy, disputes: map[string]dispute{}} }

// Observe takes the feed's newest status.
func (f *Fence) Observe(feed directory.Status, now time.Time) {
	prompt := feed.Covered.After(f.feed.Covered) && now.Sub(feed.Covered) < OutageAfter
	// A restarted relay learns of every move before it relays. One that has flowed through an outage is not stopped by its end.
	starting := feed.Covered.IsZero() && !f.policy.TakesOver && feed.CatchingUp && feed.Problem == ""
	f.feed, f.outage = feed, f.outage && !prompt && !starting
}

// Tick notices an outage.
func (f *Fence) Tick(now time.Time) {
	if now.Sub(f.ticked) > CutOffAfter {
		f.awake = now // a pause of this process says nothing of the directory
	}
	f.ticked = now
	limit := OutageAfter
	if f.feed.Problem == "" && (f.feed.Covered.IsZero() && !f.policy.TakesOver || f.feed.CatchingUp) {
		limit = backlogPatience
	}
	f.outage = f.outage || f.silence(now) >= limit
	if now.Sub(f.swept) >= disputeMemory {
		f.swept = now
		maps.DeleteFunc(f.disputes, func(_ string, d dispute) bool { return f.feed.Covered.Sub(d.last) > disputeMemory })
	}
}

func (f *Fence) silence(now time.Time) time.Duration {
	if f.feed.Unanswered.IsZero() {
		return 0
	}
	return min(now.Sub(f.feed.Unanswered), now.Sub(f.awake))
}

// CutOff reports a silence that is worth asking the other voters about. A pause that the directory asks for is not to be dodged.
func (f *Fence) CutOff() bool { return !f.feed.Spared && f.silence(f.ticked) >= CutOffAfter }

// InOutage reports whether the feed has stopped answering.
func (f *Fence) InOutage() bool { return f.outage }

// Flowing reports whether events are admitted without the directory.
func (f *Fence) Flowing() bool { return f.outage && f.policy.Flow && len(f.disputes) < maxDisputes }

// Needs returns the moment after which a round trip must begin for an event that arrived at another.
func (f *Fence) Needs(arrived time.Time) time.Time { return arrived.Add(-f.policy.Lag) }

// Admits reports whether an event may be proposed. Where there is no feed, it has waited for a lookup instead.
func (f *Fence) Admits(arrived time.Time) bool {
	return f.feed.Covered.After(f.Needs(arrived)) || f.feed.Absent || f.Flowing()
}

// Problem says why changes are not being followed, and whether events wait for that.
func (f *Fence) Problem() (problem string, halted bool) {
	switch {
	case f.outage:
		return cmp.Or(f.feed.Problem, "the directory answers too slowly"), !f.Flowing()
	case f.feed.CatchingUp:
		return "a backlog of the directory's changes is being read", true
	case f.silence(f.ticked) >= OutageAfter:
		return "the directory has yet to give its first answer", true
	}
	return "", false
}

// Current reports whether stored identities keep up with the directory.
func (f *Fence) Current() bool { return f.feed.Proven && !f.outage && !f.feed.CatchingUp }

// Paced reports whether events wait for polls that are far apart.
func (f *Fence) Paced() bool { return f.feed.Paced }

// Polled reports that every batch waits for such a poll.
func (f *Fence) Polled() bool { return f.feed.Paced && f.policy.Lag == 0 && !f.Flowing() }

// Wary reports that the directory has lately cut a page short.
func (f *Fence) Wary() bool { return f.feed.Wary }

// Trust is how far an account's stored identity may be used.
type Trust uint8

const (
	// LookUp means that an event waits for a lookup that began after it arrived.
	LookUp Trust = iota
	// Once serves the events that have arrived, for want of a directory.
	Once
	// Followed means that the change feed keeps it current.
	Followed
)

// Trust judges an account's stored identity.
func (f *Fence) Trust(did string) Trust {
	_, disputed := f.disputes[did]
	switch {
	case !directory.IsPLC(did), disputed && f.Flowing():
		return LookUp
	case f.feed.Proven:
		return Followed
	case f.Flowing():
		return Once
	}
	return LookUp
}

// Dispute notes that a host has spoken for an account that is stored as another's.
func (f *Fence) Dispute(did string, now time.Time) {
	if d, known := f.disputes[did]; f.policy.Flow && (known || len(f.disputes) < maxDisputes) {
		f.disputes[did] = dispute{last: now, lookedUp: d.lookedUp}
	}
}

// LookedUp notes an answer of the directory. In an outage of the feed alone, a disputed account flows on those.
func (f *Fence) LookedUp(did string) {
	if d, known := f.disputes[did]; known && f.outage {
		f.disputes[did] = dispute{last: d.last, lookedUp: true}
	}
}

// Disputes reports whether an admitted event was already on its way when its account was disputed,
// so that nothing vouches for its host.
func (f *Fence) Disputes(did string, arrived time.Time) bool {
	d, disputed := f.disputes[did]
	return disputed && !d.lookedUp && f.Flowing() && !f.feed.Covered.After(f.Needs(arrived))
}
