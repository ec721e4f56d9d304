package consensus

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/incarnation"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// maxLinkBytes is above what raft keeps in flight to a follower that answers.
	maxLinkBytes = 8 << 20
	// maxSendBytes are read from the disk and encoded at once, which takes three times their size.
	maxSendBytes     = 1 << 20
	envelopeOverhead = 256
	linkIdleTime     = time.Minute
	// votersInterval is how often a link tells of the voters' incarnations, beside each answer to a probe.
	votersInterval = time.Second
)

// packet is an envelope on the wire.
type packet struct {
	Envelope core.Envelope
	Raft     []byte `cbor:",omitempty"`
	// Count and Draw are the sender's incarnation.
	Count uint64 `cbor:",omitempty"`
	Draw  uint64 `cbor:",omitempty"`
	// Voters are the latest incarnations that the sender knows. The receiver may have failed to store them, or never have met them.
	Voters map[model.NodeID]incarnation.Process `cbor:",omitempty"`
}

func messageStream(lane rpc.Lane) rpc.Stream[[]packet, struct{}] {
	return rpc.Stream[[]packet, struct{}]{Name: fmt.Sprint("consensus.Messages", lane), Lane: lane}
}

// laneOf keeps entries from delaying heartbeats and votes. Those for a member that is behind do not yield either: the next fault may need it.
func laneOf(e core.Envelope) rpc.Lane {
	if kind := e.Raft.GetType(); kind == pb.MsgApp || kind == pb.MsgAppResp {
		return rpc.Live
	}
	return rpc.Control
}

func weigh(e core.Envelope) int64 {
	bytes := envelopeOverhead
	for _, entry := range e.Raft.GetEntries() {
		bytes += len(entry.GetData())
	}
	return int64(bytes)
}

// receiveMessages reads no more until the loop has taken in the last.
func (n *Node) receiveMessages(ctx context.Context, pipe *rpc.Pipe[struct{}, []packet]) error {
	for {
		packets, err := pipe.Recv()
		if err != nil {
			return err
		}
		*packets = slices.DeleteFunc(*packets, n.fromReplaced)
		envelopes := make([]core.Envelope, len(*packets))
		for i, p := range *packets {
			envelopes[i] = p.Envelope
			if p.Raft != nil {
				envelopes[i].Raft = new(pb.Message)
				if err := proto.Unmarshal(p.Raft, envelopes[i].Raft); err != nil {
					return err
				}
			}
		}
		if _, err := ask(ctx, n, func() (struct{}, error) {
			for _, e := range envelopes {
				n.core.Receive(e)
			}
			return struct{}{}, nil
		}); err != nil {
			return err
		}
	}
}

// fromReplaced leaves the nodes of another group to the core, since a restored copy is no successor.
func (n *Node) fromReplaced(p packet) bool {
	e := p.Envelope
	if n.register == nil || e.From.ID == 0 || e.Group != 0 && e.Group != n.status.Load().Group {
		return false
	}
	for id, process := range p.Voters {
		n.register.Hear(id, process)
	}
	later, saved := n.register.Hear(e.From.ID, incarnation.Process{Count: p.Count, Draw: p.Draw, Addr: e.From.Addr})
	if saved != nil && e.Probe != nil {
		<-saved
	}
	return later != nil
}

func (n *Node) latestVoters() map[model.NodeID]incarnation.Process {
	if n.register == nil {
		return nil
	}
	latest := map[model.NodeID]incarnation.Process{}
	for _, voter := range n.status.Load().Voters {
		latest[voter.ID] = n.register.Latest(voter.ID)
	}
	return latest
}

// Abstain has a node that is no sequencer say so, to sequencers that have it
// among their Peers and would otherwise wait for it.
func Abstain(net *rpc.Network, lastVoters func() []Member) {
	messageStream(rpc.Control).Handle(net, func(ctx context.Context, pipe *rpc.Pipe[struct{}, []packet]) error {
		back := peerStream{route: route{lane: rpc.Control}, net: net}
		for {
			packets, err := pipe.Recv()
			if err != nil {
				return err
			}
			for _, p := range *packets {
				if p.Envelope.Probe != nil {
					back.addr = p.Envelope.From.Addr
					_ = back.deliver(ctx, []core.Envelope{core.Abstention(p.Envelope, lastVoters())}) // it will ask again
				}
			}
		}
	})
}

// links sends messages without ever blocking. Only the loop calls send.
type links struct {
	ctx     context.Context
	node    *Node
	open    map[route]*peerStream
	running sync.WaitGroup
}

