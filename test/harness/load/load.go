// Package load surrounds simulated nodes with the simulator's hosts, directory and consumers, and has its checker judge them.
package load

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/drive"
	"driftwood.example/driftwood/internal/sim/launch"
	"driftwood.example/driftwood/internal/sim/report"
	"driftwood.example/driftwood/internal/sim/scenario"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

const (
	// partPort lies above FreeAddress's. The hosts take the ports after it.
	partPort = 20000
	// warmUp lets the hosts connect and the load begin.
	warmUp = 3 * time.Second
)

// World is a relay among the simulator's hosts and consumers.
type World struct {
	Scenario  *scenario.Scenario
	Nodes     []*harness.Node
	Followers []*harness.Node
	// Directory and Hosts are addresses, for Cut and its like.
	Directory string
	Hosts     []string
	Bucket    *fakebucket.Server // nil unless the scenario has one
	// End is about when the hosts stop writing.
	End time.Time

	strikes []launch.Strike
}

// Strike carries out a fault and its end, and has the checker allow for it. In an outage no node serves.
func (l *World) Strike(what string, outage bool, fault func()) {
	harness.Tell("fault: %s", what)
	from := time.Now()
	fault()
	l.strikes = append(l.strikes, launch.Strike{What: what, From: from, To: time.Now(), Outage: outage})
}

// Run simulates a scenario as scenarios/README.md describes them, and fails the test if the checker finds a
// promise broken. The scenario's seed is the test's, and story, if there is one, stands in for its faults.
func Run(t *testing.T, yaml string, story func(*World)) *report.Report {
	t.Helper()
	harness.NeedsSimulation(t)
	harness.Tell("the scenario:\n%s", yaml)
	s, err := scenario.Parse([]byte(yaml))
	require.NoError(t, err)
	s.Seed = harness.Seed()
	l := layOut(t, s)
	options := drive.Options{Scenario: s, Listen: l.Directory, Password: l.Nodes[0].Password, Data: t.TempDir(), Progress: storyWriter{}}
	for i, group := range s.Relay.EachNode() {
		if group.Has("edge") {
			options.Edges = append(options.Edges, l.Nodes[i].URL)
		} else {
			options.OtherNodes = append(options.OtherNodes, l.Nodes[i].URL)
		}
	}

	for _, f := range l.Followers {
		options.Edges = append(options.Edges, f.URL)
	}

	began, told, judged := make(chan struct{}), make(chan struct{}), make(chan struct{})
	options.Meddle = func(context.Context) []launch.Strike {
		close(began)
		<-told
		return l.strikes
	}
	var result *report.Report
	var noVerdict error
	go func() {
		defer close(judged)
		result, noVerdict = drive.Run(t.Context(), options)
	}()
	time.Sleep(time.Second) // for the directory to listen
	l.found(t)
	select {
	case <-began:
		l.End = time.Now().Add(s.Load.Length())
		if time.Sleep(warmUp); story != nil {
			story(l)
		}
		close(told)
	case <-judged:
	}
	<-judged
	require.NoError(t, noVerdict)
	var text strings.Builder
	require.NoError(t, result.WriteText(&text))
	if _, violations, _ := strings.Cut(text.String(), "\nviolation: "); len(result.Violations) > 0 {
		t.Fatal("violation:", violations)
	}
	return result
}

func layOut(t *testing.T, s *scenario.Scenario) *World {
	l := &World{Scenario: s, Directory: fmt.Sprint("localhost:", partPort)}
	for i := range s.Network.Hosts {
		l.Hosts = append(l.Hosts, fmt.Sprint("localhost:", partPort+1+i))
	}
	env := []string{"DRIFTWOOD_RETENTION=" + s.Relay.Retention.String()}
	if s.Relay.Bucket {
		l.Bucket = fakebucket.Start(t)
		env = slices.Concat(env, fakebucket.Env(l.Bucket.URL), []string{"DRIFTWOOD_ARCHIVE=s3://" + fakebucket.Name + "/relay"})
	}
	var join []string
	for _, group := range s.Relay.EachNode() {
		n := harness.NewNode(t, "http://"+l.Directory)
		n.KeepsMemory = true
		n.Env = append(n.Env, "DRIFTWOOD_PLC_UNLIMITED=false") // the scenario's flags decide, as they do for its directory
		n.Env, n.Flags = slices.Concat(n.Env, env), slices.Concat(s.Relay.Flags, group.Flags)
		for _, settings := range []map[string]string{s.Relay.Env, group.Env} {
			for name, value := range settings {
				n.Env = append(n.Env, name+"="+value)
			}
		}
		if group.Zone != "" {
			n.Flags = append(n.Flags, "--zone="+group.Zone)
		}
		if len(group.Roles) > 0 {
			n.Flags = append(n.Flags, "--roles", strings.Join(group.Roles, ","))
		}
		if l.Nodes = append(l.Nodes, n); group.Has("sequencer") {
			join = append(join, n.ClusterAddr)
		}
	}
	for _, n := range l.Nodes {
		if len(l.Nodes) > 1 {
			n.Join = join
		}
	}
	for _, f := range s.Relay.Followers {
		l.Followers = append(l.Followers, harness.NewFollower(t, l.parentOf(f)))
		l.Followers[len(l.Followers)-1].Flags = f.Flags
	}
	return l
}

// parentOf is the first edge for a follower of the cluster.
func (l *World) parentOf(f scenario.Follower) *harness.Node {
	if f.Behind != nil {
		return l.Followers[*f.Behind]
	}
	return l.Nodes[slices.IndexFunc(l.Scenario.Relay.EachNode(), func(g scenario.NodeGroup) bool { return g.Has("edge") })]
}

// MendLinks gives the links between zones the scenario's round trips.
func (l *World) MendLinks(t *testing.T) {
	groups := l.Scenario.Relay.EachNode()
	for i, a := range groups {
		for k, b := range groups[:i] {
			if trip := max(a.RoundTrip, b.RoundTrip); trip > 0 && a.Zone != b.Zone {
				harness.SetLinks(t, kernel.Link{Delay: trip / 2}, harness.Addresses(l.Nodes[i]), harness.Addresses(l.Nodes[k]))
			}
		}
	}
}

func (l *World) found(t *testing.T) {
	for _, n := range l.Nodes {
		n.Start(t)
	}
	l.MendLinks(t)
	if first := slices.IndexFunc(l.Nodes, func(n *harness.Node) bool { return slices.Contains(n.Join, n.ClusterAddr) }); first >= 0 {
		harness.Await(t, func() error { _, err := l.Nodes[first].Try(t, "cluster", "init"); return err })
	}
	for i, f := range l.Scenario.Relay.Followers {
		harness.AwaitHealth(t, l.Nodes...)
		l.Followers[i].GetKey(t, l.Nodes[0], fmt.Sprint("follower", i))
		l.Followers[i].Start(t)
		harness.SetLinks(t, kernel.Link{Delay: f.RoundTrip / 2}, harness.Addresses(l.Followers[i]), harness.Addresses(l.parentOf(f)))
	}
}

// eachSecond matches the simulator's figures, which would crowd the story out.
var eachSecond = regexp.MustCompile(`^ *\d+s  sent `)

type storyWriter struct{}

func (storyWriter) Write(line []byte) (int, error) {
	if !eachSecond.Match(line) {
		harness.Tell("%s", strings.TrimSpace(string(line)))
	}
	return len(line), nil
}
