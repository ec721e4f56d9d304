package placement_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/extent/placement"
	"driftwood.example/driftwood/internal/cluster/model"
)

const step = 5 * time.Millisecond

// world plays the stores and the sequencer around a machine, on a clock of its
// own, and checks the machine's invariants at every step.
type world struct {
	t       require.TestingT
	rng     *rand.Rand
	now     time.Time
	machine *placement.Machine[int]
	view    model.View
	stores  []*store // store i has id i+1

	ignoreAvoid bool
	ignoreZones bool
	asked       *[]model.NodeID
	issued      []model.Extent
	cuts        int
	sent        map[place]int // to the tag

	appended  []appended
	confirmed int
	last      place // the end of the last confirmation
	worst     time.Duration
}

type place struct {
	extent model.ExtentID
	offset uint32
}

type appended struct {
	length uint32
	at     time.Time
}

type store struct {
	dead, hung, failing bool
	latency             time.Duration

	linked, greeted bool
	inbox           []delivery
	received        map[model.ExtentID]uint32 // on this link
	synced          map[place]bool
}

type delivery struct {
	placement.Placed[int]
	at time.Time
}

func newWorld(t require.TestingT, seed uint64, stores int) *world {
	w := &world{
		t: t, rng: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0),
		machine: placement.New[int](time.Minute), sent: map[place]int{},
		view: model.View{ClusterVersion: model.NewestVersion, SyncCopies: min(stores, 2)},
	}
	for range stores {
		w.addStore()
	}
	return w
}

func (w *world) addStore() {
	w.stores = append(w.stores, &store{synced: map[place]bool{}})
	w.view.Nodes = append(slices.Clone(w.view.Nodes), model.Node{ID: model.NodeID(len(w.stores)), Roles: model.Store})
}

func (w *world) node(i int) *model.Node {
	w.view.Nodes = slices.Clone(w.view.Nodes)
	return &w.view.Nodes[i]
}

func (w *world) append(length uint32) {
	w.machine.Append(len(w.appended), length)
	w.appended = append(w.appended, appended{length, w.now})
}

// run appends a record of the given length at every step.
func (w *world) run(d time.Duration, length uint32) {
	for range d / step {
		w.append(length)
		w.step()
	}
}

func (w *world) drain() {
	for range time.Minute / step {
		if w.confirmed == len(w.appended) {
			return
		}
		w.step()
	}
	require.Equal(w.t, len(w.appended), w.confirmed, "records are stuck")
}

func (w *world) step() {
	w.now = w.now.Add(step)
	w.answerIssue()
	for i, s := range w.stores {
		w.serve(model.NodeID(i+1), s)
	}
	view := w.view
	w.machine.SetView(&view)
	out := w.machine.Step(w.now)
	w.cuts += len(out.Cuts)
	for _, cut := range out.Cuts {
		require.True(w.t, w.stores[cut.Store-1].linked)
		w.stores[cut.Store-1].linked = false
	}
	for _, node := range out.Dials {
		s := w.stores[node.ID-1]
		require.False(w.t, s.linked)
		s.linked, s.greeted, s.inbox, s.received = true, false, nil, map[model.ExtentID]uint32{}
	}
	for _, send := range out.Sends {
		w.checkSend(send)
	}
	for _, confirmed := range out.Confirmed {
		w.checkConfirmed(confirmed)
	}
	if out.Issue {
		require.Nil(w.t, w.asked)
		w.asked = &out.Avoid
	}
}

func (w *world) answerIssue() {
	if w.asked == nil {
		return
	}
	var stores []model.NodeID
	order := w.rng.Perm(len(w.stores))
	for _, newZone := range []bool{!w.ignoreZones, false} {
		for _, i := range order {
			n := &w.view.Nodes[i]
			taken := slices.ContainsFunc(stores, func(id model.NodeID) bool { return id == n.ID || newZone && n.SharesZone(&w.view.Nodes[id-1]) })
			if n.Takes(model.Store) && !n.Full && !taken && len(stores) < model.Copies && (w.ignoreAvoid || !slices.Contains(*w.asked, n.ID)) {
				stores = append(stores, n.ID)
			}
		}
	}
	w.asked = nil
	if len(stores) < w.view.SyncCopies {
		w.machine.IssueFailed(w.now)
		return
	}
	w.issued = append(w.issued, model.Extent{ID: model.ExtentID(len(w.issued) + 1), Stores: stores})
	w.machine.Issued(w.issued[len(w.issued)-1], w.now)
}

func (w *world) serve(id model.NodeID, s *store) {
	switch {
	case !s.linked || s.hung:
		return
	case s.dead || s.failing && len(s.inbox) > 0:
		s.linked = false
		w.machine.Failed(id, w.now)
		return
	case !s.greeted:
		s.greeted = true
		w.machine.Greeted(id)
	}
	for len(s.inbox) > 0 && w.now.Sub(s.inbox[0].at) >= s.latency {
		d := s.inbox[0]
		s.inbox, s.synced[place{d.Extent, d.Offset}] = s.inbox[1:], true
		w.machine.Synced(id, d.Extent, d.Offset+w.appended[d.Tag].length, w.now)
	}
}

func (w *world) checkSend(send placement.Send[int]) {
	s, at := w.stores[send.Store-1], place{send.Extent, send.Offset}
	tag, used := w.sent[at]
	w.check(s.linked, "sent on no link")
	w.check(!used || tag == send.Tag, "two records at one offset")
	w.check(s.received[send.Extent] == send.Offset, "a gap in a copy")
	w.check(send.Extent >= w.last.extent, "wrote to an extent that may be sealed")
	w.check(slices.Contains(w.issued[send.Extent-1].Stores, send.Store), "sent to another extent's store")
	w.sent[at] = send.Tag
	s.received[send.Extent] += w.appended[send.Tag].length
	s.inbox = append(s.inbox, delivery{send.Placed, w.now})
}

func (w *world) checkConfirmed(c placement.Placed[int]) {
	w.check(c.Tag == w.confirmed, "out of order")
	w.check(c.Extent >= w.last.extent, "went back to an older extent")
	w.confirmed++
	w.worst = max(w.worst, w.now.Sub(w.appended[c.Tag].at))
	if c.Extent > w.last.extent {
		w.last = place{c.Extent, 0}
	}
	length := w.appended[c.Tag].length
	if length == 0 {
		return
	}
	w.check(c.Offset == w.last.offset, "not contiguous")
	w.check(w.sent[w.last] == c.Tag, "another record's place")
	w.check(w.copies(w.last) >= w.view.SyncCopies, "too few synced copies")
	zones := map[model.Zone]bool{}
	for i, s := range w.stores {
		if s.synced[w.last] {
			zones[cmp.Or(w.view.Nodes[i].Zone, model.Zone(fmt.Sprint(i)))] = true
		}
	}
	w.check(len(zones) >= w.view.Need().Zones, "synced in one zone")
	w.last.offset += length
}

func (w *world) copies(at place) (n int) {
	for _, s := range w.stores {
		if s.synced[at] {
			n++
		}
	}
	return n
}

func (w *world) check(holds bool, broken string) {
	if !holds {
		require.Fail(w.t, broken, "at record %d, after %+v", w.confirmed, w.last)
	}
}

// storesInUse returns the stores of the last confirmation's extent, sorted.
func (w *world) storesInUse() []model.NodeID {
	return slices.Sorted(slices.Values(w.issued[w.last.extent-1].Stores))
}
