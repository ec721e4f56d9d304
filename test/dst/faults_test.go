package dst

import (
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	faultTime   = 20 * time.Second
	slowApplies = 0.005 // their share, where there are any
)

type spell struct{ start, end time.Duration }

// nemesis draws faults, which overlap freely but for one limit: it takes data
// from only one server at a time, and only while another holds that data too.
type nemesis struct {
	world        *world
	names, addrs int
	plan         *wish
	slowApplies  float64 // their share
	slowSpells   []spell // when they were
	backups      map[model.NodeID]disks
	former       map[model.NodeID]machine
	// amnesiac has an old disk, and has not yet got back entry owed.
	amnesiac *server
	owed     uint64
	// Stores lose data once in a run: an open extent is not repaired until it is sealed.
	storeLost bool
	// sparesInstalls keeps a story of one fault free of others.
	sparesInstalls bool
	destroyed      []model.NodeID
	join           []string // if set, the list that every server starts with
}

// wish is the operator's plan for the group.
type wish struct {
	voters  []model.NodeID
	reached bool
	// fewest is the smallest that the group can be on the way.
	fewest    int
	replacing bool // a destroyed voter
}

func (w *world) members(ids []model.NodeID) (members []consensus.Member) {
	for _, id := range ids {
		members = append(members, w.serverOf(id).Member)
	}
	return members
}

func (n *nemesis) begin(w *world, voters int) {
	n.world, n.backups, n.former = w, map[model.NodeID]disks{}, map[model.NodeID]machine{}
	w.network.cutUntil = map[[2]model.NodeID]time.Duration{}
	n.plan = &wish{fewest: 1}
	for _, s := range w.servers[:voters] {
		n.plan.voters = append(n.plan.voters, s.ID)
	}
}

func (n *nemesis) drawFaults() {
	w := n.world
	n.slowApplies = slowApplies
	// The first backups show a lone node, and empty ones.
	w.after(ms, func() {
		for _, s := range w.servers {
			n.backups[s.ID] = s.image()
		}
	})
	// Each run leaves out some kinds of fault, and so goes deeper into the rest.
	var kinds []fault
	share := pick(w, []float64{0.35, 0.7, 0.7})
	for _, f := range faults {
		if w.chance(share) {
			kinds = append(kinds, f)
		}
	}
	gap := w.between(200*ms, 1500*ms)
	for at := w.between(0, time.Second); at < faultTime && len(kinds) > 0; at += w.between(0, gap) {
		w.after(at, func() { n.strike(pick(w, kinds)) })
	}
}

type fault struct {
	name string
	do   func(*nemesis, *server) (done bool)
}

var faults = []fault{
	{"crash", (*nemesis).crash},
	{"crash of all", (*nemesis).crashAll},
	{"pause", (*nemesis).pause},
	{"partition", (*nemesis).partition},
	{"isolation", (*nemesis).isolate},
	{"rough network", (*nemesis).roughen},
	{"slow disk", (*nemesis).slowDisk},
	{"full disk", (*nemesis).fillDisk},
	{"backup", (*nemesis).backUp},
	{"old disk", (*nemesis).rollBack},
	{"old disk in a partition", (*nemesis).rollBackApart},
	{"empty disk", (*nemesis).destroy},
	{"kill of all", (*nemesis).killAll},
	{"copy on another machine", (*nemesis).moveToCopy},
	{"return to the former machine", (*nemesis).moveBack},
	{"new address", (*nemesis).move},
	{"new voters", (*nemesis).changeVoters},
	{"hand-over", (*nemesis).handOver},
	{"moved copy", func(_ *nemesis, s *server) bool { return s.sequencer.moveCopy() }},
	{"ingest restart", (*nemesis).restartIngest},
}

func (n *nemesis) strike(f fault) {
	w := n.world
	s := pick(w, w.servers)
	if w.chance(0.7) {
		s = w.serverOf(pick(w, n.plan.voters))
	}
	if leader := w.leader(); leader != nil && w.chance(0.3) {
		s = leader
	}
	if s.up() && f.do(n, s) {
		w.tracef("fault: %s, %d", f.name, s.ID)
		w.oracle.tally[f.name]++
	}
}

func (w *world) leader() (leader *server) {
	var term uint64
	for _, s := range w.servers {
		if s.up() && s.sequencer.Core.Leading() > term {
			leader, term = s, s.sequencer.Core.Leading()
		}
	}
	return leader
}

