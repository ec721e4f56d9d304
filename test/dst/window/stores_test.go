package window

import (
	"context"
	"errors"
	"slices"
	"syscall"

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

// flaw is something that stays wrong with a store.
type flaw string

const (
	cannotWrite flaw = "a store cannot write, and nobody notices"
	cutOff      flaw = "a store is demoted, and cannot reach the others"
)

type store struct {
	world *world
	id    model.NodeID
	fs    *vfs.MemFS
	disk  *disk.Disk
	*stores.Store
	usage disk.Usage // as of its last heartbeat
	flaw  flaw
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
		if s.flaw == cannotWrite && op.Kind == errorfs.OpFileWriteAt {
			return syscall.EIO
		}
		return nil
	})), folder, s.world.capacity)
	require.NoError(s.world.t, err)
	s.disk, s.usage = opened, opened.Usage()
	s.Store = stores.New(opened, s, stores.Config{Self: s.id, Net: rpc.NewLone(), Control: s.world.leader.client, Log: quiet})
}

func (s *store) start() {
	if !s.busy {
		s.down = false
		s.beat()
	}
}

// beat tells the leader of the store's room.
func (s *store) beat() {
	require.NoError(s.world.t, s.disk.Measure())
	s.usage = s.Usage()
	node := model.Node{ID: s.id, Addr: s.id.String(), Roles: model.Store, Full: s.usage.Full}
	if s.flaw == cutOff {
		node.Degraded, node.Relieved = "slow links", model.Store
	}
	if known, _ := s.world.leader.Summary().View.Node(s.id); known != node {
		s.world.leader.apply(state.Command{SetNodes: []model.Node{node}})
	}
}

// strike stops the store. A disk is lost only once the last loss has been made good.
func (s *store) strike(step string) {
	w := s.world
	fault := faults[w.random.IntN(len(faults))]
	switch {
	case fault == "lost disk" && s.flaw == "" && len(w.stores) > 1 && w.repaired():
		s.down, s.disk = true, nil
		for e := range w.leader.Catalog().PlacedOn(s.id) {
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
		w.leader.apply(state.Command{SetNodes: []model.Node{{ID: s.id, Addr: s.id.String(), Roles: model.Store, Down: true}}})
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
	if s == nil {
		return errDead
	}
	w := s.world
	for w.chance(0.5) {
		w.step()
	}
	first := !w.met[step] // some steps are rare
	w.met[step] = true
	if !s.down && (w.chance(0.12) || first && w.chance(0.7)) {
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
	r := rewrite.Rewriter{Self: s.id, Control: w.leader.client, Source: assemble.New(w.leader.client, w, w.archive()), Keep: s.keep, Log: quiet}
	request := &control.TaskRequest{Node: s.id, FrameBytes: 4000}
	next := []rpc.Method[control.TaskRequest, control.Task]{control.NextRewrite, control.NextErasure, control.NextArchiving}[w.random.IntN(3)]
	if next != control.NextRewrite && w.bucket != nil {
		r.Archive, request.Archives = w.archiveOf(s), true
		request.Archive, _ = r.Archive.Identify(w.t.Context(), true)
	}
	if _, err := r.Do(w.t.Context(), next, request); !w.faulty && s.flaw == "" && !errors.Is(err, control.ErrTaskOver) && !errors.Is(err, extent.ErrFull) {
		require.NoError(w.t, err)
	}
}

func (s *store) keep(id model.ExtentID, file []byte, urgent bool) error {
	if s.down {
		return errDead
	}
	s.doing = "writing"
	defer func() { s.doing = "" }()
	return s.Keep(id, file, urgent)
}

// followPlan is one exchange with the leader, and the work that follows from it.
func (s *store) followPlan() {
	ctx, process := s.world.t.Context(), s.Store
	s.doing = "copying"
	defer func() { s.doing = "" }()
	_ = process.FollowPlan(ctx, s.world.leader.Applied()%8 == 0) // it fails once the store has been removed
	_ = process.CheckSurplus(ctx)                                // a copy that fails is kept
	for idle := (<-chan struct{})(nil); idle == nil; {
		idle, _ = process.MendNext(ctx, s.world.leader.now()) // the next plan finds it again
	}
}

// Records implements store.Peers.
func (s *store) Records(_ context.Context, from []model.NodeID, id model.ExtentID, offset, limit uint32) ([]byte, error) {
	if s.flaw == cutOff {
		return nil, rpc.ErrUnreachable
	}
	return s.world.records(from, id)(offset, limit)
}

// NextSound implements store.Peers.
func (s *store) NextSound(_ context.Context, peer model.NodeID, id model.ExtentID, offset uint32) (uint32, error) {
	if s.flaw == cutOff || s.world.store(peer) == nil {
		return 0, rpc.ErrUnreachable
	}
	return s.world.store(peer).disk.NextSound(id, offset)
}

// Check implements store.Peers.
func (s *store) Check(_ context.Context, peer model.NodeID, e model.Extent) error {
	for offset := uint32(0); offset < e.Length; {
		records, err := s.world.records([]model.NodeID{peer}, e.ID)(offset, e.Length-offset)
		if err != nil {
			return err
		}
		offset += uint32(len(records))
	}
	return nil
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

// records reads from the stores that the leader has named, and no others.
func (w *world) records(from []model.NodeID, id model.ExtentID) disk.Fetch {
	return func(offset, limit uint32) ([]byte, error) {
		for _, holder := range from {
			if s := w.store(holder); s != nil {
				if records, err := s.disk.Read(id, offset, limit, disk.Cached); err == nil {
					return records, nil
				}
			}
		}
		return nil, extent.ErrNoRecord
	}
}

// ReadShards implements assemble.Stores.
func (w *world) ReadShards(_ context.Context, from []model.NodeID, locations []model.Location, _ model.Selection, _ rpc.Lane) (payloads [][]byte, err error) {
	for _, at := range locations {
		record, err := w.records(from, at.Extent)(at.Offset, at.Length)
		if err != nil {
			return nil, err
		}
		payloads = append(payloads, record[extent.HeaderSize:])
	}
	return payloads, nil
}

// ReadParts implements assemble.Stores.
func (w *world) ReadParts(_ context.Context, from []model.NodeID, parts []model.Part, _ model.Selection, _ rpc.Lane) (payloads [][]byte, err error) {
	for _, p := range parts {
		record, err := w.records(from, p.Location.Extent)(p.Location.Offset, p.Location.Length)
		if err == nil {
			record, err = model.Payload(record[extent.HeaderSize:]).Part(p.Skip, p.Count)
		}
		if err != nil {
			return nil, err
		}
		payloads = append(payloads, record)
	}
	return payloads, nil
}

func (*world) ReadRecent(context.Context, map[model.ExtentID][]model.NodeID, []model.Location, model.Selection) map[model.Location]model.Payload {
	return nil
}

// ReadPaged implements assemble.Stores.
func (w *world) ReadPaged(_ context.Context, from []model.NodeID, id model.ExtentID, offset, length uint32) ([]byte, error) {
	return extent.ReadPages(offset, length, w.records(from, id))
}

// ReadUnchecked implements assemble.Stores.
func (w *world) ReadUnchecked(context.Context, []model.NodeID, model.ExtentID, [][2]uint32) ([]byte, error) {
	return nil, errors.ErrUnsupported
}
