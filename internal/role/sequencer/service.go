// Package sequencer is the role that orders events. It keeps a replica of the state and, while it leads, answers the calls of package control.
//
// A batch goes through submit.go: it waits at the fence, is committed by consensus, and is judged by package state on every replica.
// Each other job of a leader is a package that gets a leading.Term. leadership.go joins them, and calls.go says which answers what.
package sequencer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/incarnation"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/sequencer/identities"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/role/sequencer/members"
	"driftwood.example/driftwood/internal/role/sequencer/starting"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/timekeeper"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
	"driftwood.example/driftwood/internal/system/hold"
	"driftwood.example/driftwood/internal/system/memory"
)

// Config is what a sequencer needs.
type Config struct {
	Cluster   uint64
	Dir       string
	FS        vfs.FS // nil for the real one
	Self      model.Node
	Net       *rpc.Network
	Control   *control.Client
	Directory *directory.Client
	Peers     []string // addresses from --join
	// NewPeers and LastVoters are core.Config's NewSeeds and LastVoters.
	NewPeers   []string
	LastVoters func() []consensus.Member
	// LostPeers are the addresses that an operator has had this restored node start without.
	LostPeers []string

	// These five are as in consensus.Config.
	LastMemo  consensus.Memo
	KeepMemo  func(consensus.Memo)
	MemoLasts func() bool
	Process   incarnation.Process
	Register  consensus.Register

	// Founders are the first members, given to the node that creates the cluster.
	Founders []model.Node
	// ForceAlone makes this node the only member.
	ForceAlone bool
	// LastStores are then awaited, like those of the state.
	LastStores []consensus.Member
	// FirstSeq is the least that the next seq may be.
	FirstSeq model.Seq
	// NewestHistory reads the archive, or gives zero if there is none. It is nil on a node that need not have been told of one.
	NewestHistory func(context.Context) (model.History, error)
	// RoughTime is the wall clock, less its last known error. A start asks it only if memos or partings vouch for that.
	RoughTime func() time.Time
	// Holds shows what a leader waits for before it serves.
	Holds *hold.Board

	// DirectoryLag is how old a round trip to the directory may be and still fence a batch.
	DirectoryLag time.Duration
	// FlowInOutage relays known accounts while the directory cannot be reached.
	FlowInOutage bool
	// MirrorDirectory stores every identity in the directory, not only those in use.
	MirrorDirectory bool
	// ListOthersHosts, if set, reads a page of the relay whose hosts are to be added.
	ListOthersHosts func(ctx context.Context, cursor string) ([]outbound.ListedHost, string, error)
	// DescribeHost checks that a host which an account has moved to answers as one. AllowPrivate lifts the limit on how many are added.
	DescribeHost func(ctx context.Context, host string) error
	AllowPrivate bool
	// LatestCommit asks a host for an account's head.
	LatestCommit func(ctx context.Context, host, did string) (tid.TID, cid.CID, error)
	// DateOfHost asks a host for the time.
	DateOfHost func(ctx context.Context, host string) (time.Time, error)
	// RepairAfter is how long a node may be down before its copies and its vote go to others.
	RepairAfter time.Duration
	// RewriteAfter is how old events are when they are rewritten into segments; 0 means the default.
	RewriteAfter time.Duration
	// BackupEvery is how often a backup is saved in the bucket, or 0 for never.
	BackupEvery time.Duration

	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Service is one node's sequencer.
type Service struct {
	Config
	state      *state.Machine
	raft       *consensus.Node
	contacts   *liveness.Monitor
	metrics    *metrics
	short      atomic.Bool
	leadership atomic.Pointer[leadership]
	// These stand in for it while an elected voter waits.
	onlyReplays atomic.Pointer[replays]
	asking      atomic.Pointer[starting.Leader]
}

// Open opens the replica in cfg.Dir and starts to answer calls.
func Open(cfg Config) (*Service, error) {
	machine, err := state.Open(cmp.Or(cfg.FS, vfs.Default), stateFolder(cfg.Dir), cfg.Log)
	if err != nil {
		return nil, err
	}
	disband := &state.Command{Disband: true, NoteVoters: true}
	for _, store := range cfg.LastStores {
		disband.Awaited = append(disband.Awaited, model.Node{ID: store.ID, Addr: store.Addr})
	}
	raft, err := consensus.Open(consensus.Config{
		Config: core.Config{
			Self: consensus.Member{ID: cfg.Self.ID, Addr: cfg.Self.Addr}, Seeds: cfg.Peers, NewSeeds: cfg.NewPeers, LastVoters: cfg.LastVoters, Log: cfg.Log,
			LastMemo: cfg.LastMemo, MemoLasts: cfg.MemoLasts,
			Retired:   func(id model.NodeID) bool { return retired(machine.Summary(), id) },
			Retention: core.DefaultRetention.Within(int(memory.Shares().Log)),
		},
		Dir: logFolder(cfg.Dir), Net: cfg.Net, Machine: machine, FS: cfg.FS, Process: cfg.Process, Register: cfg.Register,
		Bootstrap: len(cfg.Founders) > 0, ForceAlone: cfg.ForceAlone, Refound: disband.Encode(), KeepMemo: cfg.KeepMemo,
	})
	if err != nil {
		return nil, errors.Join(err, machine.Close())
	}
	s := &Service{Config: cfg, state: machine, raft: raft, contacts: liveness.NewMonitor(time.Now())}
	s.metrics = newMetrics(s)
	s.handleCalls()
	identities.HandleNearQueries(s.Net, machine, s.Control.Now)
	cfg.Net.Report(signs{s.contacts, raft})
	return s, nil
}

func (s *Service) outside() timekeeper.Outside {
	return timekeeper.Outside{State: s.state, Directory: s.Directory, DateOfHost: s.DateOfHost}
}

func logFolder(dir string) string   { return filepath.Join(dir, "log") }
func stateFolder(dir string) string { return filepath.Join(dir, "state") }

// Run serves until ctx ends or the disk fails.
func (s *Service) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, s.state.Interrupt)
	group.Go(func() error { return s.raft.Run(ctx) })
	group.Go(func() error { return s.watchReserve(ctx) })
	group.Go(func() error { return members.Judge(ctx, s.Self.ID, s.state, s.raft, s.contacts) })
	group.Go(func() error {
		for {
			term, err := s.raft.Lead(ctx)
			if err != nil {
				return nil // raft.Run tells why
			}
			for again := true; again; {
				again = s.lead(ctx, term)
			}
		}
	})
	return errors.Join(group.Wait(), s.state.Close())
}

