//go:build regress

// Package hosts tests a relay that knows far more hosts than answer.
package hosts

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// listOf writes a file of hosts on loopback at which nothing listens.
func listOf(t *testing.T, count int) string {
	var list []byte
	for i := range count {
		list = fmt.Appendf(list, "http://127.%d.%d.%d:9\n", 1+i>>16, byte(i>>8), byte(i))
	}
	return writeList(t, list)
}

func writeList(t *testing.T, list []byte) string {
	path := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(path, list, 0o600))
	return path
}

func TestDormantHostsOfALostLeaderAreReadWhenTheyReturn(t *testing.T) {
	harness.NeedsSimulation(t)
	const offline, returning = 9000, 9 // three pages
	directory := harness.NewDirectory(t)
	nodes := harness.StartRelay(t, directory.URL, 3)
	nodes[0].Do(t, "hosts", "import", listOf(t, offline))
	var accounts []*atptest.Account
	for i := range returning {
		a, h := atptest.NewAccount(fmt.Sprint("sleeper", i)), harness.NewHost(t)
		directory.Publish(a.DID, a.Document(h.URL))
		harness.Cut(t, h.URL, harness.Addresses(nodes...)...)
		nodes[0].Do(t, "hosts", "import", writeList(t, []byte(h.URL)))
		for seq := range int64(3) {
			h.Send(t, a.Post().Frame(seq+1), a.Export(0))
		}
		accounts = append(accounts, a)
	}
	time.Sleep(40 * time.Second)

	leader := harness.AwaitCluster(t, nodes[0], func(c wire.Cluster) bool { return c.Hosts["offline"] == offline+returning }).Leader
	lost := slices.IndexFunc(nodes, func(n *harness.Node) bool { return n.ClusterAddr == leader })
	nodes[lost].Kill()
	survivor := nodes[(lost+1)%len(nodes)]
	harness.AwaitCluster(t, survivor, func(c wire.Cluster) bool {
		return !slices.ContainsFunc(c.Nodes, func(n wire.Node) bool { return n.Addr == leader && n.Hosts > 0 })
	})
	harness.Mend(t)
	time.Sleep(offline / 2 * time.Second / 50) // one round of dials, for two nodes of one core
	feed := harness.Follow(t, survivor.URL, 0)
	for _, a := range accounts {
		history := feed.AwaitHead(t, a.DID, a.Head.Commit.String())
		require.NoError(t, history.Check())
		require.Len(t, history.Of(a.DID, harness.Commit), 3)
	}
	harness.AwaitCluster(t, survivor, func(c wire.Cluster) bool {
		return c.Hosts["offline"] == offline && c.Hosts["active"]+c.Hosts["idle"] == returning
	})
}

func TestAHostThatWasLongOfflineGoesOnFromItsCursor(t *testing.T) {
	harness.NeedsSimulation(t)
	directory, a, h := harness.NewDirectory(t), atptest.NewAccount("absent"), harness.NewHost(t)
	directory.Publish(a.DID, a.Document(h.URL))
	relay := harness.StartRelay(t, directory.URL, 1)[0]
	relay.Do(t, "hosts", "add", h.Name)
	feed := harness.Follow(t, relay.URL, 0)
	for i, absence := range []time.Duration{0, 5 * time.Minute, 10 * time.Minute} {
		harness.Cut(t, h.URL, relay.Listen)
		time.Sleep(absence)
		h.Send(t, a.Post().Frame(int64(i+1)), a.Export(0))
		harness.Mend(t)
		history := feed.AwaitHead(t, a.DID, a.Head.Commit.String())
		require.Equal(t, h.Sent().Contents(), history.Contents())
	}
}

func TestHostsBeyondTheMemoryAreRefusedWithTheCause(t *testing.T) {
	harness.NeedsReal(t, "simulated nodes share one budget of memory")
	relay := harness.StartRelay(t, harness.NewDirectory(t).URL, 1, "--memory", "512MiB")[0]
	_, err := relay.Try(t, "hosts", "import", listOf(t, 132_000))
	require.ErrorContains(t, err, "the leader's --memory allows 131072")
	relay.Do(t, "hosts", "import", listOf(t, 2000))
}
