//go:build regress

package random

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

// story inflicts only faults from which docs/promises.md has the relay recover with no operator.
type story struct {
	t *testing.T
	*load.World
	random   *rand.Rand
	possible []fault
	// mayOverlap is set while a fault is under way that a second may join.
	mayOverlap bool
}

// fault returns once it is over, though the relay may not have recovered.
type fault struct {
	name    string
	inflict func(s *story, victims []*harness.Node)
	// stops says that its victims do not serve. Any number of them may then be struck at once.
	stops bool
	// needsOthers is for what a lone node cannot meet, or cannot survive.
	needsOthers, needsBucket bool
	// destroys loses a copy of events or a vote, so it has one victim, in a cluster that is whole.
	destroys bool
}

var faults = []fault{
	{name: "kill", stops: true, inflict: restart(func(_ *testing.T, n *harness.Node) { n.Kill() })},
	{name: "stop", stops: true, inflict: restart(func(t *testing.T, n *harness.Node) { n.Stop(t) })},
	{name: "power cut", stops: true, inflict: restart(func(t *testing.T, n *harness.Node) { n.CutPower(t) })},
	{name: "power cut after a stalled disk", stops: true, inflict: (*story).stallAndCutPower},
	{name: "power cut during a start", stops: true, inflict: (*story).cutPowerTwice},
	{name: "pause", stops: true, inflict: (*story).pause},
	{name: "slow disk", inflict: disk(kernel.Disk{SyncTime: 100 * time.Millisecond})},
	{name: "stalled disk", stops: true, inflict: disk(kernel.Disk{Stalled: true})},
	{name: "full disk", stops: true, inflict: disk(kernel.Disk{Full: true})},
	{name: "wrong clock", inflict: (*story).wrongClock},
	{name: "partition", needsOthers: true, inflict: links(kernel.Link{Cut: true})},
	{name: "slow links", needsOthers: true, inflict: links(kernel.Link{Delay: 150 * time.Millisecond})},
	{name: "narrow links", needsOthers: true, inflict: links(kernel.Link{BytesPerSecond: 20_000})},
	{name: "wrong MTU", needsOthers: true, inflict: links(kernel.Link{Largest: 1200})},
	{name: "no way out", stops: true, inflict: (*story).cutOutside},
	{name: "bucket down", needsBucket: true, inflict: (*story).bucketDown},
	{name: "empty disk", needsOthers: true, destroys: true, inflict: restart(erase)},
	{name: "old disk", needsOthers: true, destroys: true, inflict: (*story).oldDisk},
	{name: "flipped byte", needsOthers: true, destroys: true, inflict: (*story).flipByte},
}

func (s *story) tell() {
	s.possible = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
		return f.needsOthers && len(s.Nodes) == 1 || f.needsBucket && s.Bucket == nil
	})
	for s.linger(); time.Now().Before(s.End); s.linger() {
		f := pick(s.random, s.possible...)
		if f.destroys {
			s.awaitWhole()
		}
		victims := s.victims(f)
		s.mayOverlap = !f.destroys && len(victims) < len(s.Nodes)
		s.strike(f, victims, f.stops && len(victims) == len(s.Nodes))
		if harness.AwaitHealth(s.t, s.Nodes...); f.destroys {
			s.awaitWhole()
		}
	}
	s.awaitWhole()
}

func (s *story) strike(f fault, victims []*harness.Node, outage bool) {
	s.Strike(fmt.Sprint(f.name, " of ", harness.Addresses(victims...)), outage, func() { f.inflict(s, victims) })
}

// meanwhile is the middle of a fault, in which another node sometimes meets one too.
func (s *story) meanwhile(victims []*harness.Node) {
	if s.linger(); s.mayOverlap && s.random.IntN(3) == 0 {
		s.mayOverlap = false
		if f := pick(s.random, s.possible...); !f.destroys {
			s.strike(f, []*harness.Node{pick(s.random, s.others(victims)...)}, true)
		}
	}
}

func (s *story) others(victims []*harness.Node) []*harness.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n *harness.Node) bool { return slices.Contains(victims, n) })
}

// linger waits for a time that is as often under a second as over.
func (s *story) linger() {
	time.Sleep(time.Duration(s.random.Int64N(int64(pick(s.random, 300*time.Millisecond, 2*time.Second, 12*time.Second)))))
}

// victims are the leader, any node, a zone or all.
func (s *story) victims(f fault) []*harness.Node {
	victim := pick(s.random, s.Nodes...)
	switch draw := s.random.IntN(6); {
	case draw < 2 && len(s.Nodes) > 1:
		leader := s.status().Leader
		victim = s.Nodes[slices.IndexFunc(s.Nodes, func(n *harness.Node) bool { return n.ClusterAddr == leader })]
	case draw == 2 && f.stops:
		return s.Nodes
	case draw > 3 && s.zoneOf(victim) != "" && !f.destroys:
		return slices.DeleteFunc(slices.Clone(s.Nodes), func(n *harness.Node) bool { return s.zoneOf(n) != s.zoneOf(victim) })
	}
	return []*harness.Node{victim}
}

func (s *story) zoneOf(n *harness.Node) string {
	return s.Scenario.Relay.EachNode()[slices.Index(s.Nodes, n)].Zone
}

func (s *story) status() (cluster admin.Cluster) {
	harness.Await(s.t, func() (err error) { cluster, err = s.Nodes[0].Cluster(s.t.Context()); return err })
	return cluster
}

