package liveness

import (
	"maps"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// startGrace lets nodes that start together find each other before any is declared down.
	startGrace = 2 * time.Second
	// longestStep is the most that passes between two calls, unless this process has stalled.
	longestStep = 100 * time.Millisecond
	// staleAfter is how long a heartbeat says something of the present. A node that sends only other messages is down soon after.
	staleAfter = 2 * time.Second
)

// Contact is the last that was heard from a node.
type Contact struct {
	Node    model.Node // as it describes itself
	Silence time.Duration
	Gone    bool // it is silent, and its port has since refused a connection
	Vitals  control.Vitals
	// Ailing is how long its sequencer has been stuck, or short of room.
	Ailing time.Duration
}

// Heartbeats holds each node's last heartbeat. Silences count only the time in which this process ran, since
// what came while it stalled is still in its sockets. Call All many times a second. It is safe for concurrent use.
type Heartbeats struct {
	mu     sync.Mutex
	looked time.Time
	ran    time.Duration
	since  time.Duration // from when a node with no heartbeat has had reason to call
	grace  time.Duration // and how long it may take to learn of that
	last   map[model.NodeID]heartbeat
	// By address, the node whose heartbeat came last, and when a connection was last refused.
	caller  map[string]model.NodeID
	refused map[string]time.Duration
}

type heartbeat struct {
	*control.Heartbeat
	at       time.Duration
	heard    time.Duration // when the last message of any kind came
	well     time.Duration // when it was last heard not to ail
	received time.Time
}

// NewHeartbeats begins to listen.
func NewHeartbeats(now time.Time) *Heartbeats {
	return &Heartbeats{looked: now, grace: startGrace, last: map[model.NodeID]heartbeat{}, caller: map[string]model.NodeID{}, refused: map[string]time.Duration{}}
}

func (h *Heartbeats) advance(now time.Time) time.Duration {
	if now.After(h.looked) {
		h.ran, h.looked = h.ran+min(now.Sub(h.looked), longestStep), now
	}
	return h.ran
}

// Record takes a heartbeat, unless a later one has overtaken it.
func (h *Heartbeats) Record(beat *control.Heartbeat, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	at := h.advance(now)
	if last, known := h.last[beat.Node.ID]; !known || !beat.Clock.Before(last.Clock) || at-last.at > control.HeartbeatInterval {
		if !known || beat.Vitals.Stuck == "" && !beat.Vitals.Short {
			last.well = at
		} else if away := at - last.at; away > staleAfter {
			last.well += away // it has not been seen to ail meanwhile
		}
		h.last[beat.Node.ID], h.caller[beat.Node.Addr] = heartbeat{beat, at, at, last.well, now}, beat.Node.ID
	}
}

// Hear takes any other message as a sign of life. It revives no node, since it may come from a new one at that address.
func (h *Heartbeats) Hear(addr string, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	at, id := h.advance(now), h.caller[addr]
	if last, known := h.last[id]; known && last.Node.Addr == addr && at-last.heard <= DownAfter && h.refused[addr] <= last.heard {
		last.heard = at
		h.last[id] = last
	}
}

// Refused notes that nothing listens at an address.
func (h *Heartbeats) Refused(addr string, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.refused[addr] = h.advance(now)
}

// Forget drops a node that has left.
func (h *Heartbeats) Forget(id model.NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.last, id)
}

// Reset is for as long as this node is no voter. Nobody then calls it, so no silence means anything.
// Running nodes learn of a new voter with their next heartbeat.
func (h *Heartbeats) Reset(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	clear(h.last)
	h.since = h.advance(now)
	h.grace = max(startGrace-h.since, 2*control.HeartbeatInterval)
}

// BeginTerm gives a grace to the nodes that are up in the view, and that this one has long not heard:
// the last leader did hear them, or there was none, so it may be this node that was cut off.
func (h *Heartbeats) BeginTerm(view *model.View, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	ran := h.advance(now)
	for _, n := range view.Nodes {
		if last, heard := h.last[n.ID]; !n.Down && (heard && ran-last.at > staleAfter || !heard && ran-h.since > startGrace) {
			delete(h.last, n.ID)
			h.since, h.grace = ran, startGrace
		}
	}
}

// All returns every contact, and the silence of a node that has never called.
func (h *Heartbeats) All(now time.Time) (all map[model.NodeID]Contact, unheard time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	ran, all := h.advance(now), make(map[model.NodeID]Contact, len(h.last))
	for id, last := range h.last {
		alive := min(last.heard, last.at+staleAfter-DownAfter)
		gone := h.refused[last.Node.Addr] > alive && ran-alive > 2*control.HeartbeatInterval // a firewall may refuse for one that still calls
		all[id] = Contact{Node: last.Node, Silence: ran - alive, Gone: gone, Vitals: last.Vitals, Ailing: last.at - last.well}
	}
	fallTogether(all)
	return all, ran - h.since - h.grace
}

// fallTogether gives a node the silence of one in its zone that is down, if both began within about a heartbeat.
// Its own verdict would come just after the other's, and wait behind the moves of that one's hosts.
func fallTogether(all map[model.NodeID]Contact) {
	const apart = control.HeartbeatInterval * 3 / 2
	heard := maps.Clone(all)
	for _, down := range heard {
		if down.Silence <= DownAfter || down.Silence > DownAfter+apart || down.Node.Zone == "" {
			continue
		}
		for id, c := range heard {
			if c.Node.Zone == down.Node.Zone && c.Silence >= down.Silence-apart {
				c.Silence = max(all[id].Silence, down.Silence)
				all[id] = c
			}
		}
	}
}

// Vitals returns a node's last figures.
func (h *Heartbeats) Vitals(id model.NodeID) control.Vitals {
	vitals, _ := h.VitalsSince(id, time.Time{})
	return vitals
}

// VitalsSince returns a node's figures, if they came after a moment.
func (h *Heartbeats) VitalsSince(id model.NodeID, since time.Time) (_ control.Vitals, heard bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if last, ok := h.last[id]; ok && last.received.After(since) {
		return last.Vitals, true
	}
	return control.Vitals{}, false
}
