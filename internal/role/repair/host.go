package repair

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/wait"
)

// Limits for one host.
const (
	ownJobs     = 8 // it may always have
	hostCalls   = 8
	hostFetches = 4
	// hostArrivalCalls more are for accounts that have moved in.
	hostArrivalCalls = 128
	// hostLargeFetches of those may have a large slot or wait for one, which can take hours. hostLargeLine more wait to be one of them.
	hostLargeFetches = 2
	hostLargeLine    = 32
	markedPage       = 256
	// mostRest is the longest pause between two looks at a host's marks.
	mostRest = 3 * time.Second
)

// host is the repair of one host's accounts. It has goroutines only while there is work.
type host struct {
	*Repairer
	id             model.HostID
	wasConnected   bool // at the last scan, to which it belongs
	name           string
	serial         uint64 // tells its fetches from those that earlier readers began
	added          time.Time
	ctx            context.Context
	end            context.CancelFunc
	calls, fetches *gate
	arrivalCalls   *semaphore.Weighted
	largeTurns     *semaphore.Weighted
	largeLine      *semaphore.Weighted
	imports        *semaphore.Weighted
	room           *semaphore.Weighted // for jobs
	reminded       chan struct{}       // ends the rest between two looks at its marks

	asleep  *model.Host  // set while it has no reader; guarded by Repairer.mu
	resumed time.Time    // when the round of the marks, to which it belongs, last went through the suspended jobs
	unswept policy.Spell // of sweeps that gave up; it belongs to the one that runs

	recording *semaphore.Weighted // guards partial
	partial   bool                // as the sequencer has it

	mu                           sync.Mutex
	state                        model.Host
	checking, sweeping, learning bool
	sweeps                       policy.Sweeps
	// listsStatuses is set once its list has called any account inactive.
	listsStatuses bool
	// strangers is how many unknown entries of its list the next learning passes over, since the last gave up behind them.
	strangers   int
	recordSweep func() error // see leaveToLearner
	// unread is set if the last sweep did not get the whole list, and unlearned if the last learning left accounts: lapsed, if for failed lookups.
	unread, unlearned, lapsed bool
	relearnPause              time.Duration
	jobs, suspended           map[string]*job
	turnedAway                time.Time // when the node last had no job for it
	catchUp                   policy.CatchUp
	outage                    outage
}

func newHost(r *Repairer, state model.Host) *host {
	h := &host{
		Repairer: r, id: state.ID, name: state.Name, serial: rand.Uint64(), added: state.Added,
		calls: newGate(hostCalls), fetches: newGate(hostFetches), largeTurns: semaphore.NewWeighted(hostLargeFetches),
		arrivalCalls: semaphore.NewWeighted(hostArrivalCalls),
		largeLine:    semaphore.NewWeighted(hostLargeLine), imports: semaphore.NewWeighted(hostImports),
		room: semaphore.NewWeighted(int64(r.limits.hostJobs)), jobs: map[string]*job{}, suspended: map[string]*job{},
		recording: semaphore.NewWeighted(1), partial: state.Partial, reminded: make(chan struct{}, 1),
		sweeps: policy.NewSweeps(state, r.config.SweepInterval, time.Now()),
	}
	h.catchUp.Recall(state.Landmarks.Silent)
	h.ctx, h.end = context.WithCancel(r.life)
	return h
}

func (h *host) update(state model.Host) {
	h.mu.Lock()
	defer h.mu.Unlock()
	state.Position.Epoch, state.Compared = max(state.Position.Epoch, h.state.Position.Epoch), max(state.Compared, h.state.Compared)
	h.state = state
	if state.Marked > 0 && !h.checking {
		h.checking = true
		h.tasks.Go(h.checkMarked)
	} else if state.Marked > 0 {
		wait.Signal(h.reminded)
	}
}

func (h *host) locked(use func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	use()
}

func (h *host) accounts() (count int) {
	h.locked(func() { count = int(max(h.state.Accounts, 0)) })
	return count
}

