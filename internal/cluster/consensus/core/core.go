// Package core makes every decision of a Raft node, around etcd's library. It
// has no goroutines, clocks or I/O: ticks, messages and completions go in, and
// an Output comes out. The same calls always give the same results.
package core

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// TickInterval is how often to call Tick.
const TickInterval = 20 * time.Millisecond

// Times, in ticks.
const (
	heartbeatTicks = 2
	leaseTicks     = 10 // a follower backs no other candidate for this long after it hears its leader
	electionTicks  = 12 // the least silence before a campaign
	hiccupTicks    = 6  // a leader's silence that shows a longer one may be mere load
	waryTicks      = 25 // the least silence before a campaign, for forgetTicks after a hiccup
	turnTicks      = 4  // between one voter's campaign and the next one's
	pledgeTicks    = 4  // from a pre-vote to the vote
	quorumTicks    = 15 // a leader steps down after a span this long without a quorum
	stallTicks     = 50 // a write that takes this long is a stalled disk
	restTicks      = 250
	forgetTicks    = 3000
)

const (
	maxMessageBytes     = 1 << 20
	maxInflightBytes    = 2 << 20 // live events wait behind so much while a follower catches up
	maxInflightMessages = 4096
	maxApplyBytes       = 4 << 20
	maxUncommittedBytes = 256 << 20
)

// Config describes one run of a node.
type Config struct {
	Self Member
	// Seeds are addresses at which other voters may be. A node whose disk shows it as the only voter
	// waits for all of them, and all the voters that they name, as the group may have grown since.
	Seeds []string
	// NewSeeds are those of them that the disk has never run beside. They may be voters that it knows nothing of, so a
	// node that finds no leader waits for them. The others may be lost or unused, which must not stop a start after a power cut.
	NewSeeds []string
	// LastVoters, if set, names the voters as this node last heard of them, with or without its log. It must not block.
	LastVoters func() []Member
	// Retired, if set, reports whether an operator has barred a node from voting. It must not block.
	Retired func(model.NodeID) bool
	// Cluster, if set, names the cluster, which a restore keeps. It must not block.
	Cluster func() uint64
	// LeftGroups, if set, names those whose logs this node has given up. It must not block.
	LeftGroups func() []uint64
	// Unstored, if set, reports whether this node's disk lacks another's latest process. It must not block.
	Unstored func(model.NodeID) bool
	// LastMemo is that of the node's last run, or zero.
	LastMemo Memo
	// MemoLasts, if set, is asked as the run ends in good order whether the next is likely to find its memo.
	MemoLasts func() bool
	// Seed must differ from run to run.
	Seed      uint64
	Retention Retention
	Log       *slog.Logger
}

// Core is one node. It is not safe for concurrent use.
type Core struct {
	Config
	raft *raft.RawNode
	log  *storage
	rand *rand.Rand
	now  int // ticks since the start
	out  Output

	// These include what is still on its way to the disk.
	state       State
	last        Position
	memberships memberships

	writes      []write
	lastWritten int        // when one last finished
	membership  Membership // the one that raft uses
	applied     uint64
	unapplied   int // bytes of entries, which may include some that were replaced
	installing  bool
	peers       map[model.NodeID]peer
	warnAt      int // the earliest for another warning of a stranger
	leadersBase uint64
	disk        Disk

	election   election
	recovery   recovery
	forks      forks
	leadership leadership
	compaction compaction
	witness    witness
	keepers    []keeper // the last to be heard first
	keepings   map[model.NodeID]keeping
	applying   applying

	written written
	// resumes is set while the last run's memo excuses this one from recovery.
	resumes bool
	// owedKeeper has been left a parting, and has answered no probe since.
	owedKeeper model.NodeID
	// heir is the name under which it asks for a parting, and 0 once it takes part.
	heir uint64
}

// write is a change on its way to the disk, with the messages that wait for it.
type write struct {
	Change
	issued    int
	responses []*pb.Message
	answer    *Envelope
}

// New starts from a durable log, and a state machine that has applied its
// entries up to an index. If that is before the base, the first task restores the snapshot.
func New(config Config, stored Stored, applied uint64) (*Core, error) {
	c := &Core{
		Config:      config,
		rand:        rand.New(rand.NewPCG(config.Seed, uint64(config.Self.ID))),
		last:        stored.Last(),
		memberships: membershipsOf(stored),
		applied:     applied,
		peers:       map[model.NodeID]peer{},
		keepings:    map[model.NodeID]keeping{},
		disk:        Disk{Room: AmpleRoom},
		forks:       forks{suspects: map[string]int{}, dissenters: map[model.NodeID]dissenter{}},
	}
	c.resume(stored)
	stored.State.Commit = stored.Committed(applied)
	c.state = stored.State
	c.compaction = compaction{durable: applied, followers: map[model.NodeID]follower{}}
	if c.installing = applied < stored.Base.Index; c.installing {
		applied, c.out.Apply = stored.Base.Index, []Task{{Restore: stored.Base.Index}}
	}
	c.membership = c.memberships.since(applied)[0]
	c.log = newStorage(stored, c.membership)
	var err error
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(config.Self.ID),
		ElectionTick:              quorumTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   c.log,
		Applied:                   applied,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(config.Log.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		return nil, err
	}
	c.startRecovery()
	return c, nil
}