func (n *nemesis) spell() time.Duration {
	return n.world.between(0, pick(n.world, []time.Duration{50 * ms, 500 * ms, 3 * time.Second}))
}

func (n *nemesis) until() time.Duration { return n.world.now + n.spell() }

func (n *nemesis) arm(s *server) { s.restartDelay, s.keepsUnsynced = n.spell(), n.world.chance(0.5) }

// crash comes between two disk operations if it can.
func (n *nemesis) crash(s *server) bool {
	n.arm(s)
	s.fuse = 1 + n.world.rand.IntN(12)
	s.process.after(200*ms, s.crash)
	return true
}

// mayInterrupt crashes some servers while they install a snapshot.
func (n *nemesis) mayInterrupt(s *server) {
	if n.world.now < faultTime && !n.sparesInstalls && n.world.chance(0.3) {
		n.arm(s)
		s.fuse = 1 + n.world.rand.IntN(6)
		n.world.oracle.tally["interrupted install"]++
	}
}

func (n *nemesis) crashAll(*server) bool {
	for _, s := range n.world.servers {
		s.restartDelay, s.keepsUnsynced = n.world.between(0, 300*ms), false
		s.crash()
	}
	return true
}

func (n *nemesis) pause(s *server) bool { s.process.pausedUntil = n.until(); return true }

func (n *nemesis) slowDisk(s *server) bool { s.slowUntil = n.until(); return true }

func (n *nemesis) fillDisk(s *server) bool { s.fullUntil = n.until(); return true }

func (n *nemesis) backUp(s *server) bool { n.backups[s.ID] = s.image(); return true }

func (n *nemesis) roughen(*server) bool {
	n.world.network.roughUntil, n.world.network.roughness = n.until(), n.world.rand.Float64()/3
	return true
}

func (n *nemesis) cut(inside func(model.NodeID) bool, outward, inward bool, until time.Duration) {
	for a := range model.NodeID(n.names + 1) {
		for b := range model.NodeID(n.names + 1) {
			if inside(a) != inside(b) && (inside(a) && outward || inside(b) && inward) {
				n.world.network.cutUntil[[2]model.NodeID{a, b}] = until
			}
		}
	}
}

func (n *nemesis) cutAnyWay(inside func(model.NodeID) bool) bool {
	way := n.world.rand.IntN(4)
	n.cut(inside, way != 0, way != 1, n.until())
	return true
}

func (n *nemesis) partition(*server) bool {
	sides := n.world.rand.Uint64()
	return n.cutAnyWay(func(id model.NodeID) bool { return sides>>id&1 == 1 })
}

func (n *nemesis) isolate(s *server) bool {
	return n.cutAnyWay(func(id model.NodeID) bool { return id == s.ID })
}

// safe reports whether every server has all that it ever confirmed.
func (n *nemesis) safe() bool {
	if s := n.amnesiac; s != nil {
		left := n.plan.reached && !slices.Contains(n.plan.voters, s.ID) // and so never catches up
		if left || s.up() && s.sequencer.Core.Status().Waiting == "" && s.sequencer.machine.Applied() >= n.owed {
			n.amnesiac = nil
		}
	}
	return n.amnesiac == nil && (n.plan.reached || !n.plan.replacing)
}

func (n *nemesis) fewestVoters() int {
	if n.plan.reached {
		return len(n.plan.voters)
	}
	return n.plan.fewest
}

func (n *nemesis) rollBack(s *server) bool {
	backup, ok := n.backups[s.ID]
	if !ok || !n.safe() || n.fewestVoters() < 2 {
		return false
	}
	n.arm(s)
	s.crash()
	old := backup.clone()
	if n.storeLost {
		old.store = s.disks.store
	}
	s.rolledBack = true
	s.disks, n.storeLost, n.amnesiac, n.owed = old, true, s, max(n.world.oracle.committed(), 1)
	return true
}

// rollBackApart lets some voters fall behind, and then shows them a server that
// has forgotten what they missed, while the rest are out of reach.
func (n *nemesis) rollBackApart(s *server) bool {
	w := n.world
	others := slices.DeleteFunc(slices.Clone(n.plan.voters), func(id model.NodeID) bool { return id == s.ID })
	behind := others[:len(others)/2]
	n.backUp(s)
	n.cut(func(id model.NodeID) bool { return slices.Contains(behind, id) }, true, true, w.now+time.Second)
	w.after(time.Second, func() {
		if w.now < faultTime && s.up() && n.rollBack(s) {
			n.cut(func(id model.NodeID) bool { return id == s.ID || slices.Contains(behind, id) }, true, true, w.now+2*time.Second)
		}
	})
	return true
}

