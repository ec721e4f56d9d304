package accounts

import (
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/sim/network/mst"
	"driftwood.example/driftwood/internal/sim/network/plc"
	"driftwood.example/driftwood/internal/sim/network/repo"
	"driftwood.example/driftwood/internal/sim/record"
)

// Session is a replica while its lock is held. Each of its events goes to the host and to the ledger in one step.
type Session struct {
	*Replica
	store *Store
	shard *shard
}

// Label is what the ledger says about an event. With no Verdict, the event is left out of it.
type Label struct {
	At      time.Time
	Verdict record.Verdict
	Untimed bool
}

// Write describes a commit. Beyond the label and the shape, its zero value is an honest one.
type Write struct {
	Label
	repo.Shape
	// Skew is the error of the host's clock.
	Skew time.Duration
	// Backwards lets the rev fall below the last one.
	Backwards bool
	// First makes it the first commit of a new account.
	First bool
	Omit  frame.Omit
	// Spoil and SpoilBlocks damage the commit and its CAR on the way out.
	Spoil       func(*repo.Commit)
	SpoilBlocks func([]byte)
	// Hold, if set, receives the frame in place of the host.
	Hold *frame.Frame
}

type buffers struct{ blocks, frame []byte }

var bufferPool = sync.Pool{New: func() any { return new(buffers) }}

// Commit writes to the repository.
func (s *Session) Commit(w Write) {
	const clockIDs = 512
	micros := w.At.Add(w.Skew).UnixMicro()
	if !w.Backwards {
		micros = max(micros, int64(s.Rev>>10)+1)
	}
	rev := mst.TID(micros)<<10 | mst.TID(s.Key.Account%clockIDs)
	var commit *repo.Commit
	if w.First {
		commit = s.First(s.store.Shared.Ring, rev)
	} else {
		commit = s.Write(s.store.Shared.Ring, rev, w.Shape)
	}
	if w.Spoil != nil {
		w.Spoil(commit)
	}
	id := commit.CID()
	s.cid = record.ShortCID(id[:])

	b := bufferPool.Get().(*buffers)
	defer bufferPool.Put(b)
	b.blocks = commit.AppendCAR(b.blocks[:0])
	if w.SpoilBlocks != nil {
		w.SpoilBlocks(b.blocks)
	}
	f := frame.Commit(b.frame, commit, b.blocks, w.At, w.Omit)
	b.frame = f.Bytes
	owed := commit.Ops
	if w.PathTwice { // consumers get the net op
		owed = []repo.Op{{Record: commit.Ops[1].Record}}
	}
	s.record(w.Label, record.Event{Kind: record.Commit, Rev: uint64(rev), CID: s.cid, Blocks: record.Checksum(b.blocks), Ops: digestOps(owed)})
	if w.Verdict == record.Unsent {
		return
	}
	s.store.commits.Add(1)
	if w.Hold != nil {
		*w.Hold = frame.Frame{Bytes: slices.Clone(f.Bytes), SeqAt: f.SeqAt}
	} else {
		s.Send(f)
	}
}

func digestOps(ops []repo.Op) (digest uint32) {
	var path [64]byte
	for i := range ops {
		digest = record.AddOp(digest, record.HashOp(ops[i].Action(), ops[i].Key.Append(path[:0]), record.ShortCID(ops[i].CID[:])))
	}
	return digest
}

// Sync announces the repository's head.
func (s *Session) Sync(label Label) {
	head := s.Head(s.store.Shared.Ring)
	id, blocks := head.CID(), head.AppendCAR(nil)
	s.record(label, record.Event{Kind: record.Sync, Rev: uint64(head.Rev), CID: record.ShortCID(id[:]), Blocks: record.Checksum(blocks)})
	s.Send(frame.Sync(&head, blocks, label.At))
}

// Identity announces that the account's identity may have changed.
func (s *Session) Identity(label Label) {
	s.record(label, record.Event{Kind: record.Identity})
	s.Send(frame.Identity(s.DID, plc.Handle(s.Key.Account), label.At))
}

// Account sets the account's status, empty for active, and announces it.
func (s *Session) Account(label Label, status string) {
	s.Status = status
	s.record(label, record.Event{Kind: record.Account, Active: status == ""})
	s.Send(frame.Account(s.DID, status, label.At))
}

// Fork returns a session on a copy of the replica, as host would send it. Nothing that it does changes the account.
func (s *Session) Fork(host uint32) *Session {
	fork := *s.Replica
	fork.Host = host
	return &Session{Replica: &fork, store: s.store, shard: s.shard}
}

// Stranger returns a session on a new account that the host holds nothing of. Beyond the network's numbers, no directory knows it.
func (s *Session) Stranger(account uint32) *Session {
	return &Session{Replica: new(s.store.Fresh(s.Host, account)), store: s.store, shard: s.shard}
}

// Send puts a frame on the host's stream.
func (s *Session) Send(f frame.Frame) {
	s.store.Hosts[s.Host].Append(f)
	s.store.events.Add(1)
	s.store.bytes.Add(int64(len(f.Bytes)))
}

func (s *Session) record(label Label, event record.Event) {
	if label.Verdict == 0 {
		return
	}
	event.Scheduled, event.Verdict, event.Untimed = label.At.UnixMicro(), label.Verdict, label.Untimed
	event.Account, event.Host = s.Key.Account, s.Host
	s.shard.events = append(s.shard.events, event)
}

// Shape returns the shape of the load's commits. If the scenario sets the size of frames,
// the size of records that gives it is found by trial.
func (s *Store) Shape() repo.Shape {
	load := s.scenario.Load
	shape := repo.Shape{Ops: load.Ops, RecordBytes: int(load.RecordBytes)}
	if shape.RecordBytes != 0 || load.FrameBytes == 0 {
		return shape
	}
	const rounds, trials = 2, 4 * wholeTemplates
	shape.RecordBytes = 1
	now := time.Now()
	for range rounds {
		total := 0
		for i := range trials {
			r := s.Fresh(0, uint32(i))
			commit := r.Write(s.Shared.Ring, mst.TID(2e15+i)<<10, shape)
			total += len(frame.Commit(nil, commit, commit.AppendCAR(nil), now, frame.Omit{}).Bytes)
		}
		shape.RecordBytes = max(1, shape.RecordBytes+(int(load.FrameBytes)-total/trials)/max(1, load.Ops))
	}
	return shape
}
