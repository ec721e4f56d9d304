package consensus

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/consensus/wal"
	"driftwood.example/driftwood/internal/cluster/incarnation"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

type (
	// Member is a node and where it is reached.
	Member = core.Member
	// Status is a node's view of the group.
	Status = core.Status
	// Seats are the voters, and the entry that made them so.
	Seats = core.Membership
	// Memo is what a run leaves in its machine's memory, to vouch for its disk.
	Memo = core.Memo
)

var (
	// ErrTermOver means that the node no longer leads the term. What was proposed
	// in it may or may not commit.
	ErrTermOver = core.ErrTermOver
	// ErrStopped means that Run has ended.
	ErrStopped = errors.New("the sequencer has stopped")
)

// heldUpAfter is a pause after which the other voters are about to elect another leader.
const heldUpAfter = 200 * time.Millisecond

const loneTicks = 5

// Register is an incarnation.Register, for this node's group.
type Register interface {
	Hear(from model.NodeID, sender incarnation.Process) (later *incarnation.Process, saved <-chan struct{})
	Latest(of model.NodeID) incarnation.Process
	Unstored(of model.NodeID) bool
	LeftGroups() []uint64
	Cluster() uint64
}

// Config describes a node.
type Config struct {
	core.Config
	Dir     string
	Net     *rpc.Network
	Machine Machine
	// Process is this one. Register, if set, is given each sender of the same group.
	Process  incarnation.Process
	Register Register
	// KeepMemo, if set, stores a memo where only the next run on this machine finds it.
	KeepMemo func(Memo)
	// Bootstrap starts a new group with Self as its only voter, if the log is
	// empty. Without it an empty node waits to be added.
	Bootstrap bool
	// ForceAlone forgets the other members, and the entries that are not known to be
	// committed. The members can return only with empty disks.
	ForceAlone bool
	// Refound is an entry that the machine then applies. It enters no log.
	Refound []byte

	// Open gives defaults to these, and to Seed, Retention and Log.
	FS           vfs.FS
	SegmentBytes int
	LapTime      time.Duration
}

// Node is one member of a group. It is safe for concurrent use.
type Node struct {
	replica  *Replica
	core     *core.Core
	log      *slog.Logger
	net      *rpc.Network
	links    *links
	process  incarnation.Process
	register Register
	keepMemo func(Memo) // nil if there is no place for one
	stopped  chan struct{}
	status   atomic.Pointer[Status]
	// cramped is when a snapshot last found no room, unless one has since.
	cramped atomic.Pointer[time.Time]

	// Only the loop touches the core. Others send it work.
	events     *wait.Queue[func()]
	proposals  *wait.Queue[*Proposal]
	writes     *wait.Queue[core.Change]
	tasks      *wait.Queue[core.Task]
	syncs      *wait.Queue[struct{}]
	terms      chan *Term // holds the present term until Lead takes it
	term       *Term
	loggedTerm uint64

	// restoring keeps Restore apart from Sync and from open snapshots. It is taken before the log's and the machine's locks.
	restoring sync.RWMutex
	snapshots snapshots
	arrivals  arrivals
	outbox    outbox
}

// Open reads the node's log. Nothing happens until Run.
func Open(config Config) (*Node, error) {
	config.Seed, config.Retention, config.Log = rand.Uint64(), cmp.Or(config.Retention, core.DefaultRetention), cmp.Or(config.Log, slog.Default())
	config.FS, config.SegmentBytes = cmp.Or(config.FS, vfs.Default), wal.DefaultSegmentBytes
	config.Retention.Memory = cmp.Or(config.Retention.Memory, core.DefaultRetention.Memory)
	if config.Register != nil {
		config.Cluster, config.LeftGroups, config.Unstored = config.Register.Cluster, config.Register.LeftGroups, config.Register.Unstored
	}
	replica, err := OpenReplica(config)
	if err != nil {
		return nil, err
	}
	n := &Node{
		replica: replica, core: replica.Core, log: config.Log, net: config.Net, stopped: make(chan struct{}), process: config.Process, register: config.Register,
		events: wait.NewQueue[func()](), proposals: wait.NewQueue[*Proposal](), writes: wait.NewQueue[core.Change](),
		tasks: wait.NewQueue[core.Task](), syncs: wait.NewQueue[struct{}](), terms: make(chan *Term, 1),
	}
	n.keepMemo = config.KeepMemo
	n.snapshots.sending, n.snapshots.turn = map[model.NodeID]context.CancelFunc{}, make(chan struct{}, 1)
	n.arrivals.lapTime, n.arrivals.inquired = cmp.Or(config.LapTime, defaultLapTime), time.Now()
	n.status.Store(new(n.core.Status()))
	return n, nil
}

