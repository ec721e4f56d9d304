package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

const benchNodes, benchStores, benchHosts = 150, 30, 30_000

// newLargeRig has one event in each extent, and three whole copies of it.
func newLargeRig(b *testing.B, extents int) *rig {
	r := newRig(b)
	var nodes []model.Node
	for id := range model.NodeID(benchNodes) {
		nodes = append(nodes, model.Node{ID: id + 1, Roles: model.AllRoles})
	}
	var names []string
	var assignments []Assignment
	for n := range benchHosts {
		names = append(names, fmt.Sprintf("%d.example.com", n))
		assignments = append(assignments, Assignment{Host: hostB + model.HostID(n+1), Node: nodes[n%benchNodes].ID})
	}
	r.apply(Command{SetNodes: nodes})
	r.apply(Command{Crawl: &control.Crawl{Names: names}})
	r.apply(Command{Assign: assignments})
	whole := map[model.NodeID][]model.ExtentID{}
	for n := range extents {
		stores := []model.NodeID{nodes[n%benchStores].ID, nodes[(n+1)%benchStores].ID, nodes[(n+2)%benchStores].ID}
		r.extent = r.apply(Command{OpenExtent: &OpenExtent{Node: node, Session: r.session, Stores: stores}}).Extent.ID
		r.apply(Command{Batch: r.batch(r.claim(model.ClaimIdentity, alice))})
		for _, id := range stores {
			whole[id] = append(whole[id], r.extent)
		}
	}
	for id, extents := range whole {
		r.apply(Command{Copies: &control.StoreReport{Node: id, Whole: extents}})
	}
	r.labels = map[storage.Spot]string{}
	require.NoError(b, r.flush())
	return r
}

// apply is do, without the encoding.
func (r *rig) apply(c Command) Result {
	require.NoError(r.t, r.Apply([]consensus.Entry{{Index: r.Applied() + 1, Local: &c}}))
	require.NoError(r.t, c.Result.Err)
	return c.Result
}

// longestLock is the usual length of the longest wait for the machine's lock during a task.
func (r *rig) longestLock(task func()) time.Duration {
	waits := make([]time.Duration, 11)
	for i := range waits {
		done := make(chan struct{}, 1)
		go func() { task(); done <- struct{}{} }()
		for free := time.Now(); len(done) == 0; {
			if r.ledger.Mu.TryLock() {
				free = time.Now()
				r.ledger.Mu.Unlock()
			}
			waits[i] = max(waits[i], time.Since(free))
		}
	}
	slices.Sort(waits)
	return waits[len(waits)/2]
}

// BenchmarkLeaderTasks times what a leader does again and again, and for how long that could hold up Apply.
func BenchmarkLeaderTasks(b *testing.B) {
	for _, extents := range []int{64_000, 640_000} {
		b.Run(fmt.Sprint(extents), func(b *testing.B) {
			r := newLargeRig(b, extents)
			for _, task := range r.tasks() {
				b.Run(task.name, func(b *testing.B) {
					for b.Loop() {
						task.do()
					}
					b.ReportMetric(float64(r.longestLock(task.do).Microseconds()), "µs-locked")
				})
			}
		})
	}
}

type task struct {
	name string
	do   func()
}

func (r *rig) tasks() []task {
	identities := &Identities{}
	for n := range 2048 {
		identities.Changes = append(identities.Changes, IdentityChange{DID: fmt.Sprintf("did:plc:%024d", n*7919), Identity: model.Identity{Host: hostNames[hostA]}, Create: true})
	}
	var placements []Placement
	for n := range model.ExtentID(1000) {
		placements = append(placements, Placement{Extent: n*10 + 1, Stores: []model.NodeID{1, 2, 3}})
	}
	return []task{
		{"tick", func() { r.apply(Command{Tick: &Tick{Elapsed: time.Millisecond}}) }},
		{"store-plan", func() { _ = slices.Collect(r.Catalog().PlacedOn(1)) }},
		{"open-extents", func() { _ = slices.Collect(r.Catalog().Open()) }},
		{"all-extents", func() { r.Extents(func(*model.Extent) bool { return true }) }},
		{"changed-extents", func() { c := r.Catalog(); _ = slices.Collect(c.SealedSince(c.Version - 10)) }},
		{"place-1000", func() { r.apply(Command{Place: placements}) }},
		{"load-at-start", func() { _, _ = r.flush(), r.storage.Load() }},
		{"order-to-seal", func() { _, _, _, _ = r.Order(0, 32768) }},
		{"order-page", func() { _, _, _, _ = r.Order(0, 4096) }},
		{"each-host", func() { r.Hosts(0)(func(model.Host) bool { return true }) }},
		{"assignments", func() { _, _ = r.Assignments(&control.AssignmentsRequest{Node: node, Session: r.session}) }},
		{"snapshot", func() {
			snapshot, err := r.Snapshot()
			require.NoError(r.t, err)
			require.NoError(r.t, snapshot.Close())
		}},
		{"apply-and-flush", func() { r.apply(Command{Identities: identities}) }},
	}
}