// Tick advances time.
func (c *Core) Tick() {
	c.now++
	c.tickRecovery()
	c.tickForks()
	c.tickElection()
	c.tickLeadership()
	c.offerTokens()
	c.forgetPeers()
	c.considerSync()
}

// Output returns what the calls since the last Output have made necessary.
func (c *Core) Output() Output {
	c.advance()
	if c.campaignAlone() {
		c.advance()
	}
	out := c.out
	c.out, out.Memo = Output{}, c.changedMemo()
	return out
}

// advance takes in everything that raft has decided.
func (c *Core) advance() {
	for c.raft.HasReady() {
		ready := c.raft.Ready()
		c.followLeadership()
		var votes []*pb.Message
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				c.store(m, ready.MustSync)
			case pb.MsgStorageApply:
				c.apply(m)
			case pb.MsgVote:
				votes = append(votes, m)
			default:
				c.send(m)
			}
		}
		// Recovery counts on a candidate's disk to show every term that it stood in.
		if len(votes) > 0 {
			c.queue(write{responses: votes})
		}
		c.confirmBarriers(ready.ReadStates)
	}
}

func (c *Core) store(m *pb.Message, sync bool) {
	w := write{Change: Change{Entries: m.GetEntries(), Sync: sync}, responses: m.GetResponses()}
	if snapshot := m.GetSnapshot(); snapshot != nil {
		base := baseOf(snapshot)
		w.Base, w.Reset, w.Sync = &base, true, true
		c.last, c.membership, c.memberships = base.Position, base.Membership, memberships{base.Membership}
		c.installing, c.unapplied = true, 0
	}
	if n := len(w.Entries); n > 0 {
		c.last, c.memberships = positionOf(w.Entries[n-1]), c.memberships.extend(w.Entries)
		c.unapplied += sizeOf(w.Entries)
	}
	c.witness.note(c.last)
	if m.GetTerm() != 0 {
		c.state = State{m.GetTerm(), m.GetVote(), m.GetCommit()}
		w.State = new(c.state)
	}
	c.queue(w)
}

func (c *Core) queue(w write) {
	w.issued = c.now
	c.writes = append(c.writes, w)
	c.out.Write = append(c.out.Write, w.Change)
}

// Written reports that the n oldest changes not yet reported are in the log.
func (c *Core) Written(n int) {
	for range n {
		w := c.writes[0]
		c.writes[0], c.writes, c.lastWritten = write{}, c.writes[1:], c.now
		if w.Reset {
			c.log.reset(*w.Base)
			c.out.Apply = append(c.out.Apply, Task{Restore: w.Base.Index})
		}
		c.log.append(w.Entries)
		c.written.held.note(c.log.last())
		if w.State != nil {
			c.written.state = *w.State
		}
		for _, m := range w.responses {
			c.send(m)
		}
		if w.answer != nil {
			c.post(*w.answer)
		}
	}
}

func (c *Core) apply(m *pb.Message) {
	task := Task{Entries: m.GetEntries(), done: m.GetResponses()}
	for _, e := range task.Entries {
		task.Proposals = append(task.Proposals, c.leadership.claim(e))
		if next, ok := membershipIn(e); ok {
			c.adopt(next)
		}
	}
	c.noteHanded(task.Entries[len(task.Entries)-1].GetIndex())
	c.out.Apply = append(c.out.Apply, task)
}

// Applied reports that the state machine has finished a task.
func (c *Core) Applied(task Task) {
	c.applying.advanced = c.now
	if task.Restore != 0 {
		c.applied, c.installing = task.Restore, false
		return
	}
	last := positionOf(task.Entries[len(task.Entries)-1])
	c.applied, c.unapplied = last.Index, max(0, c.unapplied-sizeOf(task.Entries))
	if last == c.last {
		c.unapplied = 0
	}
	for _, m := range task.done {
		c.step(m)
	}
	for _, p := range task.Proposals {
		if p != nil {
			p.Done(nil)
		}
	}
	c.leadership.open = c.leadership.open || last.Term == c.leadership.term && !c.leadership.closed
	c.releaseBarriers()
	c.compaction.unsynced += sizeOf(task.Entries)
	c.considerSync()
}

// step hands raft a message. It refuses only those that are safe to lose.
func (c *Core) step(m *pb.Message) {
	if !c.fromLeaver(m) {
		_ = c.raft.Step(m)
	}
}

// Status describes the node.
func (c *Core) Status() Status {
	status, waiting := c.raft.BasicStatus(), c.waitingFor()
	return Status{
		Group: c.memberships.newest().Group, Term: status.GetTerm(), Leader: model.NodeID(status.Lead), Voters: c.located(c.membership.Voters),
		Waiting: waiting, Stuck: c.stuckAt(waiting), Unbacked: c.unbacked(),
		Seats:      Membership{Group: c.membership.Group, Position: c.membership.Position, Voters: c.membership.Voters},
		Dissenters: c.dissenterAddrs(), SupersededBy: c.supersededBy(), memberships: c.memberships, trusted: c.forks.trusted, self: c.Self.ID, retired: c.Retired,
	}
}

// check stops on an error that only a bug can cause.
func check(err error) {
	if err != nil {
		panic(err)
	}
}
