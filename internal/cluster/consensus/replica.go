package consensus

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/consensus/parcel"
	"driftwood.example/driftwood/internal/cluster/consensus/wal"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/volume"
)

// Replica is a node's parts, with no goroutines or network. Node drives one in
// real time, and a simulation can drive one step by step.
type Replica struct {
	Core    *core.Core
	Log     *wal.Log
	Inbox   wal.Inbox
	machine Machine
}

// OpenReplica reads the log.
func OpenReplica(config Config) (*Replica, error) {
	r := &Replica{Inbox: wal.Inbox{FS: config.FS, Dir: config.Dir}, machine: config.Machine}
	stored, err := r.load(config)
	if err != nil {
		return nil, r.advise(err)
	}
	first := !config.ForceAlone && config.Bootstrap && stored.Last().Index == 0
	founding := config.ForceAlone || first
	if founding {
		config.LastMemo = Memo{}
		if stored, err = r.found(config, stored); err != nil {
			return nil, errors.Join(err, r.Log.Close())
		}
	}
	if r.Core, err = core.New(config.Config, stored, r.machine.Applied()); err != nil {
		return nil, errors.Join(err, r.Log.Close())
	}
	if founding {
		r.Core.SkipRecovery()
	}
	if first {
		r.Core.BeginsTheLog()
	}
	return r, nil
}

// found brings the machine up to date with the old log, if there is one, and only then replaces that.
func (r *Replica) found(config Config, stored core.Stored) (core.Stored, error) {
	for entries := range slices.Chunk(stored.Certain(r.machine.Applied(), config.Self), 256) {
		if err := r.Perform(core.Task{Entries: entries, Proposals: make([]*core.Proposal, len(entries))}); err != nil {
			return stored, err
		}
	}
	if config.ForceAlone && config.Refound != nil {
		if err := r.machine.Apply([]Entry{{Index: r.machine.Applied() + 1, Data: config.Refound}}); err != nil {
			return stored, err
		}
	}
	applied, err := r.machine.Sync()
	if err != nil {
		return stored, err
	}
	change, stored := core.Found(stored, applied, config.Self, config.Seed|1)
	return stored, r.Log.Write([]core.Change{change})
}

func (r *Replica) load(config Config) (stored core.Stored, err error) {
	if r.Log, stored, err = wal.Open(config.FS, config.Dir, config.SegmentBytes, r.machine.Applied()); err != nil {
		return stored, err
	}
	switch applied := r.machine.Applied(); {
	case applied > stored.Last().Index && !config.ForceAlone:
		return stored, fmt.Errorf("%w: it ends at entry %d, but the state includes entry %d", wal.ErrDamaged, stored.Last().Index, applied)
	case applied >= stored.Base.Index:
		return stored, r.clearSpent(applied)
	case config.ForceAlone:
		return stored, r.restore(stored.Base.Index)
	}
	return stored, nil // the core's first task finishes the install
}

func (r *Replica) advise(err error) error {
	if err == nil || errors.Is(err, wal.ErrNewer) || volume.IsFull(err) {
		return err
	}
	return fmt.Errorf("cannot use the sequencer's log in %s: %w. If other sequencers are running, "+
		"empty this node's data folder and start it again, and it will rejoin as a new node", r.Inbox.Dir, err)
}

func (r *Replica) restore(index uint64) error {
	manifest, err := r.Incoming().Manifest()
	if manifest != nil && manifest.Base.Index == index && len(r.Incoming().Missing(manifest)) == 0 {
		err = r.machine.Adopt(r.Incoming().Files())
	} else if err == nil {
		err = r.Inbox.Load(r.machine.Restore)
	}
	if err != nil {
		return fmt.Errorf("it begins after entry %d, but the state ends at entry %d: restoring a snapshot: %w", index, r.machine.Applied(), err)
	}
	if applied := r.machine.Applied(); applied != index {
		return fmt.Errorf("the snapshot for entry %d restored entry %d", index, applied)
	}
	return r.ClearReceived()
}

// clearSpent removes what a crash has left of a snapshot that the state has reached. The files of a later one stay, so that its transfer resumes.
func (r *Replica) clearSpent(applied uint64) error {
	if manifest, _ := r.Incoming().Manifest(); manifest != nil && manifest.Base.Index <= applied { // an unreadable one expires
		return r.ClearReceived()
	}
	return r.Inbox.Clear()
}

// ClearReceived removes a snapshot that has come, or has begun to, in either form.
func (r *Replica) ClearReceived() error { return errors.Join(r.Inbox.Clear(), r.Incoming().Clear()) }

// Incoming is where a snapshot's files arrive.
func (r *Replica) Incoming() parcel.Parcel {
	return parcel.Parcel{Folder: r.machine.Folder().Sub("incoming")}
}

const outgoingPrefix = "outgoing-"

// Outgoing is where those for a member are.
func (r *Replica) Outgoing(to model.NodeID) parcel.Parcel {
	return parcel.Parcel{Folder: r.machine.Folder().Sub(fmt.Sprint(outgoingPrefix, uint64(to)))}
}

// Pack replaces them with the state as it is now.
func (r *Replica) Pack(to model.NodeID, describe func(index uint64) (core.Transfer, error)) (*parcel.Manifest, error) {
	manifest, err := r.Outgoing(to).Pack(func(files volume.Folder) (parcel.Manifest, error) {
		index, err := r.machine.Export(files)
		if err != nil {
			return parcel.Manifest{}, err
		}
		head, err := describe(index)
		return parcel.Manifest{ID: rand.Uint64(), Source: head.From, Base: head.Base}, err
	})
	if err != nil {
		return nil, errors.Join(err, r.Outgoing(to).Clear())
	}
	return manifest, nil
}

// Fill returns a message with its hollow entries read from the log. It does not touch the core, and is safe for concurrent use.
// If it fails, tell the core that the message is Unreadable, and count the message as lost.
func (r *Replica) Fill(m *pb.Message) (*pb.Message, error) {
	if !slices.ContainsFunc(m.GetEntries(), core.IsHollow) {
		return m, nil
	}
	entries, err := r.Log.Fill(m.GetEntries())
	return &pb.Message{Type: m.Type, To: m.To, From: m.From, Term: m.Term, LogTerm: m.LogTerm, Index: m.Index, Commit: m.Commit, Entries: entries}, err
}

// Perform runs a task on the state machine. It does not touch the core.
func (r *Replica) Perform(task core.Task) error {
	if task.Restore != 0 {
		return r.advise(r.restore(task.Restore))
	}
	entries := make([]Entry, len(task.Entries))
	for i, e := range task.Entries {
		entries[i].Index = e.GetIndex()
		if e.GetType() == pb.EntryNormal && len(e.GetData()) > 0 {
			entries[i].Data = e.GetData()
		}
		if p := task.Proposals[i]; p != nil {
			entries[i].Local = p.Local
		}
	}
	if err := r.machine.Apply(entries); err != nil {
		return fmt.Errorf("applying entries from %d: %w", entries[0].Index, err)
	}
	return nil
}