// checkMarked goes round the host's marked accounts for as long as it has any.
func (h *host) checkMarked() {
	var fruitless policy.Spell
	for marked := true; marked; {
		if h.reachable() && h.startChecks() {
			fruitless = policy.Spell{}
		}
		alive := h.rest(fruitless.Again(time.Now(), mostRest))
		h.locked(func() {
			marked = alive && h.state.Marked > 0
			h.checking = marked
			if !marked {
				h.dropSuspended(func(*job) bool { return true })
			}
		})
	}
}

// rest ends early at news of the host, but lasts for a tick at least.
func (h *host) rest(pause time.Duration) (alive bool) {
	resting, end := context.WithTimeout(h.ctx, pause)
	defer end()
	if wait.Sleep(resting, tick) {
		_, _ = wait.Receive(resting, h.reminded) // or the pause is over
	}
	return h.ctx.Err() == nil
}

// startChecks starts a job for each account that is due, and reports whether the next round should follow soon.
func (h *host) startChecks() (busy bool) {
	for after, began := "", time.Now(); ; {
		page, err := control.Call(h.ctx, h.config.Control, control.Marked, &control.AccountsOfHost{Host: h.id, After: after, Limit: markedPage})
		if err != nil {
			h.log.Debug("cannot list marked accounts", "host", h.name, "error", err)
			return busy
		}
		pause := tick
		for i := range *page {
			account := &(*page)[i]
			after = account.DID
			if !h.resumeSuspended() {
				return busy
			}
			if h.due(account) {
				if !h.start(account) {
					return busy
				}
				busy, pause = true, 0
			} else if account.Returned && account.Parked > 0 && h.job(account.DID) != nil { // its commits wait for its next step
				busy = true
			}
		}
		if len(*page) < markedPage {
			h.locked(func() { h.dropSuspended(func(j *job) bool { return j.marked.Before(began) }) })
			return busy
		}
		if !wait.Sleep(h.ctx, pause) || !h.reachable() {
			return busy
		}
	}
}

func (h *host) due(account *model.Account) bool {
	var running, suspended *job
	h.locked(func() { running, suspended = h.jobs[account.DID], h.suspended[account.DID] }) // read first: a job stores its attempts before it ends
	if suspended != nil {
		suspended.marked = time.Now()
		return suspended.canGoOn(account)
	}
	past := h.attemptsOf(account.DID)
	if !past.Changed(account) && policy.AwaitsStream(account, h.config.Control.Now()) && !h.connected() {
		return false
	}
	return running == nil && past.Due(account, time.Now())
}

func (h *host) job(did string) *job {
	h.mu.Lock()
	defer h.mu.Unlock()
	return cmp.Or(h.jobs[did], h.suspended[did])
}

func (h *host) attemptsOf(did string) policy.Attempts {
	past, _ := h.attempts.Peek(hosted{h.id, did})
	return past
}

// start waits for room among the host's jobs. It fails if the node has none to spare.
func (h *host) start(account *model.Account) bool {
	did := account.DID
	if h.room.Acquire(h.ctx, 1) != nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	shared := len(h.jobs) >= ownJobs
	if shared && !h.jobSlots.TryAcquire(1) {
		h.room.Release(1)
		h.turnedAway = time.Now()
		return false
	}
	j := h.takeSuspended(did)
	if j == nil {
		j = newJob(h, did)
	}
	j.arriving = account.Returned || !account.Settling.IsZero()
	j.rationed = j.arriving && !account.Hint.Withheld()
	h.jobs[did] = j
	h.metrics.jobs.Inc()
	h.tasks.Go(func() {
		suspended := j.run()
		if shared {
			h.jobSlots.Release(1)
		}
		h.room.Release(1)
		h.metrics.jobs.Dec()
		h.locked(func() {
			delete(h.jobs, did)
			if suspended {
				h.keepSuspended(j)
			}
		})
	})
	return true
}
