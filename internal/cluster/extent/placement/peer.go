package placement

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/backoff"
)

const (
	// A store may be this far behind the confirmed records before it is dropped.
	maxUnsyncedBytes = 64 << 20
	maxUnsyncedAge   = 2 * time.Second

	// Patience doubles whenever it runs out, so that a cluster that is slow all
	// over is waited for, and halves after each calm spell.
	minPatience = 400 * time.Millisecond
	calmSpell   = 10 * time.Second

	// A store that keeps failing is left alone for longer each time, but not for
	// long while writing is impossible without it.
	minPenalty    = 100 * time.Millisecond
	maxPenalty    = 30 * time.Second
	urgentPenalty = time.Second
	forgiveAfter  = 2 * maxPenalty
)

type linkState uint8

const (
	unlinked linkState = iota // never dialled
	linked                    // takes records
	waiting                   // failed, and not yet dialled again
	probing                   // dialled again; takes records once it has answered
)

// peer is the writer's record of a store.
type peer struct {
	id    model.NodeID
	addr  string
	state linkState

	copies        []*replica // begun on this link, and not known to be finished
	unsynced      []unsynced
	unsyncedBytes int
	heard         time.Time

	failed     time.Time
	penalty    time.Duration
	lastStrike time.Time
	wait       time.Duration // from failed to the next dial
}

// unsynced is a confirmed record that the store has not synced yet.
type unsynced struct {
	copy        *replica
	end, length uint32
	since       time.Time
}

func (p *peer) shunned() bool { return p.state == waiting || p.state == probing }

func (p *peer) begin(e *extent) *replica {
	c := &replica{peer: p, extent: e.ID}
	p.copies = append(p.copies, c)
	return c
}

func (p *peer) owe(d unsynced) {
	p.unsynced = append(p.unsynced, d)
	p.unsyncedBytes += int(d.length)
}

func (p *peer) synced(id model.ExtentID, end uint32, now time.Time) {
	i := slices.IndexFunc(p.copies, func(c *replica) bool { return c.extent == id })
	if i < 0 {
		return
	}
	p.copies = p.copies[i:] // a link finishes one extent before the next
	p.copies[0].synced, p.heard = end, now
	for len(p.unsynced) > 0 && p.unsynced[0].copy.synced >= p.unsynced[0].end {
		p.unsyncedBytes -= int(p.unsynced[0].length)
		p.unsynced = p.unsynced[1:]
	}
}

func (p *peer) fail(now time.Time) {
	p.wait = minPenalty
	if len(p.copies) > 0 { // only a failure that cost an extent counts against it
		if now.Sub(p.lastStrike) > forgiveAfter {
			p.penalty = 0
		}
		p.penalty = backoff.Doubling{First: minPenalty, Most: maxPenalty}.Next(p.penalty)
		p.wait, p.lastStrike = p.penalty, now
	}
	for _, c := range p.copies {
		c.dropped = true
	}
	p.state, p.failed = waiting, now
	p.copies, p.unsynced, p.unsyncedBytes = nil, nil, 0
}

// peers is a slice, so that the machine's output has a fixed order.
type peers []*peer

func (ps *peers) get(id model.NodeID) *peer {
	if i := slices.IndexFunc(*ps, func(p *peer) bool { return p.id == id }); i >= 0 {
		return (*ps)[i]
	}
	*ps = append(*ps, &peer{id: id})
	return (*ps)[len(*ps)-1]
}

func (ps peers) shunned(id model.NodeID) bool {
	return slices.ContainsFunc(ps, func(p *peer) bool { return p.id == id && p.shunned() })
}

func (m *Machine[T]) cut(p *peer, reason string, now time.Time) {
	if p.state == linked || p.state == probing {
		m.out.Cuts = append(m.out.Cuts, Cut{p.id, reason})
		p.fail(now)
	}
}

// cutSlowStores bounds what is kept for stores that lag behind the others, and
// lets go of those that have left or moved.
func (m *Machine[T]) cutSlowStores(now time.Time) {
	m.peers = slices.DeleteFunc(m.peers, func(p *peer) bool {
		node, member := m.view.Node(p.id)
		switch {
		case !member || node.Addr != p.addr:
			m.cut(p, "it has left its address", now)
		case p.unsyncedBytes > maxUnsyncedBytes || len(p.unsynced) > 0 && now.Sub(p.unsynced[0].since) > maxUnsyncedAge:
			m.cut(p, "it lags behind the other stores", now)
		}
		return !member
	})
}

// cutStalledStores gives up on the stores that hold up the first record, if there are enough quicker ones to turn to.
func (m *Machine[T]) cutStalledStores(now time.Time) {
	if m.patience > minPatience && now.Sub(m.calmSince) > calmSpell+m.patience {
		m.patience, m.calmSince = m.patience/2, now
	}
	if m.placed == 0 {
		return
	}
	first := m.queue[0]
	var stalled, awaited []model.NodeID
	timedOut, hopeless := false, false
	for _, c := range first.extent.copies {
		if c.dropped || c.synced >= first.end() {
			continue
		}
		node, _ := m.view.Node(c.peer.id)
		silence := min(now.Sub(first.placedAt), now.Sub(c.peer.heard))
		if judged := node.Down || node.Relieved.Has(model.Store); silence > m.patience || judged {
			stalled, timedOut = append(stalled, c.peer.id), timedOut || !judged
		}
		awaited, hopeless = append(awaited, c.peer.id), hopeless || node.Down || silence > max(m.patience, maxUnsyncedAge)
	}
	// A new extent costs a commit and more syncs, so a store that still answers is not left for one that is slow too.
	better := func(n *model.Node) bool {
		return m.isGood(n) && !slices.Contains(stalled, n.ID) && (hopeless || !slices.Contains(awaited, n.ID) && n.Degraded == "")
	}
	if len(stalled) == 0 || !m.view.Durable(better) {
		return
	}
	for _, id := range stalled {
		p := m.peers.get(id)
		m.cut(p, "it does not answer", now)
		p.wait = max(p.wait, urgentPenalty) // with a slow disk it would greet at once, and hold up the spare extent too
	}
	if timedOut {
		m.patience, m.calmSince = 2*m.patience, now
		m.suspectZoneOf(stalled[0], now)
	}
}

// tendLinks dials the stores of the extents in hand, and those whose penalty is over.
func (m *Machine[T]) tendLinks(now time.Time) {
	for _, node := range m.view.Nodes {
		if m.current.names(node.ID) || m.supply.spare.names(node.ID) {
			if p := m.peers.get(node.ID); p.state == unlinked {
				m.dial(p, node, linked)
			}
		}
	}
	for _, p := range m.peers {
		if waited := now.Sub(p.failed); p.state == waiting && (waited >= p.wait || waited >= urgentPenalty && !m.view.Durable(m.isGood)) {
			node, _ := m.view.Node(p.id)
			m.dial(p, node, probing)
		}
	}
}

func (m *Machine[T]) dial(p *peer, node model.Node, state linkState) {
	p.state, p.addr = state, node.Addr
	m.out.Dials = append(m.out.Dials, node)
}

func (e *extent) names(store model.NodeID) bool { return e != nil && slices.Contains(e.Stores, store) }