// awaitWhole waits until each event has all its copies, and no erased node still has a vote.
func (s *story) awaitWhole() {
	harness.AwaitHealth(s.t, s.Nodes...)
	harness.Await(s.t, func() error {
		cluster := s.status()
		if cluster.UnderReplicated > 0 || len(cluster.Nodes) > len(s.Nodes) {
			return fmt.Errorf("the cluster is not whole: %+v", cluster)
		}
		return nil
	})
}

func (s *story) start(nodes []*harness.Node) {
	for _, i := range s.random.Perm(len(nodes)) {
		nodes[i].Start(s.t)
	}
}

func restart(end func(*testing.T, *harness.Node)) func(*story, []*harness.Node) {
	return func(s *story, victims []*harness.Node) {
		for _, n := range victims {
			end(s.t, n)
		}
		s.meanwhile(victims)
		s.start(victims)
	}
}

func erase(t *testing.T, n *harness.Node) {
	n.CutPower(t)
	require.NoError(t, os.RemoveAll(n.Data))
}

func (s *story) setDisks(victims []*harness.Node, disk kernel.Disk) {
	for _, n := range victims {
		n.Machine(s.t).SetDisk(disk)
	}
}

func disk(disk kernel.Disk) func(*story, []*harness.Node) {
	return func(s *story, victims []*harness.Node) {
		s.setDisks(victims, disk)
		s.meanwhile(victims)
		s.setDisks(victims, kernel.Disk{})
	}
}

// stallAndCutPower has much to lose, if anything was answered before its sync.
func (s *story) stallAndCutPower(victims []*harness.Node) {
	s.setDisks(victims, kernel.Disk{Stalled: true})
	s.meanwhile(victims)
	for _, n := range victims {
		n.CutPower(s.t)
	}
	s.setDisks(victims, kernel.Disk{})
	s.start(victims)
}

func (s *story) cutPowerTwice(victims []*harness.Node) {
	for _, n := range victims {
		n.CutPower(s.t)
	}
	for _, n := range victims {
		n.Launch(s.t)
	}
	time.Sleep(time.Duration(s.random.Int64N(int64(pick(s.random, 30*time.Millisecond, time.Second)))))
	for _, n := range victims {
		n.CutPower(s.t)
	}
	s.start(victims)
}

func (s *story) pause(victims []*harness.Node) {
	for _, n := range victims {
		defer n.Pause()()
	}
	s.meanwhile(victims)
}

func (s *story) wrongClock(victims []*harness.Node) {
	by := pick(s.random, -24*time.Hour, -10*time.Minute, 10*time.Minute, 24*time.Hour)
	for _, n := range victims {
		n.Machine(s.t).SetClock(by)
		defer n.Machine(s.t).SetClock(0)
	}
	s.meanwhile(victims)
}

// links spoils those to all other nodes or to some, in both directions or in one.
func links(link kernel.Link) func(*story, []*harness.Node) {
	return func(s *story, victims []*harness.Node) {
		others := s.others(victims)
		if s.random.IntN(3) == 0 {
			others = []*harness.Node{pick(s.random, others...)}
		}
		sides := [][]string{harness.Addresses(victims...), harness.Addresses(others...)}
		if from := s.random.IntN(4); from < 2 {
			harness.SetOneWay(s.t, link, sides[from], sides[1-from])
		} else {
			harness.SetLinks(s.t, link, sides[0], sides[1])
		}
		s.meanwhile(victims)
		harness.Mend(s.t)
	}
}

func (s *story) cutOutside(victims []*harness.Node) {
	harness.SetLinks(s.t, kernel.Link{Cut: true}, harness.Addresses(victims...), append([]string{s.Directory}, s.Hosts...))
	s.meanwhile(victims)
	harness.Mend(s.t)
}

func (s *story) bucketDown(victims []*harness.Node) {
	if s.random.IntN(2) == 0 {
		s.Bucket.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown"))
	} else {
		harness.Cut(s.t, s.Bucket.URL, harness.Addresses(victims...)...)
	}
	s.meanwhile(victims)
	s.Bucket.SetFault(nil)
	harness.Mend(s.t)
}

func (s *story) oldDisk(victims []*harness.Node) {
	n, saved := victims[0], s.t.TempDir()
	n.Kill()
	require.NoError(s.t, os.CopyFS(saved, os.DirFS(n.Data)))
	n.Start(s.t)
	s.linger()
	s.awaitWhole()
	erase(s.t, n)
	require.NoError(s.t, os.CopyFS(n.Data, os.DirFS(saved)))
	n.Start(s.t)
}

// flipByte waits until the scrub has found the byte, so that no later fault takes the other copies first.
func (s *story) flipByte(victims []*harness.Node) {
	paths, err := filepath.Glob(filepath.Join(victims[0].Data, "extents", "[0-9]*"))
	require.NoError(s.t, err)
	if len(paths) == 0 {
		return
	}
	path := pick(s.random, paths...)
	data, _ := os.ReadFile(path) // it may have just been deleted
	if len(data) == 0 {
		return
	}
	at := s.random.IntN(len(data))
	wrong := ^data[at]
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer file.Close()
	_, err = file.WriteAt([]byte{wrong}, int64(at))
	require.NoError(s.t, err)
	harness.Await(s.t, func() error {
		if data, _ := os.ReadFile(path); at < len(data) && data[at] == wrong {
			return fmt.Errorf("byte %d of %s is still wrong", at, path)
		}
		return nil
	})
}
