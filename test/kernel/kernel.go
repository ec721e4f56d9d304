// Package kernel runs many programs in one test process, on virtual time. It stands where the operating system
// would: it answers their system calls for TCP and epoll from memory, notes which of their writes to real files
// are not yet synced, and gives each its own clock, variables and output. The programs are not changed for it.
//
// It needs the standard library that overlay/prepare.sh makes. It does not simulate the cores, memory, UDP,
// IPv6, or TCP's own timeouts. Computing takes no time. The same program and seeds give the same run.
package kernel

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The overlay sets these.
var (
	runInBubble func(func())
	enter       func(*Process) (former *Process)
	stackBounds func() (low, top uintptr)
	beginTurns  func(seed uint64)
	chances     func() uint64
)

// Available reports whether this program was built with the overlay.
func Available() bool { return runInBubble != nil }

// Variables are for the start of a program that calls Run. Go's resolver, unlike the system's, asks through the simulated network.
var Variables = []string{"KERNEL_SIMULATES=1", "GOMAXPROCS=1", "GODEBUG=netdns=go"}

// Course is a number that stands for all the chances that were drawn so far, such as which goroutine ran next.
func Course() uint64 { return chances() }

// CannotSimulate is the exit code of a test that needs real processes.
const CannotSimulate = 77

var firstDay = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// Kernel is all the machines and what lies between them. It is safe for concurrent use.
type Kernel struct {
	story  io.Writer
	still  sync.Mutex     // held by the one who waits for all to be still
	opened atomic.Uintptr // descriptors, ever

	mu        sync.Mutex
	random    *rand.Rand
	alarms    alarms
	alarmSet  chan struct{}
	files     map[uintptr]*descriptor
	lastPort  uint16
	listeners map[netip.AddrPort]*socket
	owners    map[uint16]*Machine // who last listened on each port
	links     map[[2]*Machine]Link
	held      map[*socket]bool // those whose next packet cannot pass
}

// Run calls main as the first process, which must end by os.Exit. Each start, end and fault is told to story.
// The seed decides what links and power cuts do, and order the turns of goroutines and the programs' own random numbers.
func Run(seed, order uint64, story io.Writer, main func(*Kernel)) {
	vfs.Default = lockingFS{vfs.Default}
	beginTurns(order)
	runInBubble(func() {
		time.Sleep(time.Until(firstDay))
		k := &Kernel{
			story: story, random: rand.New(rand.NewPCG(seed, 0)), alarmSet: make(chan struct{}, 1),
			files: map[uintptr]*descriptor{}, lastPort: firstPort,
			listeners: map[netip.AddrPort]*socket{}, owners: map[uint16]*Machine{}, links: map[[2]*Machine]Link{}, held: map[*socket]bool{},
		}
		go k.ringAlarms()
		enter(&Process{machine: k.NewMachine("the test"), first: true})
		main(k)
	})
}

// Tell adds a line to the story.
func (k *Kernel) Tell(format string, args ...any) {
	defer enter(enter(nil))
	fmt.Fprintln(k.story, time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

// whenStill acts once every goroutine waits. None is then inside something that all processes share, such as a library's lock.
func (k *Kernel) whenStill(act func()) {
	defer enter(enter(nil))
	k.still.Lock()
	defer k.still.Unlock()
	synctest.Wait()
	act()
}

type alarm struct {
	due  time.Time
	ring func()
}

type alarms []alarm

func (a alarms) Len() int           { return len(a) }
func (a alarms) Less(i, j int) bool { return a[i].due.Before(a[j].due) }
func (a alarms) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *alarms) Push(x any)        { *a = append(*a, x.(alarm)) }

func (a *alarms) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

// at needs the lock, which ring will have too.
func (k *Kernel) at(due time.Time, ring func()) {
	if len(k.alarms) == 0 || due.Before(k.alarms[0].due) {
		signal(k.alarmSet)
	}
	heap.Push(&k.alarms, alarm{due, ring})
}

func (k *Kernel) ringAlarms() {
	for timer := time.NewTimer(0); ; {
		select {
		case <-timer.C:
		case <-k.alarmSet:
		}
		k.mu.Lock()
		for len(k.alarms) > 0 && !time.Now().Before(k.alarms[0].due) {
			heap.Pop(&k.alarms).(alarm).ring()
		}
		if len(k.alarms) > 0 {
			timer.Reset(time.Until(k.alarms[0].due))
		}
		k.mu.Unlock()
	}
}

func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
