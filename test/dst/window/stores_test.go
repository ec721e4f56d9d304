package window

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	stores "driftwood.example/driftwood/internal/role/store"
	"driftwood.example/driftwood/internal/role/store/disk"
	"driftwood.example/driftwood/internal/role/store/rewrite"
	"driftwood.example/driftwood/test/testkit"
)

const folder = "extents"

var (
	faults  = []string{"crash", "power cut", "lost disk"}
	errDead = errors.New("the store has stopped")
)

type store struct {
	world *world
	id    model.NodeID
	fs    *vfs.MemFS
	disk  *disk.Disk
	down  bool   // its disk can still be read, as that of a store that will return
	busy  bool   // within a task, or a plan
	doing string // the step in which its writes may be struck, or ""
}

func (w *world) newStore() *store {
	w.lastNode++
	s := &store{world: w, id: w.lastNode, fs: vfs.NewCrashableMem()}
	s.open()
	s.start()
	return s
}

func (w *world) store(id model.NodeID) *store {
	if i := slices.IndexFunc(w.stores, func(s *store) bool { return s.id == id }); i >= 0 {
		return w.stores[i]
	}
	return nil
}

// open counts the files anew. The process that had them open can use them no more.
func (s *store) open() {
	var opened *disk.Disk
	opened, err := disk.Open(errorfs.Wrap(s.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if opened == nil {
			return nil
		}
		if s.disk == opened && s.doing != "" && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && s.world.chance(0.015) {
			s.strike(s.doing)
		}
		if s.disk != opened {
			return errDead
		}
		return nil
	})), folder, 0)
	require.NoError(s.world.t, err)
	s.disk = opened
}

func (s *store) start() {
	if !s.busy {
		s.down = false
		s.world.leader.apply(state.Command{SetNodes: []model.Node{{ID: s.id, Roles: model.Store}}})
	}
}

// strike stops the store. A disk is lost only once the last loss has been made good.
func (s *store) strike(step string) {
	w := s.world
	fault := faults[w.random.IntN(len(faults))]
	switch {
	case fault == "lost disk" && w.repaired():
		s.down, s.disk = true, nil
		for e := range w.leader.Catalog().HeldBy(s.id) {
			w.exposed = append(w.exposed, e.ID)
		}
		w.leader.apply(state.Command{RemoveNode: &state.RemoveNode{ID: s.id}})
		w.stores[slices.Index(w.stores, s)] = w.newStore()
		w.struck[fault+" while "+step] = true
		return
	case fault != "crash":
		fault = "power cut"
		synced := s.fs.CrashClone(vfs.CrashCloneCfg{})
		testkit.Tear(synced, s.fs, folder, w.random)
		s.fs = synced
	}
	w.struck[fault+" while "+step] = true
	s.down = true
	s.open()
	if w.chance(0.5) { // or else it is back before the leader notices
		w.leader.apply(state.Command{SetNodes: []model.Node{{ID: s.id, Roles: model.Store, Down: true}}})
	}
}

// repaired reports that no extent is still short of a copy since the last disk was lost.
func (w *world) repaired() bool {
	return !slices.ContainsFunc(w.exposed, func(id model.ExtentID) bool {
		e, live := w.leader.Extent(id)
		return live && len(e.Whole) < 2
	})
}

// interrupt lets the world go on in the middle of a task, and may end it.
func (s *store) interrupt(step string) error {
	w := s.world
	if s == nil {
		return errDead
	}
	for w.chance(0.5) {
		w.step()
	}
	if !s.down && w.chance(0.12) {
		s.strike(step)
	}
	if s.down {
		return errDead
	}
	return nil
}

func (s *store) work() {
	if s.busy {
		return
	}
	w := s.world
	s.busy = true
	defer func() { s.busy = false }()
	r := rewrite.Rewriter{Self: s.id, Control: w.leader.client, Source: assemble.New(w.leader.client, w, w.archive()), Keep: s.keep, Log: slog.Default()}
	request := &control.TaskRequest{Node: s.id, FrameBytes: 1000}
	next := []rpc.Method[control.TaskRequest, control.Task]{control.NextRewrite, control.NextErasure, control.NextArchiving}[w.random.IntN(3)]
	if next == control.NextArchiving && w.bucket != nil {
		r.Archive, request.Archives = w.archiveOf(s), true
		request.Archive, _ = r.Archive.Identify(w.t.Context(), true)
	}
	if _, err := r.Do(w.t.Context(), next, request); !w.faulty && !errors.Is(err, control.ErrTaskOver) {
		require.NoError(w.t, err)
	}
}

