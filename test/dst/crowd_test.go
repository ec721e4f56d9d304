package dst

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	atproto "driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/window"
	"driftwood.example/driftwood/internal/role/ingest/flow"
	"driftwood.example/driftwood/internal/role/ingest/triage"
)

const (
	crowdSize    = 28_000
	frameBytes   = 5300
	sendInterval = 5 * ms
	pollInterval = 25 * ms
)

// crowd is the hosts beyond the few that the oracle follows. The real state assigns them, and their events
// go through the real queue of hosts and ride with real batches. They have costs and times, but no content.
type crowd struct {
	hosts    []crowdHost
	accounts []int64 // of the hosts up to each
	rate     float64 // events a second

	dials int
	terms int // how many may have been led
	// These are the waits, from a host's sending to the receipt, of all events and of those of hosts with a few accounts.
	waits, smallWaits []time.Duration
}

type crowdHost struct {
	model.Host // with its accounts and load; the cursor counts the events that have a receipt
	sent       []time.Duration
}

// newCrowd has sizes that fall with the cube of the rank, as on the real network.
func newCrowd(w *world) *crowd {
	c, total := &crowd{hosts: make([]crowdHost, crowdSize)}, int64(0)
	for i, rank := range w.rand.Perm(crowdSize) {
		size := max(1, min(27_000, 3_400_000_000/int64((rank+1)*(rank+1)*(rank+1))))
		c.hosts[i].Host, total = model.Host{ID: model.HostID(hostCount + 1 + i), Accounts: size}, total+size
		c.accounts = append(c.accounts, total)
	}
	var send func()
	send = func() {
		for range int(c.rate * sendInterval.Seconds()) {
			account := w.rand.Int64N(total)
			h := &c.hosts[sort.Search(crowdSize, func(i int) bool { return c.accounts[i] > account })]
			h.sent = append(h.sent, w.now)
			for _, r := range w.readers {
				r.sockets.wake(r.sockets.byHost[h.ID])
			}
		}
		w.after(sendInterval, send)
	}
	send()
	return c
}

func (c *crowd) names() (names []string) {
	for _, h := range c.hosts {
		names = append(names, fmt.Sprintf("host%d.test", h.ID))
	}
	return names
}

func (c *crowd) host(id model.HostID) *crowdHost { return &c.hosts[id-hostCount-1] }

func (c *crowd) cost(h model.Host) int64 {
	if h.ID <= hostCount {
		return h.Cost()
	}
	return c.host(h.ID).Cost()
}

// sockets is what an ingest process has of the crowd. It outlasts sessions.
type sockets struct {
	byHost           map[model.HostID]*socket
	toDial, readable []*socket
	queue            *flow.Queue
	// Items wait for a core, and then for a batch.
	toVerify, verified []*triage.Item
	from               map[*triage.Item]*socket
}

type socket struct {
	*crowdHost
	assignment           uint32
	open, closed, listed bool
	next                 int64
	lane                 flow.Lane
	source               triage.Source
	room                 <-chan struct{}
}

func newSockets(now time.Time) *sockets {
	return &sockets{byHost: map[model.HostID]*socket{}, queue: flow.NewQueue(48<<20, 0, now), from: map[*triage.Item]*socket{}}
}

func (s *sockets) wake(k *socket) {
	if k != nil && k.open && !k.listed {
		k.listed, s.readable = true, append(s.readable, k)
	}
}

func (in *ingest) serveCrowd() {
	w, s, version := in.world, in.reader.sockets, uint64(0)
	in.every(pollInterval, func() {
		request := &control.AssignmentsRequest{Node: in.node, Session: in.session, Since: version}
		in.toLeader(func(q *sequencer) {
			if reply, err := q.machine.Assignments(request); err == nil {
				q.reply(in.process, func() {
					if version == request.Since {
						s.obey(w.crowd, reply, version == 0)
						version = reply.Version
					}
				})
			}
		})
	})
	in.every(flow.PressureInterval, func() {
		s.queue.Hear(flow.Pressure{Report: window.Report{Following: model.Following{Accounts: w.crowd.accounts[crowdSize-1]}, Senders: len(w.readers)}}, w.clock())
	})
	in.every(time.Second/2, func() {
		for _, k := range s.readable {
			s.queue.Report(&k.lane, w.clock())
		}
	})
	in.compute()
}

func (s *sockets) obey(c *crowd, reply *control.AssignmentsReply, whole bool) {
	assignments := map[model.HostID]uint32{}
	for _, h := range reply.Hosts {
		assignments[h.ID] = h.Assignment
	}
	changed := slices.AppendSeq(reply.Gone, maps.Keys(assignments))
	if whole {
		changed = slices.AppendSeq(changed, maps.Keys(s.byHost))
	}
	for _, id := range changed {
		k := s.byHost[id]
		if k != nil && k.assignment != assignments[id] {
			k.closed, k = true, nil
			delete(s.byHost, id)
		}
		if k == nil && assignments[id] != 0 && id > hostCount {
			k = &socket{crowdHost: c.host(id), assignment: assignments[id]}
			k.lane.Configure(k.Host)
			s.byHost[id], s.toDial = k, append(s.toDial, k)
		}
	}
	if len(changed) > 0 {
		slices.SortFunc(s.toDial, func(a, b *socket) int { return cmp.Or(cmp.Compare(b.Cost(), a.Cost()), cmp.Compare(a.ID, b.ID)) })
	}
}

func (s *sockets) dial(c *crowd) {
	k := s.toDial[0]
	if s.toDial = s.toDial[1:]; !k.closed {
		k.open, k.next, c.dials = true, k.Position.Cursor, c.dials+1
		s.wake(k)
	}
}

// read takes what the hosts have sent, as far as the queue lets it.
func (s *sockets) read(w *world) {
	s.readable = slices.DeleteFunc(s.readable, func(k *socket) bool {
		for !k.closed && k.next < int64(len(k.sent)) {
			if k.room != nil {
				select {
				case <-k.room:
				default:
					return false
				}
			}
			it := &triage.Item{
				Source: &k.source, Event: &atproto.Event{Time: w.clock().Add(k.sent[k.next] - w.now)},
				Position: model.StreamPosition{Cursor: k.next}, Read: w.clock(), Cost: frameBytes + triage.ItemOverhead,
			}
			s.from[it], k.next, k.room = k, k.next+1, s.queue.Put(&k.lane, it)
		}
		k.listed = false
		return true
	})
	known := len(s.toVerify)
	s.toVerify = s.queue.Take(s.toVerify, w.clock())
	if w.sabotage.unboundedWork {
		for _, it := range s.toVerify[known:] {
			s.queue.Release(&s.from[it].lane, it)
			it.Cost = 0
		}
	}
}

// confirm takes the receipt for a batch's items.
func (s *sockets) confirm(w *world, items []*triage.Item) {
	if len(items) > 0 {
		s.queue.Confirmed(items[len(items)/2].Admitted, 0, w.clock())
	}
	for _, it := range items {
		k, c := s.from[it], w.crowd
		delete(s.from, it)
		s.queue.Stored(&k.lane, it)
		s.queue.Release(&k.lane, it)
		if at := it.Position.Cursor; !k.closed && at == k.Position.Cursor {
			k.Position.Cursor, k.Load, c.waits = at+1, k.Load+1, append(c.waits, w.now-k.sent[at])
			if k.Accounts <= 10 {
				c.smallWaits = append(c.smallWaits, w.now-k.sent[at])
			}
		}
	}
}