// HandOver passes leadership to another voter, if this node has it.
func (s *Service) HandOver(ctx context.Context) error {
	if o := s.leadership.Load(); o != nil {
		return o.Raft.HandOver(ctx, "this node is stopping")
	}
	return nil
}

// Waiting says whom this voter must hear from before it may vote, or "".
func (s *Service) Waiting() string { return s.raft.Status().Waiting }

// Measure fills in the figures of the sequencer role.
func (s *Service) Measure(vitals *control.Vitals) {
	vitals.Short, vitals.Stuck, vitals.Hears = s.Short(), s.Stuck(), s.contacts.Roll(time.Now()).CountAlive()
}

// Stuck says why this sequencer does none of its work, or "".
func (s *Service) Stuck() string { return s.raft.Status().Stuck }

// Cramped reports that it is stuck for lack of room for a snapshot.
func (s *Service) Cramped() bool { return s.raft.Cramped() }

// SkipRecovery lets this voter vote at once. It is safe only if its disk is current.
func (s *Service) SkipRecovery() { s.raft.SkipRecovery() }

// Beat takes a heartbeat.
func (s *Service) Beat(beat *control.Heartbeat) control.HeartbeatReply {
	// The leadership comes first, so that the bounds of a leader's first heartbeat reply have the jump with which it began.
	o := s.leadership.Load()
	summary := s.state.Summary()
	beatReply := control.HeartbeatReply{View: summary.View, Removed: summary.WasRemoved(beat.Node.ID)}
	if !beatReply.Removed {
		s.contacts.Record(beat, time.Now())
	}
	if o != nil && o.Ctx.Err() == nil {
		beatReply.Term, beatReply.Leading, beatReply.Bounds = o.Raft.Number(), true, summary.Bounds
		status := s.raft.Status()
		beatReply.Unbacked, beatReply.Seats = status.Unbacked, status.Seats
		o.pressure.tell(beat.Node.ID, &beatReply)
		beatReply.Formed, beatReply.History, beatReply.Forebear = summary.Formed, summary.History, summary.Forebear
		o.clock.Tell(&beatReply)
		o.bulletin.Load().tell(&beatReply)
		beatReply.DirectoryProblem, beatReply.Halted = o.identities.DirectoryProblem()
		beatReply.Lifetime, beatReply.RetentionWarning = upkeep.Lifetime(o.Retention()), retentionWarning(summary)
		beatReply.Watermark = summary.Watermark()
		beatReply.Unfollowed, beatReply.Paced = !o.identities.Gate.Current(), o.identities.Gate.Paced()
	} else {
		s.tellOfReplays(beat, summary, &beatReply)
	}
	return beatReply
}

// signs tells Raft of refusals too, so that a leader that has died is not taken for a busy one.
type signs struct {
	*liveness.Monitor
	raft *consensus.Node
}

func (s signs) Refused(addr string, now time.Time) {
	s.Monitor.Refused(addr, now)
	s.raft.Refused(addr)
}