// destroy puts a new node at the old one's address.
func (n *nemesis) destroy(s *server) bool {
	w := n.world
	if !n.safe() || n.storeLost || !n.plan.reached || len(n.plan.voters) < 3 {
		return false
	}
	s.halt()
	s.broken, n.storeLost, n.destroyed = true, true, append(n.destroyed, s.ID)
	fresh := w.newServer(s.Addr)
	w.servers[slices.Index(w.servers, s)] = fresh
	if i := slices.Index(n.plan.voters, s.ID); i >= 0 {
		n.plan = &wish{voters: slices.Clone(n.plan.voters), fewest: len(n.plan.voters), replacing: true}
		n.plan.voters[i] = fresh.ID
	}
	w.after(n.spell(), func() { fresh.start(false) })
	return true
}

func (n *nemesis) move(s *server) bool {
	n.arm(s)
	s.crash()
	s.Addr = n.world.newAddr()
	return true
}

func (n *nemesis) changeVoters(*server) bool {
	if n.plan.replacing && !n.plan.reached {
		return false
	}
	size := pick(n.world, []int{1, 2, 3, 3, 3, 4, 5, 5})
	next := &wish{fewest: min(size, n.fewestVoters())}
	for _, i := range n.world.rand.Perm(serverCount)[:size] {
		next.voters = append(next.voters, n.world.servers[i].ID)
	}
	n.plan = next
	n.world.tracef("the voters should be %d", next.voters)
	return true
}

func (n *nemesis) handOver(s *server) bool {
	leads := s.sequencer.Core.Leading() != 0
	if leads {
		s.process.after(0, func() { _, _ = s.sequencer.Core.HandOver("a test") })
	}
	return leads
}

func (n *nemesis) restartIngest(*server) bool { pick(n.world, n.world.readers).restart(); return true }

// joinList is what an operator who keeps it current gives a server: the addresses of the voters, and of some spares.
func (n *nemesis) joinList() (addrs []string) {
	if n.join != nil {
		return n.join
	}
	for _, s := range n.world.servers {
		if n.world.chance(0.3) {
			addrs = append(addrs, s.Addr)
		}
	}
	for _, m := range n.world.oracle.voters {
		if s := n.world.serverOf(m.ID); s != nil {
			addrs = append(addrs, s.Addr)
		}
	}
	return addrs
}

// heal ends every fault.
func (w *world) heal() {
	w.tracef("healing")
	clear(w.network.cutUntil)
	w.network.roughUntil = 0
	for _, s := range w.servers {
		s.fuse, s.fullUntil = 0, 0
		s.start(false)
	}
}

// rejoin restarts, with a current list, a waiting server whose list leads nowhere
// any more, or that waits for an address on it which is no longer in use.
func (n *nemesis) rejoin() {
	leadsOn := func(addr string) bool { return n.world.serverAt(addr) != nil }
	for _, s := range n.world.servers {
		q := s.sequencer
		if q == nil || q.Core.Status().Waiting == "" || len(q.seeds) == 0 {
			continue
		}
		awaited := strings.Fields(strings.ReplaceAll(q.Core.Status().Waiting, ",", ""))
		inVain := func(addr string) bool { return !leadsOn(addr) && slices.Contains(awaited, addr) }
		if !slices.ContainsFunc(q.seeds, leadsOn) || slices.ContainsFunc(q.seeds, inVain) {
			s.crash()
		}
	}
}

// unblock is the operator's command for a server that waits for a destroyed one.
func (n *nemesis) unblock() {
	for _, s := range n.world.servers {
		if !s.up() || s == n.amnesiac || !n.plan.replacing || n.plan.reached {
			continue
		}
		if waiting := s.sequencer.Core.Status().Waiting; slices.ContainsFunc(n.destroyed, func(id model.NodeID) bool {
			return strings.Contains(waiting, id.String())
		}) {
			n.world.tracef("%d skips recovery: it waits for %s", s.ID, waiting)
			s.process.after(0, s.sequencer.Core.SkipRecovery)
		}
	}
}
