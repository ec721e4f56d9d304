package flow

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/window"
	"driftwood.example/driftwood/internal/role/ingest/triage"
)

const (
	step      = 5 * time.Millisecond
	usualSize = 5500
	megabyte  = 1_000_000
	memory    = 48 << 20
	fenced    = 512 << 20
	// trickle is the bytes a second of backlogs that pass a shut window.
	trickle = 1e6
	// hearing is how late a node learns of its consumers and stores.
	hearing = 300 * time.Millisecond
)

// world is one node, with its hosts before it and first-in, first-out stages behind it.
type world struct {
	t      *testing.T
	random *rand.Rand
	queue  *Queue
	now    time.Time
	hosts  map[*triage.Source]*host
	order  []*host

	// These are bytes a second. The stores free room at the third.
	relay, links, freeing float64
	trip, fence, quorum   time.Duration
	paced                 bool
	minority              bool // of the consumers is behind those links
	noisy                 bool // some edge of many is late at most moments, whatever is sent
	submitted             int  // so many of the batches
	consumers, nodes      int
	noise                 time.Duration
	free, accounts        int64

	stalledUntil, relayBusy, linksBusy time.Time
	batches                            []batch
	pressures                          []Pressure
	leastFree                          int64
}

type batch struct {
	item   *triage.Item
	done   time.Time
	fenced time.Duration
}

type host struct {
	Lane
	source  triage.Source
	rate    float64 // events a second
	size    int
	repeats bool
	clock   time.Duration // how wrong it is

	next      time.Time // when its oldest unread event is written
	room      <-chan struct{}
	delays    []time.Duration // until consumers have the events
	bytes     int
	throttles map[model.Throttle]bool
}

// seeded runs a test in several worlds that have 50 healthy hosts, which send 11 MB/s, and room for everything.
func seeded(t *testing.T, test func(w *world, healthy []*host)) {
	for seed := range uint64(2) {
		now := time.Unix(1e9, 0)
		w := &world{
			t: t, random: rand.New(rand.NewPCG(seed, 1)), queue: NewQueue(memory, fenced, now), now: now, hosts: map[*triage.Source]*host{},
			relay: 400 * megabyte, links: 1000 * megabyte, trip: 20 * time.Millisecond, consumers: 1, free: 1e13, leastFree: 1e13,
		}
		healthy := slices.Concat(w.add(20, 97, usualSize), w.add(30, 2, usualSize))
		t.Logf("seed %d", seed)
		test(w, healthy)
	}
}

func (w *world) add(count int, rate float64, size int) (added []*host) {
	for range count {
		h := &host{Lane: NewLane(model.DiskUse{}, model.DiskUse{}), rate: rate, size: size, next: w.now}
		w.write(h)
		w.hosts[&h.source], w.order, added = h, append(w.order, h), append(added, h)
	}
	return added
}

func (w *world) write(h *host) { h.next = h.next.Add(seconds(w.random.ExpFloat64() / h.rate)) }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// run starts each host's figures anew.
func (w *world) run(length time.Duration) {
	for _, h := range w.order {
		h.delays, h.bytes, h.throttles = nil, 0, map[model.Throttle]bool{}
	}
	for range length / step {
		w.advance()
	}
}

func (w *world) advance() {
	w.now = w.now.Add(step)
	if w.now.UnixNano()%int64(PressureInterval) == 0 {
		w.report()
	}
	if w.now.After(w.stalledUntil) {
		w.confirm()
		w.admit()
	}
}

func (w *world) report() {
	w.leastFree, w.free = min(w.leastFree, w.free), w.free+int64(w.freeing*PressureInterval.Seconds())
	slip := max(w.linksBusy.Sub(w.now), 0)
	following := model.Following{Consumers: w.consumers, Accounts: w.accounts, Delay: slip, Slip: slip}
	if w.minority {
		following.Delay, following.Few = model.Slipping(slip), model.Slipping(slip)
	}
	if w.noisy && w.random.IntN(6) == 0 {
		w.noise = seconds(0.7 * w.random.Float64())
	}
	if w.noise > 0 {
		following.Slip += w.noise
		following.Delay = max(slip, model.Slipping(following.Slip))
		following.Few = following.Delay - slip
	}
	w.pressures = append(w.pressures, Pressure{
		Report: window.Report{Following: following, Senders: max(w.nodes, 1), Paced: w.paced},
		Disk:   model.NewDiskShare(w.free, 72*time.Hour), Retention: 72 * time.Hour,
	})
	w.queue.Hear(w.pressures[max(len(w.pressures)-int(hearing/PressureInterval), 0)], w.now)
	if len(w.pressures)%int(time.Second/PressureInterval) > 0 {
		return
	}
	for _, h := range w.order {
		if cause, _ := w.queue.Report(&h.Lane, w.now); cause != 0 {
			h.throttles[cause] = true
		}
	}
}