// Run works until ctx ends, when it returns nil, or the disk or the machine
// fails. Once it has returned, the machine is no longer in use.
func (n *Node) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	n.links = &links{ctx: ctx, node: n, open: map[route]*peerStream{}}
	messageStream(rpc.Control).Handle(n.net, n.receiveMessages)
	messageStream(rpc.Live).Handle(n.net, n.receiveMessages)
	snapshotStream.Handle(n.net, n.receiveStream)
	inquiryCall.Handle(n.net, n.answerInquiry)
	fileStream.Handle(n.net, n.sendFile)
	partingCall.Handle(n.net, n.receiveParting)
	group.Go(func() error { n.loop(ctx); return nil })
	group.Go(func() error { return n.writeLog(ctx) })
	group.Go(func() error { return n.performTasks(ctx) })
	group.Go(func() error { return n.syncMachine(ctx) })
	group.Go(func() error { n.expireParcels(ctx); return nil })
	err := group.Wait()
	// End all that waits for the loop.
	n.followTerm(0)
	n.events.Close()
	n.proposals.Close()
	close(n.stopped)
	n.links.running.Wait()
	n.snapshots.wait()
	n.arrivals.stop()
	n.part()
	return errors.Join(err, n.replica.Log.Close())
}

func (n *Node) loop(ctx context.Context) {
	ticker, ticks := time.NewTimer(core.TickInterval), 1
	defer ticker.Stop()
	for ran := time.Now(); ; {
		n.dispatch(n.core.Output())
		due := 0
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			due, ticks = ticks, n.ticksTogether()
			ticker.Reset(wait.UntilTick(time.Duration(ticks) * core.TickInterval))
		case <-n.events.Ready:
		case <-n.proposals.Ready:
		}
		if held := time.Since(ran); held >= heldUpAfter && n.term != nil && len(n.status.Load().Voters) > 1 {
			n.log.Warn("the leader's process was held up, which can cost it the lead", "for", held.Round(time.Millisecond))
		}
		ran = time.Now()
		for _, event := range n.events.Take() {
			event()
		}
		n.propose(n.proposals.Take())
		for range due {
			n.core.Tick()
		}
	}
}

// ticksTogether is how many share a wake-up. A leader that has never had a peer keeps time for nobody.
func (n *Node) ticksTogether() int {
	if n.term != nil && len(n.links.open) == 0 {
		return loneTicks
	}
	return 1
}

func (n *Node) dispatch(out core.Output) {
	if out.Memo != nil && n.keepMemo != nil {
		n.keepMemo(*out.Memo)
	}
	n.writes.Put(out.Write...)
	if slices.ContainsFunc(out.Apply, func(task core.Task) bool { return task.Restore != 0 }) {
		n.snapshots.cancel() // they hold the old state
	}
	n.tasks.Put(out.Apply...)
	for _, envelope := range out.Send {
		n.links.send(envelope)
	}
	if out.Sync {
		n.syncs.Put(struct{}{})
	}
	n.publishStatus()
	n.followTerm(n.core.Leading())
	n.sendSnapshots(out.Snapshot)
}

func (n *Node) publishStatus() {
	status := n.core.Status()
	old := n.status.Swap(&status)
	if status.Leader != 0 && status.Term != n.loggedTerm {
		n.loggedTerm = status.Term
		n.log.Info("the sequencers have a leader", "leader", status.Leader, "term", status.Term)
	}
	if old.Waiting != "" && status.Waiting == "" {
		n.log.Info("the sequencer has recovered")
	}
}

// await waits for a result, and prefers it to the news that the node has stopped.
func await[T any](ctx context.Context, n *Node, result <-chan T) (value T, err error) {
	select {
	case value = <-result:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	case <-n.stopped:
	}
	select {
	case value = <-result:
		return value, nil
	default:
		return value, errors.Join(ErrStopped, ErrTermOver)
	}
}

// ask runs f in the loop, and waits for its result.
func ask[T any](ctx context.Context, n *Node, f func() (T, error)) (T, error) {
	var failure error
	result := make(chan T, 1)
	n.events.Put(func() {
		value, err := f()
		failure = err
		result <- value
	})
	value, err := await(ctx, n, result)
	if err != nil {
		return value, err
	}
	return value, failure
}

// Status describes the node. The caller must not modify its slices.
func (n *Node) Status() Status {
	status := *n.status.Load()
	if n.Cramped() {
		status.Stuck = "its disk has no room for a snapshot of the state"
	}
	return status
}

// Cramped reports that a snapshot has lately found no room.
func (n *Node) Cramped() bool {
	since := n.cramped.Load()
	return since != nil && time.Since(*since) < crampedFor
}

// SkipRecovery makes the node trust its disk. If that is an old one, committed
// entries can be lost.
func (n *Node) SkipRecovery() { n.events.Put(n.core.TrustDisk) }

// LearnOf reports the Seats of a leader that some node has followed.
func (n *Node) LearnOf(seats Seats) { n.events.Put(func() { n.core.LearnOf(seats) }) }

// Refused reports that nothing listens at an address.
func (n *Node) Refused(addr string) { n.events.Put(func() { n.core.Refused(addr) }) }

// SetDemoted has the node stand for election after all others.
func (n *Node) SetDemoted(demoted bool) { n.events.Put(func() { n.core.SetDemoted(demoted) }) }
