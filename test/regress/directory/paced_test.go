//go:build regress

// Package directory stages a directory that is rate-limited, loses operations or answers late.
package directory

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// delays times commits from a host's send to a consumer's receipt.
type delays struct {
	mu   sync.Mutex
	sent map[string]time.Time // by commit
	all  []time.Duration
}

func (d *delays) watch(t *testing.T, feed *harness.Feed) {
	for seen := 0; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
		history := feed.History()
		d.mu.Lock()
		for _, e := range history[seen:] {
			if e.Type == harness.Commit {
				d.all = append(d.all, time.Since(d.sent[e.Head.CID]))
			}
		}
		d.mu.Unlock()
		seen = len(history)
	}
}

// take returns the longest delay of so many commits, once they have come.
func (d *delays) take(t *testing.T, commits int) (longest time.Duration) {
	harness.Await(t, func() error {
		d.mu.Lock()
		defer d.mu.Unlock()
		if len(d.all) < commits {
			return fmt.Errorf("%d of %d commits have come", len(d.all), commits)
		}
		longest, d.all = slices.Max(d.all), nil
		return nil
	})
	return longest
}

// K17. The directory has no stream, so that every event waits for a poll.
func TestWithinThePublicLimitEveryCommitTakesUnderTwoSecondsThroughFailovers(t *testing.T) {
	if !harness.Simulated() {
		t.Skip("it times events, which takes the simulation's clock")
	}
	d := newDirectory(t)
	nodes := make([]*harness.Node, 3)
	for i := range nodes {
		nodes[i] = harness.NewNode(t, d.url)
		nodes[i].Env = append(nodes[i].Env, "DRIFTWOOD_PLC_UNLIMITED=false")
	}
	harness.Link(nodes...)
	for _, n := range nodes {
		n.Start(t)
	}
	nodes[0].Do(t, "cluster", "init")
	harness.AwaitHealth(t, nodes...)
	hosts, accounts := make([]*harness.Host, 6), make([]*atptest.Account, 6)
	for i := range hosts {
		hosts[i], accounts[i] = harness.NewHost(t), atptest.NewAccount(fmt.Sprint("writer", i))
		d.publish(accounts[i], hosts[i])
		require.NoError(t, nodes[0].RequestCrawl(t.Context(), hosts[i].Name))
	}
	time.Sleep(5 * time.Second)

	edge := harness.NewNode(t, d.url)
	edge.Join = nodes[0].Join
	edge.Start(t, "--roles", "edge")
	harness.AwaitHealth(t, edge)
	timed := &delays{sent: map[string]time.Time{}}
	go timed.watch(t, harness.Follow(t, edge.URL, 0))
	write := func(length time.Duration) (commits int) {
		for ; commits < int(length/(25*time.Millisecond)); commits++ {
			host := hosts[commits%len(hosts)]
			timed.mu.Lock()
			timed.sent[host.Send(t, accounts[commits%len(hosts)].Post().Frame(host.Sent().Last().Seq+1), nil).Head.CID] = time.Now()
			timed.mu.Unlock()
			time.Sleep(25 * time.Millisecond)
		}
		return commits
	}
	require.Less(t, timed.take(t, write(5*time.Second)), 2*time.Second, "at the start")

	for round := range 6 {
		cluster, err := nodes[0].Cluster(t.Context())
		require.NoError(t, err)
		victim := nodes[slices.IndexFunc(nodes, func(n *harness.Node) bool { return (n.ClusterAddr == cluster.Leader) == (round%2 == 0) })]
		commits := write(time.Second + time.Duration(round)*130*time.Millisecond)
		victim.CutPower(t)
		longest := timed.take(t, commits+write(4*time.Second))
		t.Log(round, longest)
		require.Less(t, longest, 2*time.Second, "in round %d", round)
		victim.Start(t)
		harness.AwaitHealth(t, victim)
		timed.take(t, write(10*time.Second))
	}
	require.Less(t, float64(d.polls.Load())/time.Since(d.began).Seconds(), 500.0/300, "polls a second")
}
