package dst

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/extent/placement"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/members"
)

const (
	readerCount   = 2
	batchInterval = 30 * ms
	retryInterval = 200 * ms
	extentAge     = 3 * time.Second
	maxPending    = 8  // batches
	maxRead       = 20 // commits of one host in a batch
)

// reader is an ingest node.
type reader struct {
	world *world
	id    model.NodeID
	run   *ingest

	// The rest lasts as long as the process.
	started     time.Duration
	sockets     *sockets
	woke, stall time.Duration
}

// ingest is one session: it reads hosts, stores batches, and submits each until it has a receipt.
type ingest struct {
	*process
	reader  *reader
	session model.Session
	hosts   [hostCount]model.Host // Position is how far it has read
	writer  *placement.Machine[*batch]
	links   map[model.NodeID]*link
	issuing int // counts the requests for an extent, to tell their answers apart
	pending []*batch
	batches uint64
}

type batch struct {
	model.Batch
	commits []commit
	items   []*triage.Item // of the crowd
	payload []byte
	stored  bool
	read    time.Time
}

func (b *batch) at(id model.ExtentID, offset uint32) model.Location {
	return model.Location{Extent: id, Offset: offset, Length: uint32(extent.HeaderSize + len(b.payload)), Checksum: extent.Checksum(b.payload)}
}

func (r *reader) start() {
	*r = reader{world: r.world, id: r.id, started: r.world.now, woke: r.world.now, sockets: newSockets(r.world.clock())}
	r.restart()
}

// restart begins a new session, which is offered the crowd's unconfirmed events again.
func (r *reader) restart() {
	if r.run != nil {
		r.run.dead = true
		for _, b := range slices.Backward(r.run.pending) {
			r.sockets.verified = slices.Concat(b.items, r.sockets.verified)
		}
	}
	in := &ingest{reader: r, writer: placement.New[*batch](extentAge), links: map[model.NodeID]*link{}}
	in.process = &process{world: r.world, node: r.id, settle: in.stepWriter}
	r.run = in
	in.every(batchInterval, in.read)
	in.every(retryInterval, in.retry)
	measure := func(*control.Vitals) {}
	if r.world.crowd != nil {
		in.serveCrowd()
		measure = in.probe()
	}
	if r.world.planned {
		in.sendHeartbeats(model.Node{ID: r.id, Addr: r.id.String(), Roles: model.Ingest}, measure)
	}
}

func (in *ingest) retry() {
	if in.session == 0 {
		in.call(state.Command{BeginSession: &in.node}, func(r state.Result) { in.session = cmp.Or(in.session, r.Session) })
		return
	}
	in.toLeader(func(q *sequencer) {
		hosts, view := q.hosts(), q.machine.Summary().View
		q.reply(in.process, func() { in.follow(hosts, view) })
	})
	for _, b := range in.pending {
		if b.stored {
			in.submit(b)
		}
	}
}

func (in *ingest) follow(hosts []model.Host, view *model.View) {
	in.writer.SetView(view)
	for i, h := range hosts {
		if h.Assignment > in.hosts[i].Assignment {
			in.hosts[i] = h
		}
	}
}

func (in *ingest) read() {
	if len(in.pending) >= maxPending {
		return
	}
	b := &batch{Batch: model.Batch{Node: in.node, Session: in.session, Number: in.batches + 1}, read: in.world.clock()}
	for i := range in.hosts {
		h := &in.hosts[i]
		end := min(in.world.sent(), h.Position.Cursor+maxRead)
		if h.Node != in.node || h.Position.Cursor >= end {
			continue
		}
		for ; h.Position.Cursor < end; h.Position.Cursor++ {
			c := commit{h.ID, h.Position.Cursor + 1}
			b.commits, b.Claims = append(b.commits, c), append(b.Claims, c.claim(h.Assignment))
			if late := (commit{h.ID, -c.Seq}); h.ID == oldHost && c.Seq%moveEvery == 0 {
				b.commits, b.Claims = append(b.commits, late), append(b.Claims, late.claim(h.Assignment))
			}
		}
		b.Progress = append(b.Progress, model.HostProgress{Host: h.ID, Assignment: h.Assignment, Position: h.Position})
	}
	if in.session != 0 {
		b.items, in.reader.sockets.verified = in.reader.sockets.verified, nil
	}
	if len(b.commits)+len(b.items) > 0 {
		b.payload = codec.Marshal(b.commits)
		in.batches, in.pending = b.Number, append(in.pending, b)
		in.writer.Append(b, b.at(0, 0).Length)
	}
}

func (in *ingest) stepWriter() {
	if in.session == 0 {
		return
	}
	out := in.writer.Step(in.world.clock())
	for _, cut := range out.Cuts {
		in.links[cut.Store].closed = true
	}
	for _, node := range out.Dials {
		in.links[node.ID] = in.dial(node)
	}
	for _, send := range out.Sends {
		in.links[send.Store].append(send.Tag.at(send.Extent, send.Offset), send.Tag.payload, len(send.Tag.items)*frameBytes)
	}
	for _, placed := range out.Confirmed {
		b := placed.Tag
		b.Location, b.stored = b.at(placed.Extent, placed.Offset), true
		in.world.oracle.stored[b.Location] = b
		in.submit(b)
	}
	if out.Issue {
		in.askForExtent(out.Avoid)
	}
}

func (in *ingest) askForExtent(avoid []model.NodeID) {
	asked := in.issuing
	once := func(report func()) {
		if in.issuing == asked {
			in.issuing++
			report()
		}
	}
	in.after(retryInterval, func() { once(func() { in.writer.IssueFailed(in.world.clock()) }) })
	in.toLeader(func(q *sequencer) {
		open := &state.OpenExtent{Node: in.node, Session: in.session, Stores: q.storesFor(in.node, avoid)}
		if open.Stores == nil {
			return
		}
		q.propose(state.Command{OpenExtent: open}, func(r state.Result) {
			q.reply(in.process, func() {
				if in.accepted(r) {
					once(func() { in.writer.Issued(r.Extent, in.world.clock()) })
				}
			})
		})
	})
}

func (in *ingest) submit(b *batch) {
	receipt := func(r state.Result) {
		if in.accepted(r) {
			in.reader.sockets.confirm(in.world, b.items)
			b.items = nil
			in.pending = slices.DeleteFunc(in.pending, func(other *batch) bool { return other == b })
		}
	}
	in.toLeader(func(q *sequencer) {
		q.admit(b.read, func() {
			q.propose(state.Command{Batch: &b.Batch}, func(r state.Result) { q.reply(in.process, func() { receipt(r) }) })
		})
	})
}

func (in *ingest) accepted(r state.Result) bool {
	switch {
	case errors.Is(r.Err, control.ErrSessionOver):
		in.reader.restart()
	case errors.Is(r.Err, members.ErrBatchOrder):
		in.world.oracle.tally["batch out of order"]++
	default:
		must(r.Err)
	}
	return r.Err == nil
}
