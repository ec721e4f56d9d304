package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Retention bounds the log, in bytes.
type Retention struct {
	// SyncEvery is how much is applied between syncs of the state machine.
	SyncEvery int
	// ForAbsent and ForPresent are what a leader keeps on its disk for a follower before it falls back on a snapshot,
	// unless the state is large. The others keep what it keeps, up to ForAbsent.
	ForAbsent, ForPresent int
	// Memory bounds the entries that wait to be applied. Those that have been take far less.
	Memory int
}

// DefaultRetention covers a restart, or the transfer of a snapshot, at full load.
var DefaultRetention = Retention{SyncEvery: 16 << 20, ForAbsent: 128 << 20, ForPresent: 1 << 30, Memory: 1 << 30}

// Within sets the memory.
func (r Retention) Within(bytes int) Retention {
	r.Memory = bytes
	return r
}

// AmpleRoom is assumed of a disk that does not tell its size.
const AmpleRoom = 1 << 50

// Disk has the bytes that are free above its reserve, or lacking, and those of the state.
type Disk struct{ Room, State int }

// SetDisk reports them.
func (c *Core) SetDisk(disk Disk) { c.disk = disk }

// affordable keeps a log for as long as applying it is quicker than a snapshot, and lets it take half of the room that the disk would have without it.
// A follower that is present is left what one sync covers, or it would never be done with snapshots.
func (c *Core) affordable() Retention {
	r, half := c.Retention, max(0, c.disk.Room+c.log.bytes(c.log.baseIndex(), c.log.lastIndex()))/2
	r.ForAbsent = min(max(r.ForAbsent, c.disk.State/4), half)
	r.ForPresent = min(max(r.ForPresent, c.disk.State), max(half, r.SyncEvery))
	return r
}

// syncTicks is the longest that applied entries wait for a sync, which bounds
// the replay after a crash under light load.
const syncTicks = 1500

// The next write waits while files are removed, about 7 ms for 16 MiB. So each sync shortens a long log by only shrinkBytes, unless room is short.
const shrinkBytes, mostDropped = 16 << 20, 256 << 20

type compaction struct {
	unsynced int // bytes applied since the last sync began
	began    int
	syncing  bool
	durable  uint64 // in the state machine
	// followers has the members, and those that lately were. A learner that restarts is out of the group until it is back,
	// and a voter whose zone was away gets its seat again. Each then goes on from the log.
	followers map[model.NodeID]follower
}

type follower struct {
	match uint64
	seen  int
}

// returnTicks outlasts a machine's restart.
const returnTicks = 15 * forgetTicks

func (c *Core) considerSync() {
	k := &c.compaction
	due := k.unsynced >= c.Retention.SyncEvery || k.unsynced > 0 && c.now-k.began >= syncTicks
	if due && !k.syncing {
		k.unsynced, k.began, k.syncing = 0, c.now, true
		c.out.Sync = true
	}
}

// Synced reports that the state machine is durable up to index. After a sync
// that failed, report 0.
func (c *Core) Synced(index uint64) {
	c.compaction.syncing = false
	c.advance()
	if c.installing {
		return
	}
	index, last := min(index, c.applied), c.log.lastIndex()
	before := max(c.compaction.durable, c.log.baseIndex())
	c.compaction.durable = max(c.compaction.durable, index)
	c.log.hollow(min(index, c.log.tail(min(c.Retention.SyncEvery, c.Retention.Memory/8))))
	dropped := min(c.log.bytes(before, max(before, index))+max(shrinkBytes, mostDropped-c.disk.Room), mostDropped)
	part := c.log.tail(max(0, c.log.bytes(c.log.baseIndex(), last)-dropped))
	c.compact(min(index, part, max(c.neededByFollowers(), last-min(last, uint64(c.Retention.Memory/2/markBytes)))))
}

// Unreadable reports that the log cannot fill a message. Unless its entries have been dropped meanwhile, they are now, and whoever needs them gets a snapshot.
func (c *Core) Unreadable(m *pb.Message, cause error) {
	c.advance()
	if index := min(m.GetIndex()+uint64(len(m.GetEntries())), c.compaction.durable); !c.installing && m.GetIndex() >= c.log.baseIndex() {
		c.Log.Warn("dropping applied entries that cannot be read from the log", "through", index, "error", cause)
		c.compact(index)
	}
}

func (c *Core) compact(index uint64) {
	if index <= c.log.baseIndex() {
		return
	}
	base := c.baseAt(index)
	c.memberships = c.memberships.since(index)
	c.log.compact(index)
	c.queue(write{Change: Change{Base: &base, Sync: true}})
}

func (c *Core) neededByFollowers() uint64 {
	keep := c.affordable()
	if c.leadership.term == 0 { // it may be the next to lead them
		return max(c.leadersBase, c.log.tail(keep.ForAbsent))
	}
	needed, progress, followers := c.last.Index, c.progress(), c.compaction.followers
	for id, p := range progress {
		followers[id] = follower{p.Match, c.now}
	}
	for id, f := range followers {
		limit := keep.ForAbsent
		if _, member := progress[id]; member && c.reachable(id) {
			limit = keep.ForPresent
		}
		if c.now-f.seen > returnTicks {
			delete(followers, id)
		} else {
			needed = min(needed, max(f.match, c.log.tail(limit)))
		}
	}
	return needed
}

func (c *Core) baseAt(index uint64) Base {
	return Base{Position: c.log.position(index), Membership: c.memberships.since(index)[0]}
}

func (c *Core) askForSnapshot(to model.NodeID) {
	c.out.Snapshot = append(c.out.Snapshot, c.locate(to))
	c.compaction.followers[to] = follower{seen: c.now}
}

// Locate says where a member is reached.
func (c *Core) Locate(id model.NodeID) Member { return c.located([]Member{c.listed(id)})[0] }

// Installing reports that a snapshot has been taken, and is not yet restored.
func (c *Core) Installing() bool { return c.installing }

// Describe heads a snapshot that the state machine took at index. It fails if
// the snapshot is of no use any more.
func (c *Core) Describe(to Member, index uint64) (Transfer, bool) {
	c.advance()
	if c.leadership.term == 0 || !has(c.membership.all(), to.ID) || index < c.log.baseIndex() || index > c.log.lastIndex() {
		return Transfer{}, false
	}
	transfer := Transfer{From: c.Self, To: to, Term: c.leadership.term, Base: c.baseAt(index)}
	return transfer, has(transfer.Base.Membership.all(), to.ID)
}

// SnapshotSent reports the end of an attempt to send a snapshot.
func (c *Core) SnapshotSent(to model.NodeID, ok bool) {
	status := raft.SnapshotFailure
	if ok {
		status = raft.SnapshotFinish
	}
	c.raft.ReportSnapshot(uint64(to), status)
}

// Wants reports whether a snapshot is worth receiving.
func (c *Core) Wants(t Transfer) bool {
	return t.To.ID == c.Self.ID && !c.foreign(t.Base.Membership.Group) && !c.dissents(t.From.ID) && !c.installing &&
		c.recovery.phase != listening && t.Term >= c.state.Term
}

// Offer reports a snapshot that is whole and durable. If it is taken, keep it,
// and receive no other, until the task that restores it is done.
func (c *Core) Offer(t Transfer) (taken bool) {
	if !c.Wants(t) {
		return false
	}
	c.receiveRaft(&pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(uint64(t.From.ID)), To: new(uint64(t.To.ID)),
		Term: new(t.Term), Snapshot: t.Base.snapshot(),
	})
	c.advance()
	return c.installing
}
