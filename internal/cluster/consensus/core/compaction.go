package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Retention bounds the log, which is held both in memory and on disk, in bytes.
type Retention struct {
	// SyncEvery is how much is applied between syncs of the state machine.
	SyncEvery int
	// ForAbsent and ForPresent are the most that a leader keeps for a follower,
	// before it falls back on a snapshot. The others keep what it keeps, up to ForAbsent.
	ForAbsent, ForPresent int
	// ForOutrun, if it is more, is kept for one that has been sent a snapshot in vain, because the log had moved on meanwhile.
	ForOutrun int
}

// DefaultRetention covers a restart, or the transfer of a snapshot, at full load.
var DefaultRetention = Retention{SyncEvery: 16 << 20, ForAbsent: 128 << 20, ForPresent: 1 << 30, ForOutrun: 1 << 30}

// Within lowers the limits to what so many bytes of memory hold.
// ForOutrun borrows from the heap's room for garbage, since its follower would otherwise never catch up.
func (r Retention) Within(bytes int) Retention {
	r.ForAbsent, r.ForPresent, r.ForOutrun = min(r.ForAbsent, bytes/2), min(r.ForPresent, bytes), min(r.ForOutrun, 4*bytes)
	return r
}

// AmpleRoom is assumed of a disk that does not tell its size.
const AmpleRoom = 1 << 50

// SetRoom reports the bytes that the disk has free above its reserve, or lacks.
func (c *Core) SetRoom(bytes int) { c.room = bytes }

// affordable lets the log take half of the room that the disk would have without it.
// A follower that is present is left what one sync covers, or it would never be done with snapshots.
func (c *Core) affordable() Retention {
	r, half := c.Retention, max(0, c.room+sizeOf(c.log.entries()))/2
	r.ForAbsent, r.ForPresent = min(r.ForAbsent, half), min(r.ForPresent, max(half, r.SyncEvery))
	r.ForOutrun = max(r.ForPresent, min(r.ForOutrun, half))
	return r
}

// syncTicks is the longest that applied entries wait for a sync, which bounds
// the replay after a crash under light load.
const syncTicks = 1500

type compaction struct {
	unsynced int // bytes applied since the last sync began
	began    int
	syncing  bool
}

func (c *Core) considerSync() {
	k := &c.compaction
	due := k.unsynced >= c.Retention.SyncEvery || k.unsynced > 0 && c.now-k.began >= syncTicks
	if due && !k.syncing {
		*k = compaction{began: c.now, syncing: true}
		c.out.Sync = true
	}
}

// Synced reports that the state machine is durable up to index. After a sync
// that failed, report 0.
func (c *Core) Synced(index uint64) {
	c.compaction.syncing = false
	c.advance()
	index = min(index, c.applied, c.neededByFollowers())
	if c.installing || index <= c.log.baseIndex() {
		return
	}
	base := c.baseAt(index)
	c.history = c.history.since(index)
	check(c.log.Compact(index))
	c.queue(write{Change: Change{Base: &base, Sync: true}})
}

func (c *Core) neededByFollowers() uint64 {
	keep := c.affordable()
	if c.leadership.term == 0 { // it may be the next to lead them
		return max(c.leadersBase, c.log.tail(keep.ForAbsent))
	}
	needed := c.last.Index
	for id, p := range c.progress() {
		limit := keep.ForAbsent
		if c.reachable(id) {
			limit = keep.ForPresent
		}
		if sent := c.leadership.snapshots[id]; sent != nil && p.Match >= c.log.tail(keep.ForPresent) {
			delete(c.leadership.snapshots, id)
		} else if sent != nil && sent.inVain && c.reachable(id) {
			limit = keep.ForOutrun
		}
		needed = min(needed, max(p.Match, c.log.tail(limit)))
	}
	return needed
}

func (c *Core) baseAt(index uint64) Base {
	return Base{Position: c.log.position(index), Membership: c.history.since(index)[0]}
}

// delivery is what a leader knows of a follower that has had a snapshot from it, and has not caught up since.
type delivery struct{ justMade, inVain bool }

func (c *Core) askForSnapshot(to model.NodeID) {
	c.out.Snapshot = append(c.out.Snapshot, c.locate(to))
	if sent := c.leadership.snapshots[to]; sent != nil && sent.justMade {
		if sent.inVain {
			c.Log.Warn("the log moves on faster than a snapshot reaches this member: give the voters more --memory or disk, or a faster link", "member", c.locate(to))
		}
		*sent = delivery{inVain: true}
	}
}

// Describe heads a snapshot that the state machine took at index. It fails if
// the snapshot is of no use any more.
func (c *Core) Describe(to Member, index uint64) (Transfer, bool) {
	c.advance()
	if c.leadership.term == 0 || index < c.log.baseIndex() {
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
	if all := c.leadership.snapshots; ok && c.leadership.term != 0 {
		all[to] = &delivery{justMade: true, inVain: all[to] != nil && all[to].inVain}
	}
	c.raft.ReportSnapshot(uint64(to), status)
}

// Wants reports whether a snapshot is worth receiving.
func (c *Core) Wants(t Transfer) bool {
	return t.To.ID == c.Self.ID && !c.foreign(t.Base.Membership.Group) && !c.installing &&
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
