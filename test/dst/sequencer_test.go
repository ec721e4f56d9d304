package dst

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/consensus/parcel"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/fence"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
	"driftwood.example/driftwood/internal/system/volume"
)

// Small sizes, so that a short run compacts often and needs snapshots.
const segmentBytes = 16 << 10

var retention = core.Retention{SyncEvery: 64 << 10, ForAbsent: 32 << 10, ForPresent: 256 << 10, Memory: 256 << 10}

// sequencer drives a replica as consensus.Node does, with events for goroutines.
type sequencer struct {
	*process
	*consensus.Replica
	server  *server
	machine *state.Machine
	seeds   []string

	// resuming is the last term that it led, and resumed the last in which it served.
	resuming, resumed uint64
	// calling is the last term in which it called the roll, until callEnds.
	calling    uint64
	callEnds   time.Duration
	storePlans *upkeep.StorePlans
	gate       *gate
	planner    *planner // nil unless the run is planned

	writes   []core.Change
	tasks    []core.Task
	writing  bool
	applying bool
	seen     model.Seq // the oracle has checked the order log up to here
}

func startSequencer(s *server, bootstrap bool) *sequencer {
	w := s.world
	machine, err := state.Open(s.disks.state, "/", w.log)
	must(err)
	q := &sequencer{process: s.process, server: s, machine: machine, seeds: w.nemesis.joinList()}
	s.sequencer = q
	q.Replica, err = consensus.OpenReplica(consensus.Config{
		Config: core.Config{
			Self: s.Member, Seeds: q.seeds, LastVoters: s.lastVoters, LastMemo: s.lastMemo(), MemoLasts: func() bool { return s.memoLasts },
			Seed: w.rand.Uint64(), Retention: retention, Log: w.log,
		},
		FS: s.faulty(w.sabotage.logDisk(s.disks.log)), Dir: logDir, SegmentBytes: segmentBytes,
		Machine: w.sabotage.machine(machine), Bootstrap: bootstrap, ForceAlone: s.forceAlone,
	})
	must(err)
	s.forceAlone = false
	if w.sabotage.skipRecovery {
		q.Core.SkipRecovery()
	}
	w.oracle.checkOrder(q)
	q.every(core.TickInterval, q.Core.Tick)
	q.every(taskInterval, q.doTasks)
	q.every(beatInterval, q.beat)
	q.every(fence.TickInterval, q.tickFence)
	if w.planned {
		q.planner = startPlanner(q)
	}
	q.after(0, func() {})
	return q
}

func (q *sequencer) settle() {
	q.resume()
	out := q.Core.Output()
	if out.Memo != nil {
		q.server.keepMemo(*out.Memo)
	}
	number, numbers := q.server.memory.number, q.server.memory.numbers
	q.world.oracle.checkLeader(q)
	for _, e := range out.Send {
		if e.Lost != 0 && !q.server.rolledBack && !q.world.sabotage.logSkipsSync {
			failf("needless election: %d says that it lost entries", q.node)
		}
		filled, err := q.Fill(e.Raft)
		if err != nil {
			q.world.oracle.tally["entries dropped before they were read"]++
			q.after(0, func() { q.Core.Unreadable(e.Raft, err); q.Core.Unreachable(e.To.ID) })
		} else if to := q.world.serverAt(e.To.Addr); to != nil {
			if filled != e.Raft {
				q.world.oracle.tally["entries from the disk"]++
			}
			e.Raft = filled
			q.sendTo(to, func() { to.receive(e, number, numbers) })
		}
	}
	q.writes = append(q.writes, out.Write...)
	if len(q.writes) > 0 && !q.writing {
		q.write(len(q.writes))
	}
	q.tasks = append(q.tasks, out.Apply...)
	if len(q.tasks) > 0 && !q.applying {
		q.applying = true
		q.after(q.applyLatency(), q.apply)
	}
	if out.Sync {
		q.after(q.world.between(ms, 100*ms), q.sync)
	}
	for _, to := range out.Snapshot {
		q.after(q.world.between(0, 5*ms), func() { q.sendSnapshot(to) })
	}
}

func (q *sequencer) write(n int) {
	q.writing = true
	latency := q.server.diskLatency()
	if !slices.ContainsFunc(q.writes[:n], func(c core.Change) bool { return c.Sync }) {
		latency -= q.server.syncTime
	}
	q.after(latency, func() {
		q.server.largestWrite = max(q.server.largestWrite, entryBytes(q.writes[:n]))
		err := q.Log.Write(q.writes[:n])
		if volume.IsFull(err) {
			q.after(100*ms, func() { q.write(n) })
			return
		}
		must(err)
		q.writes, q.writing = q.writes[n:], false
		q.Core.Written(n)
	})
}

func entryBytes(changes []core.Change) (total int) {
	for _, change := range changes {
		for _, e := range change.Entries {
			total += proto.Size(e)
		}
	}
	return total
}

