//go:build regress

package leader

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/test/harness"
)

const forked = "this node's log contradicts that of the voters"

// grown is a cluster that began with its first node. That is down, and has a disk from before the others came.
type grown struct {
	*world
	first     *node
	others    []*node
	delivered harness.History
}

func (w *world) addNode(roles string) *node {
	n := &node{Node: harness.NewNode(w.t, w.directory.URL), flags: []string{"--roles", roles}}
	n.addr, w.nodes = n.ClusterAddr, append(w.nodes, n)
	return n
}

func (w *world) awaitVoters(count int) {
	harness.Await(w.t, func() error {
		if got := model.Count(w.status(w.nodes[0]).Nodes, func(m admin.Member) bool { return m.Voter && len(m.Conditions) == 0 }); got != count {
			return fmt.Errorf("%d sound voters", got)
		}
		return nil
	})
}

// grow gives every node only the first in --join, unless that began as a lone node.
func grow(t *testing.T, lone bool, runFor time.Duration, roles ...string) *grown {
	harness.NeedsSimulation(t)
	t.Parallel()
	g := &grown{world: &world{t: t, directory: harness.NewDirectory(t)}}
	g.first = g.addNode(allRoles)
	join := []string{g.first.addr}
	if !lone {
		g.first.Join = join
	}
	g.start(g.first)
	if !lone {
		g.first.Do(t, "cluster", "init")
	}
	g.addAuthors(2)
	g.requireFlow(g.first)
	g.first.Stop(t)
	putBack := g.snapshot(g.first)
	for _, role := range roles {
		if g.others = append(g.others, g.addNode(role)); lone {
			join = append(join, g.nodes[len(g.nodes)-1].addr)
		}
	}
	for _, n := range g.nodes {
		n.Join = join
	}
	g.start(g.nodes...)
	g.awaitVoters(3)
	time.Sleep(runFor)
	g.requireFlow(g.first)
	g.first.Kill()
	putBack()
	g.delivered = g.requireFlow(g.others[0])
	return g
}

func (g *grown) cutFirstFrom(nodes ...*node) {
	for _, n := range nodes {
		g.cut(g.first.addr, n.addr)
	}
}

// requireRejoin has the first node give its fork up.
func (g *grown) requireRejoin() {
	g.first.AwaitEnd(g.t)
	require.Contains(g.t, g.first.Output(), forked)
	aside, _ := filepath.Glob(filepath.Join(g.first.Data, "sequencer", "set-aside-*", "log"))
	require.Len(g.t, aside, 1)
	g.start(g.first)
}

// requireOneFeed has each voter lead in turn.
func (g *grown) requireOneFeed() {
	g.awaitHealth(g.nodes...)
	for _, n := range g.nodes[:3] {
		n.Stop(g.t)
		g.start(n)
		g.awaitHealth(g.nodes...)
		for _, edge := range g.nodes {
			require.Equal(g.t, g.delivered.Contents(), g.requireFlow(edge)[:len(g.delivered)].Contents())
			harness.RequireReplay(g.t, g.delivered, edge.Node)
		}
	}
}

// raft/03.
func TestTheFirstNodesOldDiskCatchesUp(t *testing.T) {
	g := grow(t, false, time.Minute, allRoles, allRoles)
	g.start(g.first)
	g.awaitHealth(g.first)
	require.NotContains(t, g.first.Output(), "the seq jumps")
	g.requireOneFeed()
}

func TestAnOldDiskThatHasLedBehindAPartitionIsSetAside(t *testing.T) {
	for _, apart := range []time.Duration{0, 3 * time.Minute} { // its log is shorter than the others', or longer
		t.Run(apart.String(), func(t *testing.T) {
			g := grow(t, false, 30*time.Second, allRoles, allRoles, "edge")
			g.cutFirstFrom(g.others...)
			g.start(g.first)
			for end := time.Now().Add(apart); !time.Now().After(end); time.Sleep(time.Second) {
				g.awaitHealth(g.first)
				g.first.Do(t, "consumers", "ban", "192.0.2.1")
			}
			g.requireFlow(g.first)
			g.mend()
			g.requireRejoin()
			g.requireOneFeed()
		})
	}
}