// read lets a host's reader go on for as long as it may.
func (w *world) read(h *host) {
	for !h.next.After(w.now) {
		if h.room != nil {
			select {
			case <-h.room:
			default:
				return
			}
		}
		h.room = w.queue.Put(&h.Lane, &triage.Item{Source: &h.source, Event: &event.Event{Time: h.next.Add(h.clock)}, Read: w.now, Cost: h.size})
		w.write(h)
	}
}

func (w *world) admit() {
	var items []*triage.Item
	for before := -1; len(items) > before; {
		for _, h := range w.order {
			w.read(h)
		}
		before, items = len(items), w.queue.Take(items, w.now)
	}
	if used := w.queue.flight.used; used > memory+megabyte && (!w.paced || used > memory+w.queue.fenced+megabyte) {
		require.FailNow(w.t, "the flight is overdrawn", "%d bytes", used)
	}
	for _, it := range items {
		w.relayBusy = later(w.relayBusy, w.now).Add(seconds(float64(it.Cost) / w.relay))
		done := w.relayBusy.Add(w.trip)
		fenced := done.Truncate(cmp.Or(w.fence, 1)).Add(w.fence).Sub(done)
		if w.paced && it.Arrived().Before(w.now.Truncate(w.fence)) {
			fenced = 0 // the last poll covers it
		}
		w.batches = append(w.batches, batch{it, done.Add(fenced + w.quorum), fenced})
	}
}

func (w *world) confirm() {
	for ; w.submitted < len(w.batches) && !w.batches[w.submitted].done.Add(-w.batches[w.submitted].fenced-w.quorum).After(w.now); w.submitted++ {
		w.queue.Durable(w.batches[w.submitted].item.Admitted, w.now)
		w.queue.Submitted(w.batches[w.submitted].item.Cost)
	}
	for ; len(w.batches) > 0 && !w.batches[0].done.After(w.now); w.batches = w.batches[1:] {
		it := w.batches[0].item
		w.submitted--
		w.queue.Submitted(-it.Cost)
		w.queue.Confirmed(it.Admitted, w.batches[0].fenced, w.now)
		h := w.hosts[it.Source]
		if !h.repeats {
			w.queue.Stored(&h.Lane, it)
			w.linksBusy, w.free = later(w.linksBusy, w.now).Add(seconds(float64(it.Cost)/w.links)), w.free-int64(it.Cost)
		}
		w.queue.Release(&h.Lane, it)
		h.delays, h.bytes = append(h.delays, later(w.linksBusy, w.now).Sub(it.Event.Time.Add(-h.clock))), h.bytes+it.Cost
	}
}

// behind gives hosts a backlog.
func behind(by time.Duration, hosts []*host) []*host {
	for _, h := range hosts {
		h.next = h.next.Add(-by)
	}
	return hosts
}

// p99 counts what is still unread too.
func (w *world) p99(hosts []*host) time.Duration {
	var delays []time.Duration
	var unread time.Duration
	for _, h := range hosts {
		delays, unread = append(delays, h.delays...), max(unread, w.now.Sub(h.next))
	}
	slices.Sort(delays)
	return max(delays[len(delays)*99/100], unread)
}

func sent(hosts []*host) (bytes float64) {
	for _, h := range hosts {
		bytes += float64(h.bytes)
	}
	return bytes
}

func throttles(hosts []*host) (causes []model.Throttle) {
	for _, h := range hosts {
		for cause := range h.throttles {
			causes = append(causes, cause)
		}
	}
	slices.Sort(causes)
	return slices.Compact(causes)
}