func (q *sequencer) apply() {
	tasks := core.Merge(q.tasks)
	task := tasks[0]
	q.tasks, q.applying = tasks[1:], false
	q.world.oracle.checkEntries(q, task.Entries)
	must(q.Perform(task))
	if task.Restore != 0 {
		q.world.tracef("%d restores entry %d", q.node, task.Restore)
		q.world.oracle.tally["restore"]++
		q.seen = 0
	}
	q.world.oracle.checkOrder(q)
	// The loop hears of it a little later, and may have moved on.
	q.applying = true
	q.after(q.world.between(0, ms), func() { q.applying = false; q.Core.Applied(task) })
}

func (q *sequencer) applyLatency() time.Duration {
	if q.world.chance(q.world.nemesis.slowApplies) {
		n, latency := &q.world.nemesis, q.world.between(0, 500*ms)
		n.slowSpells = append(n.slowSpells, spell{q.world.now, q.world.now + latency})
		return latency
	}
	return q.world.between(0, 2*ms)
}

func (q *sequencer) sync() {
	if q.machine.Applied()%3 == 0 {
		must(q.machine.WriteBack())
	}
	index, err := q.machine.Sync()
	must(err)
	q.after(q.world.between(0, 5*ms), func() { q.Core.Synced(index) })
}

func (q *sequencer) export() (uint64, []byte) {
	snapshot, err := q.machine.Snapshot()
	must(err)
	defer snapshot.Close()
	var data bytes.Buffer
	_, err = snapshot.WriteTo(&data)
	must(err)
	return snapshot.Index(), data.Bytes()
}

// sendSnapshot takes two attempts to send the files, so that either end may restart, or lose the lead, in between.
func (q *sequencer) sendSnapshot(to core.Member) {
	if q.machine.Applied()%4 == 0 {
		q.streamSnapshot(to)
		return
	}
	delivered := false
	q.after(150*ms, func() { q.Core.SnapshotSent(to.ID, delivered) })
	describe := func(index uint64) (core.Transfer, error) {
		head, ok := q.Core.Describe(to, index)
		if !ok {
			return head, errOfNoUse
		}
		return head, nil
	}
	manifest, err := q.Outgoing(to.ID).Manifest()
	must(err)
	head, err := describe(cmp.Or(manifest, new(parcel.Manifest)).Base.Index)
	if err != nil || manifest == nil || !head.Base.Same(manifest.Base) {
		if manifest, err = q.Pack(to.ID, describe); errors.Is(err, errOfNoUse) {
			return
		}
		must(err)
		head, err = describe(manifest.Base.Index)
		must(err)
	}
	if s := q.world.serverAt(to.Addr); s != nil {
		files := q.Outgoing(to.ID).Files()
		files.FS = q.server.image().state
		q.sendTo(s, func() { delivered = s.sequencer.fetchSnapshot(head, manifest, files) })
	}
}

var errOfNoUse = errors.New("the snapshot is of no use")

func (q *sequencer) fetchSnapshot(head core.Transfer, manifest *parcel.Manifest, from volume.Folder) (whole bool) {
	if !q.Core.Wants(head) {
		return false
	}
	begun, err := q.Incoming().Manifest()
	must(err)
	missing := q.Incoming().Missing(manifest)
	if whole = begun != nil && begun.ID == manifest.ID; !whole {
		must(errors.Join(q.ClearReceived(), q.Incoming().Expect(manifest)))
		missing = manifest.Files[:len(manifest.Files)/2]
	}
	for _, f := range missing {
		file, err := from.FS.Open(from.Path(f.Name))
		must(err)
		must(errors.Join(q.Incoming().Save(f, func(w io.Writer) error { _, err := io.Copy(w, file); return err }), file.Close()))
	}
	q.world.nemesis.mayInterrupt(q.server)
	if whole {
		q.world.oracle.tally["snapshot of files"]++
		if !q.Core.Offer(head) {
			must(q.ClearReceived())
		}
	}
	return whole
}

func (q *sequencer) streamSnapshot(to core.Member) {
	index, data := q.export()
	delivered := false
	head, ok := q.Core.Describe(to, index)
	if s := q.world.serverAt(to.Addr); ok && s != nil {
		q.after(q.world.between(0, 100*ms), func() {
			q.sendTo(s, func() { delivered = s.sequencer.receiveSnapshot(head, data) })
		})
	}
	q.after(150*ms, func() { q.Core.SnapshotSent(to.ID, delivered) })
}

func (q *sequencer) receiveSnapshot(head core.Transfer, data []byte) bool {
	if !q.Core.Wants(head) {
		return false
	}
	if err := q.Inbox.Save(bytes.NewReader(data)); err != nil {
		must(q.Inbox.Clear())
		return false
	}
	q.world.nemesis.mayInterrupt(q.server)
	if !q.Core.Offer(head) {
		must(q.Inbox.Clear())
	}
	return true
}
