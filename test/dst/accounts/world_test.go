package accounts

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sort"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
)

const (
	ms        = time.Millisecond
	faultTime = time.Minute
	// restTime is how long the relay may take to bring every account in step after the last fault.
	restTime = 10 * time.Minute
)

// world is one simulated run. Its tasks are coroutines, of which one runs at a time.
type world struct {
	rand     *rand.Rand
	sabotage sabotage
	trace    io.Writer
	tally    map[string]int

	now    time.Duration
	timers []timer // the next is last
	yield  func(time.Duration) bool
	tasks  []func() // each ends one
	life   context.Context

	sweepInterval time.Duration
	wrongClocks   bool
	largeCommits  bool // every other one fills a step of a release, so that faults fall between the steps
	oldMoves      bool // each account came to its first host a year ago
	hosts         []*host
	accounts      []*account
	commits       map[string]*commit // by their block
	revs          map[tid.TID]*commit
	nodes         []*node
	leader        *leader
	consumer      *consumer
}

type timer struct {
	at  time.Duration
	run func()
}

type (
	// violation is the panic of a broken promise, and cancelled the one that ends a task.
	violation string
	cancelled struct{}
)

func failf(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

func must(err error) {
	if err != nil {
		failf("unexpected error: %v", err)
	}
}

// simulate runs one seed's faults to the end, or to the first violation.
func simulate(seed uint64, s sabotage, trace io.Writer) (*world, error) {
	return play(seed, s, trace, (*world).meetFaults)
}

func (w *world) meetFaults() {
	w.sweepInterval = pick(w, []time.Duration{0, 45 * time.Second})
	w.wrongClocks = w.chance(0.3)
	w.build()
	w.drawFaults()
	w.runUntil(faultTime)
	w.heal()
}

// play runs a script, and then lets the relay come to rest.
func play(seed uint64, s sabotage, trace io.Writer, script func(*world)) (w *world, err error) {
	life, end := context.WithCancel(context.Background())
	w = &world{rand: rand.New(rand.NewPCG(seed, 0)), sabotage: s, trace: trace, life: life, tally: map[string]int{}, commits: map[string]*commit{}}
	w.leader, w.consumer, w.revs = newLeader(w), &consumer{world: w}, map[tid.TID]*commit{}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("seed %d, at %v: %v", seed, w.now, cause)
		}
		end()
		for _, stop := range w.tasks {
			stop()
		}
		_ = w.leader.Close()
	}()
	script(w)
	w.awaitRest()
	w.auditLoss()
	w.audit()
	return w, nil
}

func (w *world) after(delay time.Duration, run func()) {
	at := w.now + delay
	i := sort.Search(len(w.timers), func(i int) bool { return w.timers[i].at <= at })
	w.timers = slices.Insert(w.timers, i, timer{at, run})
}

func (w *world) runUntil(end time.Duration) {
	for len(w.timers) > 0 && w.timers[len(w.timers)-1].at <= end {
		next := w.timers[len(w.timers)-1]
		w.now, w.timers = next.at, w.timers[:len(w.timers)-1]
		next.run()
	}
	w.now = end
}

// spawn starts a task, which may sleep. It ends in the first sleep that outlasts ctx.
func (w *world) spawn(ctx context.Context, task func()) {
	var own func(time.Duration) bool
	resume, stop := iter.Pull(func(yield func(time.Duration) bool) {
		defer func() {
			switch cause := recover(); cause.(type) {
			case nil, cancelled:
			case violation:
				panic(cause)
			default:
				failf("panic: %v\n%s", cause, debug.Stack())
			}
		}()
		own, w.yield = yield, yield
		task()
	})
	w.tasks = append(w.tasks, stop)
	var step func()
	step = func() {
		if ctx.Err() != nil {
			stop()
			return
		}
		w.yield = own
		if pause, running := resume(); running {
			w.after(pause, step)
		}
	}
	w.after(0, step)
}

func (w *world) sleep(pause time.Duration) {
	if !w.yield(pause) {
		panic(cancelled{})
	}
}

func (w *world) every(ctx context.Context, period time.Duration, run func()) {
	w.spawn(ctx, func() {
		for {
			run()
			w.sleep(period)
		}
	})
}

// latency is that of one message. While the faults last, a few take seconds.
func (w *world) latency() time.Duration {
	if w.now < faultTime && w.chance(0.01) {
		return w.between(0, 3*time.Second)
	}
	return w.between(ms, 10*ms)
}

func (w *world) tracef(format string, args ...any) {
	if w.trace != io.Discard {
		fmt.Fprintf(w.trace, "%9.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rand.Int64N(int64(most-least)+1))
}

func pick[T any](w *world, from []T) T { return from[w.rand.IntN(len(from))] }

func (w *world) clock() time.Time { return time.Unix(1_800_000_000, 0).Add(w.now).UTC() }
