package dst

import (
	"cmp"
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const ms = time.Millisecond

// world is one simulated run.
type world struct {
	rand     *rand.Rand
	sabotage sabotage
	trace    io.Writer
	log      *slog.Logger

	now    time.Duration
	events eventQueue
	serial uint64

	servers []*server
	readers []*reader
	network network
	nemesis nemesis
	oracle  oracle

	directoryDownUntil time.Duration
	// planned has the leader's real planning decide on nodes, hosts, copies and voters.
	planned bool
	crowd   *crowd // nil unless the run has costs
}

// violation is the panic of a broken promise.
type violation string

func failf(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

func must(err error) {
	if err != nil {
		failf("unexpected error: %v", err)
	}
}

// simulate runs one seed's faults to the end, or to the first violation.
func simulate(seed uint64, s sabotage, trace io.Writer) (*world, error) {
	return play(seed, s, trace, (*world).endureFaults)
}

// simulatePlanned is the same under the leader's real planning.
func simulatePlanned(seed uint64, s sabotage, trace io.Writer) (*world, error) {
	return play(seed, s, trace, func(w *world) {
		w.planned = true
		w.endureFaults()
	})
}

func (w *world) endureFaults() {
	w.build(pick(w, []int{3, 3, 5}))
	w.nemesis.drawFaults()
	w.cutDirectory()
	w.runUntil(faultTime)
	w.heal()
	w.awaitRest()
	w.audit()
}

func play(seed uint64, s sabotage, trace io.Writer, script func(*world)) (w *world, err error) {
	w = &world{rand: rand.New(rand.NewPCG(seed, 0)), sabotage: s, trace: trace, log: slog.New(slog.DiscardHandler), oracle: newOracle()}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d, at %v: %s", seed, w.now, cause)
		default:
			err = fmt.Errorf("seed %d, at %v: panic: %v\n%s", seed, w.now, cause, debug.Stack())
		}
		for _, s := range w.servers {
			s.halt()
		}
	}()
	script(w)
	return w, nil
}

func (w *world) build(voters int) {
	for range serverCount {
		w.servers = append(w.servers, w.newServer(w.newAddr()))
	}
	w.nemesis.begin(w, voters)
	for i, s := range w.servers {
		s.start(i == 0)
	}
	readers := readerCount
	if w.crowd != nil {
		readers = crowdReaders
	}
	for range readers {
		w.readers = append(w.readers, &reader{world: w, id: w.newID()})
	}
	for _, r := range w.readers {
		r.start()
	}
}

func (w *world) newID() model.NodeID { w.nemesis.names++; return model.NodeID(w.nemesis.names) }

func (w *world) newAddr() string { w.nemesis.addrs++; return fmt.Sprint("addr", w.nemesis.addrs) }

func (w *world) tracef(format string, args ...any) {
	fmt.Fprintf(w.trace, "%9.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rand.Int64N(int64(most-least)+1))
}

func pick[T any](w *world, from []T) T { return from[w.rand.IntN(len(from))] }

func (w *world) clock() time.Time { return time.Unix(1_800_000_000, 0).Add(w.now).UTC() }

// process is one run of a program. Its events die with it, and wait while it is paused.
type process struct {
	world       *world
	node        model.NodeID
	dead        bool
	pausedUntil time.Duration
	settle      func() // runs after each event
}

type event struct {
	at      time.Duration
	serial  uint64
	process *process // nil for the world's own
	run     func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[i].at, q[j].at), cmp.Compare(q[i].serial, q[j].serial)) < 0
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) schedule(p *process, delay time.Duration, run func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + delay, w.serial, p, run})
}

func (w *world) after(delay time.Duration, run func()) { w.schedule(nil, delay, run) }

func (p *process) after(delay time.Duration, run func()) { p.world.schedule(p, delay, run) }

// every runs on the process's own clock, which is off by up to a fifth.
func (p *process) every(period time.Duration, run func()) {
	period = p.world.between(period*4/5, period*6/5)
	var again func()
	again = func() { p.after(period, again); run() }
	p.after(p.world.between(0, period), again)
}

func (w *world) runUntil(end time.Duration) {
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		switch {
		case e.process != nil && e.process.dead:
		case e.process != nil && e.process.pausedUntil > w.now:
			e.at = e.process.pausedUntil
			heap.Push(&w.events, e)
		default:
			e.fire()
		}
	}
	w.now = end
}

func (e event) fire() {
	defer func() {
		cause := recover()
		if cut, ok := cause.(powerCut); ok {
			cut.server.crash()
		} else if cause != nil {
			panic(cause)
		}
	}()
	e.run()
	if e.process != nil && !e.process.dead {
		e.process.settle()
	}
}

// network loses, delays, repeats and reorders messages.
type network struct {
	cutUntil map[[2]model.NodeID]time.Duration // from, to
	// While it is rough, this share of messages is lost, and as many are late or repeated.
	roughUntil time.Duration
	roughness  float64
}

func (w *world) connected(from, to model.NodeID) bool {
	return w.network.cutUntil[[2]model.NodeID{from, to}] <= w.now
}

func (w *world) mishap() bool { return w.now < w.network.roughUntil && w.chance(w.network.roughness) }

func (w *world) latency() time.Duration {
	if w.mishap() {
		return w.between(0, 600*ms)
	}
	if w.crowd != nil {
		return 2 * ms // a batch that overtook another would wait for a retry, as none does on a real stream
	}
	// Mostly in order, as on a connection.
	return 2*ms + w.between(0, ms/20)
}

// send calls arrive in the world's own time, unless the message is lost.
func (w *world) send(from, to model.NodeID, arrive func()) {
	if !w.connected(from, to) || w.mishap() {
		return
	}
	w.after(w.latency(), arrive)
	if w.mishap() {
		w.after(w.latency(), arrive)
	}
}

// reply sends to one run of a program.
func (p *process) reply(to *process, run func()) {
	p.world.send(p.node, to.node, func() { to.after(0, run) })
}

// sendTo sends to whichever run of a server is up when the message arrives.
func (p *process) sendTo(s *server, run func()) {
	p.world.send(p.node, s.ID, func() { s.process.after(0, run) })
}

func (w *world) serverAt(addr string) *server {
	for _, s := range w.servers {
		if s.Addr == addr {
			return s
		}
	}
	return nil
}

func (w *world) serverOf(id model.NodeID) *server {
	for _, s := range w.servers {
		if s.ID == id {
			return s
		}
	}
	return nil
}
