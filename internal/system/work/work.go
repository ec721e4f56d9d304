// Package work shares the cores among the jobs that compute. The scheduler treats all
// goroutines alike, so a thousand runnable ones would delay a heartbeat by a thousand
// turns. Here they wait without being runnable, and live events go first.
package work

import (
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/system/machine"
)

// Class says how urgent a job is.
type Class uint8

const (
	// Live makes the blocks that live consumers wait for. It never waits. There are few such jobs, since consumers share them.
	Live Class = iota
	// Send writes to live consumers. There are thousands of such jobs, which would starve all others if they never waited.
	// A write that has waited carries more, so most of what they give up costs them no ground.
	Send
	// Courier makes the small writes. In Send's line, one courier's thousands of consumers would have the turns of a single wide one.
	Courier
	// Verify checks a new event.
	Verify
	// Dial is a handshake with a host.
	Dial
	// Greet is a handshake with a client. The newest goes first: in a line that is longer than
	// their patience, each would be served just as it left, and come back.
	Greet
	// Admit reads what a consumer asks for, which may be 20,000 DIDs.
	Admit
	// Rejoin serves consumers that are only seconds behind, as after the loss of their edge.
	Rejoin
	// Upkeep frees room and repairs: rewriting, imports and exports.
	Upkeep
	// Replay serves consumers that are further behind.
	Replay
	classes
)

// weights divide the time among the classes that wait, so that none starves.
var weights = [classes]time.Duration{Live: 32, Send: 64, Courier: 32, Verify: 32, Dial: 32, Greet: 32, Admit: 32, Rejoin: 8, Upkeep: 4, Replay: 1}

// rushWeights are for the jobs that come in a burst when a node is lost, while the events of those who wait grow old.
// A class has them until it has had all cores for rushLength, and under a flood for one part in rushShare of the time.
// Any more for Dial only moves the delay to all other hosts (journal/turns-for-writes.md).
var rushWeights = [classes]time.Duration{Dial: 112, Greet: 192, Admit: 192, Rejoin: 64}

const rushLength, rushShare = 2 * time.Second, 10

// curbLength outlasts the gap between two batches of a busy node.
const curbLength = 200 * time.Millisecond

var process = &gate{cores: machine.Cores()}

// Do runs a job in a slot. It should take about a millisecond, and must not
// wait for I/O, for another goroutine or for another slot.
func Do(class Class, job func()) {
	defer Enter(class).Leave()
	job()
}

// Enter waits for a slot, for a job that cannot be one function.
func Enter(class Class) Slot { return process.enter(class, 0) }

// EnterAt is Enter for a job with a rank. Of a class's jobs the lowest rank goes first, and among equals the first to come.
func EnterAt(class Class, rank int64) Slot { return process.enter(class, rank) }

// EnterUnless is Enter for a job that may become needless, which it asks now and then, and when its turn has come.
func EnterUnless(class Class, needless func() bool) (_ Slot, entered bool) {
	return process.enterUnless(class, needless)
}

// Waited is the time during which any job of a class has waited, ever.
func Waited(class Class) time.Duration { return process.waitedFor(class) }

// CurbDials suspends their rush for a moment, since live events have waited long. On slow cores its weight leaves those too little.
func CurbDials() { process.curb(Dial) }

// Slot is the right to compute.
type Slot struct {
	gate  *gate
	class Class
	rank  int64
	since time.Time
	bytes int // that Spend has counted since it last read the clock
}

// Leave gives the slot back.
func (s Slot) Leave() {
	if s.gate.leave(s.class, time.Since(s.since)) {
		// Without this, whatever else is runnable would wait for the scheduler's 10 ms.
		runtime.Gosched()
	}
}

// IsOver reports whether the slot has been held for its millisecond.
func (s Slot) IsOver() bool { return time.Since(s.since) >= time.Millisecond }

// Renew lets others have a turn, if this one is over.
func (s Slot) Renew() Slot {
	if !s.IsOver() {
		return s
	}
	s.Leave()
	return s.gate.enter(s.class, s.rank)
}

// Aside gives the slot up while a job waits for something else.
func (s *Slot) Aside(waits func()) {
	s.Leave()
	waits()
	*s = s.gate.enter(s.class, s.rank)
}

// Spend is Renew before a step of so many bytes, for steps that may take hardly longer than reading the clock.
func (s Slot) Spend(bytes int) Slot {
	const leastStep, unchecked = 256, 16 << 10
	if s.bytes >= unchecked {
		s.bytes = 0
		s = s.Renew()
	}
	s.bytes += max(bytes, leastStep)
	return s
}