func (s *store) keep(_ context.Context, id model.ExtentID, file []byte) error {
	s.doing = "writing"
	defer func() { s.doing = "" }()
	out, err := s.disk.Create(id)
	if err != nil {
		return err
	}
	return errors.Join(out.AppendPages(0, file), out.Close())
}

// followPlan is one exchange with the leader, and the work that follows from it.
func (s *store) followPlan() {
	l, d := s.world.leader, s.disk
	var plan control.StorePlan
	plan.Extents, plan.Issued = l.Extents(func(e *model.Extent) bool { return e.HeldBy(s.id) })
	l.plans++
	findings := stores.Review(s.id, &plan, d.Copies())
	l.erasure.Reported(s.id, l.plans, findings.Report.Unplaced)
	l.apply(state.Command{Copies: &findings.Report})
	s.doing = "copying"
	defer func() { s.doing = "" }()
	for _, id := range findings.Report.Unplaced {
		if s.world.random.IntN(2) == 0 {
			_ = d.Remove(id) // the next plan finds it again
		}
	}
	for _, e := range findings.Mend {
		_, _, _ = d.Mend(e, s.world.records(e.ID)) // as it does this
	}
}

func (s *store) files() (files [][]byte) {
	names, err := s.fs.List(folder)
	require.NoError(s.world.t, err)
	for _, name := range names {
		data, err := s.fs.UnsafeGetFileDataBuffer(s.fs.PathJoin(folder, name))
		require.NoError(s.world.t, err)
		files = append(files, data)
	}
	return files
}

// records reads from the stores that the state names, and no others.
func (w *world) records(id model.ExtentID) disk.Fetch {
	return func(offset, limit uint32) ([]byte, error) {
		for _, holder := range w.leader.StoresOf(id) {
			if s := w.store(holder); s != nil {
				if records, err := s.disk.Read(id, offset, limit, disk.Cached); err == nil {
					return records, nil
				}
			}
		}
		return nil, extent.ErrNotHeld
	}
}

// ReadShards implements assemble.Stores.
func (w *world) ReadShards(_ context.Context, _ []model.NodeID, locations []model.Location, _ model.Cover, _ rpc.Lane) (payloads [][]byte, err error) {
	for _, at := range locations {
		record, err := w.records(at.Extent)(at.Offset, at.Length)
		if err != nil {
			return nil, err
		}
		payloads = append(payloads, record[extent.HeaderSize:])
	}
	return payloads, nil
}

// ReadPaged implements assemble.Stores.
func (w *world) ReadPaged(_ context.Context, _ []model.NodeID, id model.ExtentID, offset, length uint32) ([]byte, error) {
	return extent.ReadPages(offset, length, w.records(id))
}

// writing stands in for ingest.
type writing struct {
	session model.Session
	hostSeq int64
}

// submit writes a payload to an extent of its own on three stores, and claims it.
func (w *world) submit(payload model.Payload, claims []model.Claim) (receipt model.Receipt, stored bool) {
	var ids []model.NodeID
	for _, i := range w.random.Perm(len(w.stores)) {
		if s := w.stores[i]; !s.down && s.doing == "" && len(ids) < model.Copies {
			ids = append(ids, s.id)
		}
	}
	if len(ids) < 2 {
		return receipt, false
	}
	w.writing.session = w.leader.apply(state.Command{BeginSession: new(ingestNode)}).Session
	id := w.leader.apply(state.Command{OpenExtent: &state.OpenExtent{Node: ingestNode, Session: w.writing.session, Stores: ids}}).Extent.ID
	at := model.Location{Extent: id, Length: extent.HeaderSize + uint32(len(payload)), Checksum: extent.Checksum(payload)}
	for _, holder := range ids {
		out, err := w.store(holder).disk.Create(id)
		require.NoError(w.t, err)
		require.NoError(w.t, out.Append(at, payload))
		_, err = out.Sync()
		require.NoError(w.t, errors.Join(err, out.Close()))
	}
	result := w.leader.apply(state.Command{Batch: &model.Batch{Node: ingestNode, Session: w.writing.session, Number: 1, Location: at, Claims: claims}})
	require.NoError(w.t, result.Err)
	return result.Receipt, true
}

func (w *world) sealExtent() { w.leader.apply(state.Command{BeginSession: new(ingestNode)}) }