type route struct {
	addr string
	lane rpc.Lane
}

// peerStream is the ordered stream of one route.
type peerStream struct {
	route
	net     *rpc.Network
	process incarnation.Process
	voters  func() map[model.NodeID]incarnation.Process
	queue   *wait.Queue[core.Envelope]
	queued  atomic.Int64
	used    time.Time
	stop    context.CancelFunc

	pipe    *rpc.Pipe[[]packet, struct{}]
	release context.CancelFunc
	told    time.Time // of the voters
}

func (ls *links) send(e core.Envelope) {
	r := route{e.To.Addr, laneOf(e)}
	l := ls.open[r]
	if l == nil {
		l = ls.start(r)
	}
	l.used = time.Now()
	if l.queued.Load() > maxLinkBytes {
		ls.lost(e)
		return
	}
	l.queued.Add(weigh(e))
	l.queue.Put(e)
}

func (ls *links) lost(e core.Envelope) {
	if e.Raft.GetType() == pb.MsgApp {
		ls.node.events.Put(func() { ls.node.core.Unreachable(e.To.ID) })
	}
}

// start also ends idle links, so that old addresses do not pile up.
func (ls *links) start(r route) *peerStream {
	for old, l := range ls.open {
		if time.Since(l.used) > linkIdleTime {
			l.stop()
			delete(ls.open, old)
		}
	}
	ctx, stop := context.WithCancel(ls.ctx)
	l := &peerStream{route: r, net: ls.node.net, process: ls.node.process, voters: ls.node.latestVoters, queue: wait.NewQueue[core.Envelope](), stop: stop}
	ls.open[r] = l
	ls.running.Go(func() {
		for envelopes := l.queue.Wait(ctx); envelopes != nil; envelopes = l.queue.Wait(ctx) {
			ls.flush(ctx, l, envelopes)
		}
	})
	return l
}

// flush sends a few at a time, and gives up the rest at a failure.
func (ls *links) flush(ctx context.Context, l *peerStream, envelopes []core.Envelope) {
	var err error
	for len(envelopes) > 0 {
		count, bytes := 1, weigh(envelopes[0])
		for ; count < len(envelopes) && bytes+weigh(envelopes[count]) <= maxSendBytes; count++ {
			bytes += weigh(envelopes[count])
		}
		some := envelopes[:count]
		if err == nil {
			var filled []core.Envelope
			if filled, err = ls.fill(some); err == nil {
				err = l.deliver(ctx, filled)
			}
		}
		l.queued.Add(-bytes)
		for i := 0; i < count && err != nil; i++ {
			ls.lost(some[i])
		}
		clear(some)
		envelopes = envelopes[count:]
	}
}

// fill reads the disk in a link's goroutine, so that only the member which is behind waits for it.
func (ls *links) fill(envelopes []core.Envelope) (filled []core.Envelope, err error) {
	filled = slices.Clone(envelopes)
	for i, e := range envelopes {
		if filled[i].Raft, err = ls.node.replica.Fill(e.Raft); err != nil {
			cause := err
			ls.node.events.Put(func() { ls.node.core.Unreadable(e.Raft, cause) })
			return nil, err
		}
	}
	return filled, nil
}

func (l *peerStream) deliver(ctx context.Context, envelopes []core.Envelope) (err error) {
	packets := make([]packet, len(envelopes))
	for i, e := range envelopes {
		packets[i] = packet{Envelope: e, Count: l.process.Count, Draw: l.process.Draw}
		if l.voters != nil && (e.Answer != nil || time.Since(l.told) >= votersInterval) {
			packets[i].Voters, l.told = l.voters(), time.Now()
		}
		if e.Raft != nil {
			if packets[i].Raft, err = proto.Marshal(e.Raft); err != nil {
				return err
			}
		}
	}
	// A stream that has lain idle may lead to a process that is gone, so its
	// failure says nothing about a new one.
	if l.pipe != nil && l.sendOrDrop(packets) == nil {
		return nil
	}
	ctx, l.release = context.WithCancel(ctx)
	if l.pipe, err = messageStream(l.lane).Open(ctx, l.net, l.addr); err != nil {
		l.release()
		return err
	}
	return l.sendOrDrop(packets)
}

func (l *peerStream) sendOrDrop(packets []packet) error {
	err := l.pipe.Send(&packets)
	if err != nil {
		l.release()
		l.pipe = nil
	}
	return err
}