// gate is a weighted fair queue: the class that has used the least of its weight goes next.
type gate struct {
	cores int

	mu      sync.Mutex
	busy    [classes]int
	total   int
	waiting [classes][]waiter
	used    [classes]time.Duration
	rested  [classes]time.Time // when a class will have its whole rush again
	curbed  [classes]time.Time // until when it has none
	// These only add up: the time in slots, and that for which any job of a class has waited.
	held, waited [classes]time.Duration
	since        [classes]time.Time
}

type waiter struct {
	rank int64
	turn chan struct{}
}

func (g *gate) enter(class Class, rank int64) Slot {
	if turn := g.join(class, rank); turn != nil {
		<-turn
	}
	return Slot{gate: g, class: class, rank: rank, since: time.Now()}
}

func (g *gate) enterUnless(class Class, needless func() bool) (Slot, bool) {
	const askEvery = 500 * time.Millisecond
	for turn := g.join(class, 0); turn != nil; {
		select {
		case <-turn:
			turn = nil
		case <-time.After(askEvery):
			if needless() && g.quit(class, turn) {
				return Slot{}, false
			}
		}
	}
	if needless() {
		g.leave(class, 0)
		return Slot{}, false
	}
	return Slot{gate: g, class: class, since: time.Now()}, true
}

// join returns nil if the job has its slot at once, and otherwise a channel that is closed when it has.
func (g *gate) join(class Class, rank int64) (turn chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.hasRoom(class) {
		g.admit(class)
		return nil
	}
	turn = make(chan struct{})
	line := g.waiting[class]
	at := sort.Search(len(line), func(i int) bool { return line[i].rank > rank })
	g.waiting[class] = slices.Insert(line, at, waiter{rank, turn})
	if len(line) == 0 {
		g.since[class] = time.Now()
	}
	return turn
}

func (g *gate) waitedFor(class Class) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.waited[class]
}

// quit leaves the line, unless the turn has come.
func (g *gate) quit(class Class, turn chan struct{}) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	at := slices.IndexFunc(g.waiting[class], func(w waiter) bool { return w.turn == turn })
	if at >= 0 {
		g.waiting[class] = slices.Delete(g.waiting[class], at, at+1)
	}
	return at >= 0
}

// hasRoom keeps one core for what new events wait for, and for all that takes no slot, such as system calls.
// A small machine cannot spare it while a crowd catches up, which would then lose ground (journal/slow-survivors.md).
func (g *gate) hasRoom(class Class) bool {
	const smallMachine = 3
	lesser := g.busy[Greet] + g.busy[Admit] + g.busy[Upkeep] + g.busy[Replay]
	urgent := class <= Dial
	if g.cores > smallMachine {
		lesser += g.busy[Rejoin]
	} else if class == Rejoin {
		urgent = true
	}
	return class == Live || g.total < g.cores && (urgent || lesser < max(1, g.cores-1))
}

func (g *gate) admit(class Class) {
	g.busy[class]++
	g.total++
	// Use counts from that of the class that has the turn, so an idle class saves nothing up.
	// Live jobs take their turns too, so that each share is one of all the work.
	paid := g.used[class]
	for c := range classes {
		g.used[c] = max(0, g.used[c]-paid)
	}
}

// leave reports whether the job should give way, since every core was taken.
func (g *gate) leave(class Class, took time.Duration) (full bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	full = class != Live && g.total >= g.cores
	g.busy[class]--
	g.total--
	g.used[class] += took / g.weight(class, took)
	g.held[class] += took
	next := classes
	for c := range classes {
		if len(g.waiting[c]) > 0 && g.hasRoom(c) && (next == classes || g.used[c] < g.used[next]) {
			next = c
		}
	}
	if next != classes {
		now := time.Now()
		g.waited[next], g.since[next] = g.waited[next]+now.Sub(g.since[next]), now
		close(g.takeTurn(next))
		g.admit(next)
	}
	return full
}

func (g *gate) curb(class Class) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.curbed[class] = time.Now().Add(curbLength)
}

// weight is that at which a job's time counts.
func (g *gate) weight(class Class, took time.Duration) time.Duration {
	if rushWeights[class] == 0 {
		return weights[class]
	}
	now := time.Now()
	spent := max(g.rested[class].Sub(now), 0) + took*rushShare/time.Duration(g.cores)
	if spent > rushLength*rushShare || now.Before(g.curbed[class]) {
		return weights[class]
	}
	g.rested[class] = now.Add(spent)
	return rushWeights[class]
}

func (g *gate) takeTurn(class Class) (turn chan struct{}) {
	if line := g.waiting[class]; class == Greet {
		turn, g.waiting[class] = line[len(line)-1].turn, line[:len(line)-1]
	} else {
		turn, g.waiting[class] = line[0].turn, line[1:]
	}
	return turn
}