func TestAnOldDiskThatIsFirstUpAfterAPowerCutIsSetAside(t *testing.T) {
	g := grow(t, false, time.Minute, allRoles, allRoles)
	for _, n := range g.others {
		n.CutPower(t)
	}
	g.start(g.first)
	g.requireFlow(g.first)
	g.start(g.others[0])
	harness.Await(t, func() error { return g.first.HealthIs(t.Context(), 503, "waits for an answer from") })
	time.Sleep(time.Minute)
	require.NotContains(t, g.first.Output(), forked, "one voter of three may be all that is left of them")
	g.start(g.others[1])
	g.requireRejoin()
	g.requireOneFeed()
}

func TestAnEdgeThatReachesOnlyAnOldDiskStopsIt(t *testing.T) {
	g := grow(t, false, time.Minute, allRoles, allRoles, "edge")
	edge := g.others[2]
	edge.Kill()
	g.cutFirstFrom(g.others[:2]...)
	g.start(g.first)
	g.requireFlow(g.first)
	g.start(edge)
	harness.Await(t, func() error { return g.first.HealthIs(t.Context(), 503, "waits for an answer from") })
	require.Error(t, edge.Health(t.Context()))
	g.mend()
	g.requireRejoin()
	g.requireOneFeed()
}

// raft/04.
func TestAnOldDiskThatHasRunAloneIsSetAside(t *testing.T) {
	for _, c := range []struct {
		runFor time.Duration // which decides whether the others' logs reach back to the fork
		starts int
	}{{15 * time.Second, 1}, {2 * time.Minute, 1}, {2 * time.Minute, 3}} {
		t.Run(fmt.Sprint(c.runFor, c.starts), func(t *testing.T) {
			g := grow(t, true, c.runFor, allRoles, allRoles)
			g.first.Join = nil
			for range c.starts {
				g.start(g.first)
				g.requireFlow(g.first)
				g.first.Stop(t)
			}
			g.first.Join = g.others[0].Join
			g.start(g.first)
			g.requireRejoin()
			g.requireOneFeed()
		})
	}
}

func TestARemovedNodesOldDiskDoesNotStopAnOnlyVoter(t *testing.T) { returnAfter(t, "remove") }

func TestADrainedNodesOldDiskDoesNotStopAnOnlyVoter(t *testing.T) { returnAfter(t, "drain") }

func returnAfter(t *testing.T, command string) {
	t.Parallel()
	w := &world{t: t, directory: harness.NewDirectory(t)}
	heir, first, store := w.addNode(allRoles), w.addNode(allRoles), w.addNode("store")
	w.start(first)
	w.awaitHealth(first)
	first.Stop(t)
	putBack := w.snapshot(first)
	for _, n := range w.nodes {
		n.Join = []string{first.addr}
	}
	w.start(w.nodes...)
	w.awaitVoters(2)
	w.addAuthors(1)
	heir.Do(t, "cluster", "drain", first.addr)
	first.Stop(t)
	heir.Do(t, "cluster", command, first.addr)
	saved := w.requireFlow(heir)

	putBack()
	w.start(first)
	w.awaitHealth(first)
	time.Sleep(3 * time.Second)
	first.Stop(t)
	first.Join = []string{first.addr, heir.addr}
	w.start(first)
	if time.Sleep(5 * time.Second); command == "remove" {
		first.AwaitEnd(t)
		require.Contains(t, first.Output(), "was removed from its cluster")
	}
	w.awaitHealth(heir, store)
	w.requireFlow(heir)
	harness.RequireReplay(t, saved, heir.Node)
}

func TestAnOperatorChoosesBetweenTwoSidesThatEachHaveVoters(t *testing.T) {
	g := grow(t, false, 10*time.Second, allRoles, allRoles)
	g.cutFirstFrom(g.others...)
	added := g.addNode(allRoles)
	added.Join = g.first.Join
	g.start(g.first, added)
	g.awaitVoters(2)
	time.Sleep(3 * time.Second)
	g.mend()
	harness.Await(t, func() error { return g.first.HealthIs(t.Context(), 200, "contradicts this node's") })
	g.requireFlow(g.others[0])
	for _, n := range []*node{g.first, added} {
		n.Stop(t)
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
		n.Join = addrs(g.others...)
	}
	g.start(g.first, added)
	g.requireOneFeed()
}
