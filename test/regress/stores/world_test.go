//go:build regress

// Package stores tests the keeping of events: copies, damage, losses, the bucket, and erasure.
package stores

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	storeOnly = "DRIFTWOOD_ROLES=store"
	noStore   = "DRIFTWOOD_ROLES=ingest,sequencer,edge"
)

// world is one account on one host, and a cluster that grows from its first node.
type world struct {
	*testing.T
	directory *harness.Directory
	host      *harness.Host
	author    *atptest.Account
	env       []string
	first     *harness.Node
	nodes     []*harness.Node
	// unconditional is set if the bucket refuses conditional writes.
	unconditional bool
}

// newWorld gives every node the variables, which unlike flags outlast a restart.
func newWorld(t *testing.T, env ...string) *world {
	t.Parallel()
	w := &world{T: t, directory: harness.NewDirectory(t), host: harness.NewHost(t), author: atptest.NewAccount("author")}
	w.env = append([]string{"DRIFTWOOD_REWRITE_AFTER=1s", "DRIFTWOOD_REPAIR_AFTER=2s"}, env...)
	w.directory.Publish(w.author.DID, w.author.Document(w.host.URL))
	return w
}

func (w *world) withBucket() *fakebucket.Server {
	server := fakebucket.Start(w.T)
	w.env = slices.Concat(w.env, fakebucket.Env(server.URL), []string{"DRIFTWOOD_ARCHIVE=s3://" + fakebucket.Name + "/relay"})
	return server
}

// add starts a node. The first creates the cluster.
func (w *world) add(env ...string) *harness.Node {
	n := harness.NewNode(w.T, w.directory.URL)
	n.Env, w.first = slices.Concat(n.Env, w.env, env), cmp.Or(w.first, n)
	w.nodes = append(w.nodes, n)
	n.Join = []string{w.first.ClusterAddr}
	n.Start(w.T)
	if n == w.first {
		n.Do(w.T, "cluster", "init")
		n.Do(w.T, "hosts", "add", w.host.Name)
	}
	harness.AwaitHealth(w.T, n)
	return n
}

// restart also empties the node's caches.
func (w *world) restart(n *harness.Node, env ...string) {
	n.Stop(w.T)
	n.Env = append(n.Env, env...)
	n.Start(w.T)
}

// send commits records of random bytes, and returns a part of the last, which no compressor can hide.
func (w *world) send(count, size int) (secret []byte) {
	for range count {
		writes := w.author.NewPosts(1)
		writes[0].Record, secret = noise(size)
		w.host.Send(w.T, w.author.Commit(writes...).Frame(w.host.Sent().Last().Seq+1), nil)
	}
	return secret
}

// noise takes the part from the middle, since a compressor's match of what precedes the record can run on into it.
func noise(size int) (record, part []byte) {
	random := make([]byte, size)
	rand.Read(random)
	return append(binary.BigEndian.AppendUint16([]byte("\xa1\x61x\x59"), uint16(size)), random...), random[size/2-16:][:32]
}

// relayed returns the feed, once it has all that was sent.
func (w *world) relayed() harness.History {
	return harness.Subscribe(w.T, w.first.URL, 0).AwaitHead(w.T, w.author.DID, w.author.Head.Commit.String())
}

// save returns the feed, once some more events are in segments and their extents are gone.
func (w *world) save(count, size int) harness.History {
	w.send(count, size)
	history := w.relayed()
	w.awaitSegments()
	return history
}

func (w *world) awaitSegments() {
	w.await(func(c wire.Cluster) bool {
		harness.LoseReplaced(w.T, c, w.nodes...)
		segments := (c.Window.Bytes - c.Window.ArchivedBytes) * 11 / 10
		// The status trails the disks.
		return c.Window.Rewritten == c.Head && c.UnderReplicated == 0 && !slices.ContainsFunc(c.Nodes, func(n wire.Node) bool {
			return n.Stored > segments || n.Up && w.storedAt(n.Addr) > segments
		})
	})
}

func (w *world) storedAt(addr string) (total int64) {
	for _, n := range w.nodes {
		if n.ClusterAddr == addr {
			for _, name := range files(n) {
				total += size(name)
			}
		}
	}
	return total
}

func (w *world) await(met func(wire.Cluster) bool) wire.Cluster {
	w.Helper()
	return harness.AwaitCluster(w.T, w.first, met)
}

func (w *world) status() wire.Cluster { return w.await(func(wire.Cluster) bool { return true }) }

func (w *world) eventually(what string, met func() bool) {
	w.Helper()
	harness.Await(w.T, func() error {
		if !met() {
			return fmt.Errorf("still waiting for %s", what)
		}
		return nil
	})
}

func archived(c wire.Cluster) bool {
	return c.Head > 0 && c.Window.Rewritten == c.Head && c.Window.Archived == c.Window.Segments
}

func hasLost(c wire.Cluster) bool { return c.Window.Lost.Last > 0 }

func hasProblem(text string) func(wire.Cluster) bool {
	return func(c wire.Cluster) bool { return strings.Contains(strings.Join(c.Window.Problems, "\n"), text) }
}

func emptied(n *harness.Node) func(wire.Cluster) bool {
	return func(c wire.Cluster) bool {
		return c.UnderReplicated == 0 && !slices.ContainsFunc(c.Nodes, func(m wire.Node) bool { return m.Addr == n.ClusterAddr && m.Extents > 0 })
	}
}

// files are a node's files of events, the largest first.
func files(n *harness.Node) []string {
	paths, _ := filepath.Glob(filepath.Join(n.Data, "extents", "[0-9]*")) // the pattern is sound
	slices.SortFunc(paths, func(a, b string) int { return cmp.Compare(size(b), size(a)) })
	return paths
}

func size(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return -1
	}
	return info.Size()
}

func holds(n *harness.Node, secret []byte) bool {
	return slices.ContainsFunc(files(n), func(path string) bool {
		data, _ := os.ReadFile(path) // it may have just been deleted
		return bytes.Contains(data, secret)
	})
}

func (w *world) flip(n *harness.Node, name string, offset int64) {
	file, err := os.OpenFile(filepath.Join(n.Data, "extents", filepath.Base(name)), os.O_RDWR, 0)
	require.NoError(w, err)
	defer file.Close()
	var b [1]byte
	_, err = file.ReadAt(b[:], offset)
	require.NoError(w, err)
	_, err = file.WriteAt([]byte{b[0] ^ 4}, offset)
	require.NoError(w, err)
}

func (w *world) destroy(n *harness.Node) {
	n.Kill()
	require.NoError(w, os.RemoveAll(n.Data))
}
