package probe

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

// echo shares its connection with the events, and so waits wherever they do.
var echo = rpc.Method[padding, padding]{Name: "node.Echo", Lane: rpc.Live}

// padding is empty, but every release so far sends and expects an attachment.
type padding struct {
	Bytes []byte `cbor:"-"`
}

// Attachments implements rpc.Attached.
func (p *padding) Attachments() []*[]byte { return []*[]byte{&p.Bytes} }

const (
	// reach is how many neighbours a node probes on each side, so that five nodes probe every link.
	reach       = 2
	echoTimeout = 2 * time.Second
)

// neighbours returns the nodes on either side of self, in the ring of some members.
func neighbours(self model.NodeID, view *model.View, among func(model.Node) bool) (peers []model.Node) {
	at := slices.IndexFunc(view.Nodes, func(n model.Node) bool { return n.ID == self })
	if at < 0 {
		return nil
	}
	ring := slices.DeleteFunc(slices.Concat(view.Nodes[at+1:], view.Nodes[:at]), func(n model.Node) bool { return !among(n) })
	if len(ring) <= 2*reach {
		return ring
	}
	return slices.Concat(ring[:reach], ring[len(ring)-reach:])
}

func liveStore(n model.Node) bool { return n.Roles.Has(model.Store) && !n.Down }

// peersOf returns the nodes that one probes, some of them twice. A far edge probes none, and none probes it.
func peersOf(self model.Node, view *model.View, leader model.NodeID) []model.Node {
	if view.Far(self) {
		return nil
	}
	if self.ID == leader { // it must know whom it cannot call
		return slices.DeleteFunc(slices.Clone(view.Nodes), func(n model.Node) bool { return n.ID == self.ID || view.Far(n) })
	}
	peers := neighbours(self.ID, view, func(n model.Node) bool { return !view.Far(n) })
	if member, _ := view.Node(self.ID); member.Voter { // any of them may have to elect another
		peers = append(peers, neighbours(self.ID, view, func(n model.Node) bool { return n.Voter })...)
	}
	if !self.Roles.Has(model.Ingest) {
		return peers
	}
	// Every batch goes to some stores, of which one is in another zone, and to the leader.
	peers = slices.Concat(peers, neighbours(self.ID, view, liveStore), neighbours(self.ID, view, func(n model.Node) bool { return liveStore(n) && !n.SharesZone(&self) }))
	if n, known := view.Node(leader); known && leader != self.ID {
		peers = append(peers, n)
	}
	return peers
}

type peerProbe struct {
	addr string
	stop context.CancelFunc
	trip stopwatch
	best atomic.Int64 // a time.Duration; 0 until there has been a round trip

	// The mutex of the probes guards the count of the connection's reads, and when that last rose.
	reads uint64
	heard time.Time
}

// delay allows for one more round trip than the best, which is what it takes to mend a lost packet.
func (l *peerProbe) delay() time.Duration {
	return max(0, l.trip.read()-2*time.Duration(l.best.Load()))
}

// quiet is how long the connection has brought nothing.
func (l *peerProbe) quiet(reads uint64) time.Duration {
	if reads > l.reads {
		l.heard = time.Now()
	}
	l.reads = reads
	return time.Since(l.heard)
}

func (p *Probes) chooseLinks(ctx context.Context, tasks *sync.WaitGroup) {
	view := p.config.Control.View()
	leader, _ := view.Node(p.config.Control.Leader())
	peers := peersOf(p.config.Self, view, leader.ID)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leader = leader.ID
	for id, l := range p.links {
		if !slices.ContainsFunc(peers, func(n model.Node) bool { return n.ID == id && n.Addr == l.addr }) {
			l.stop()
			delete(p.links, id)
		}
	}
	for _, peer := range peers {
		if p.links[peer.ID] == nil {
			probing, stop := context.WithCancel(ctx)
			l := &peerProbe{addr: peer.Addr, stop: stop}
			p.links[peer.ID] = l
			tasks.Go(func() { p.probeLink(probing, l) })
		}
	}
}

func (p *Probes) probeLink(ctx context.Context, l *peerProbe) {
	var way distance
	for ctx.Err() == nil {
		l.trip.start()
		took, retried := p.roundTrip(ctx, l)
		l.best.Store(int64(way.note(took, time.Now())))
		if retried {
			took = 0 // the outage is over, and was reported while it lasted
		}
		l.trip.stop(took)
		if took < linkInterval {
			wait.Tick(ctx, linkInterval)
		}
	}
}

// roundTrip tries until it succeeds, so that a broken link is one whose delay grows.
func (p *Probes) roundTrip(ctx context.Context, l *peerProbe) (took time.Duration, retried bool) {
	for ; ; retried = true {
		began := time.Now()
		call, cancel := context.WithTimeout(ctx, echoTimeout)
		_, err := echo.Call(call, p.config.Net, l.addr, &padding{})
		cancel()
		if err == nil || !wait.Sleep(ctx, linkInterval) {
			return time.Since(began), retried
		}
	}
}
