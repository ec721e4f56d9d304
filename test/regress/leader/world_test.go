//go:build regress

// Package leader stages the faults that a leader must see through: old disks, wrong clocks, bad links and stuck nodes.
package leader

import (
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const allRoles = "ingest,store,sequencer,edge"

// world is a cluster whose links can fail, and hosts with one account each.
type world struct {
	t         *testing.T
	directory *harness.Directory
	nodes     []*node
	authors   []*author
	deafHosts bool
}

type node struct {
	*harness.Node
	addr  string // at which the others reach it
	flags []string
}

type author struct {
	*atptest.Account
	host *harness.Host
	addr string
	mu   sync.Mutex
	seq  int64
}

// newWorld starts a node for each set of roles.
func newWorld(t *testing.T, roles []string, flags ...string) *world {
	t.Parallel()
	w := &world{t: t, directory: harness.NewDirectory(t)}
	var join []string
	for _, role := range roles {
		n := &node{Node: harness.NewNode(t, w.directory.URL)}
		n.addr = n.ClusterAddr
		n.flags = append([]string{"--roles", role}, flags...)
		w.nodes, join = append(w.nodes, n), append(join, n.addr)
	}
	for _, n := range w.nodes {
		n.Join = join
		w.start(n)
	}
	harness.Await(t, func() error { _, err := w.nodes[0].Try(t, "cluster", "init"); return err })
	w.awaitHealth(w.nodes...)
	return w
}

func (w *world) cut(addr string, others ...string) { harness.Cut(w.t, addr, others...) }

func (w *world) mend() { harness.Mend(w.t) }

func alike(count int) []string { return slices.Repeat([]string{allRoles}, count) }

func (w *world) start(nodes ...*node) {
	for _, n := range nodes {
		n.Start(w.t, n.flags...)
	}
}

func (w *world) awaitHealth(nodes ...*node) {
	w.t.Helper()
	for _, n := range nodes {
		harness.AwaitHealth(w.t, n.Node)
	}
}

func (w *world) addAuthors(count int) {
	for range count {
		a := &author{Account: atptest.NewAccount(fmt.Sprint("author", len(w.authors))), host: harness.NewHost(w.t)}
		a.host.Deaf.Store(w.deafHosts)
		a.addr = a.host.Name
		w.directory.Publish(a.DID, a.Document("http://"+a.name()))
		harness.Await(w.t, func() error { return w.nodes[0].RequestCrawl(w.t.Context(), a.name()) })
		w.authors = append(w.authors, a)
	}
}

func (a *author) name() string { return a.host.Name }

func (a *author) post(t *testing.T) harness.Event {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.seq++
	return a.host.Send(t, a.Post().Frame(a.seq), nil)
}

func (w *world) postAll() (sent []harness.Event) {
	for _, a := range w.authors {
		sent = append(sent, a.post(w.t))
	}
	return sent
}

// requireFlow has every account commit, and returns a node's feed once that has all the commits.
func (w *world) requireFlow(n *node) (history harness.History) {
	w.t.Helper()
	sent := w.postAll()
	// A node may refuse or close its consumers during a fault, so each try has a connection of its own.
	harness.Await(w.t, func() (err error) { history, err = w.readUpTo(n, sent...); return err })
	require.NoError(w.t, history.Check())
	return history
}

func (w *world) readUpTo(n *node, sent ...harness.Event) (history harness.History, err error) {
	stream, hangUp, err := dial(w.t, n.Node, "/xrpc/com.atproto.sync.subscribeRepos?cursor=0", 5*time.Second)
	if err != nil {
		return nil, err
	}
	defer hangUp()
	for slices.ContainsFunc(sent, func(e harness.Event) bool { return history.Head(e.DID).Rev < e.Rev }) {
		frame, err := wsutil.ReadServerBinary(stream)
		if err != nil {
			return nil, fmt.Errorf("the feed of %s has %d events, and lacks an account's newest commit: %w", n.addr, len(history), err)
		}
		event, err := harness.Decode(frame)
		if err != nil {
			return nil, err
		}
		history = append(history, event)
	}
	return history, nil
}

func dial(t *testing.T, n *harness.Node, path string, patience time.Duration) (_ io.ReadWriter, hangUp func(), err error) {
	conn, early, _, err := ws.Dialer{Timeout: patience}.Dial(t.Context(), "ws://"+n.Listen+path)
	if err != nil {
		return nil, nil, err
	}
	stream := struct {
		io.Reader
		io.Writer
	}{conn, conn}
	if early != nil {
		stream.Reader = early
	}
	return stream, func() { conn.Close() }, conn.SetDeadline(time.Now().Add(patience))
}

func (w *world) status(n *node) (cluster admin.Cluster) {
	w.t.Helper()
	harness.Await(w.t, func() (err error) { cluster, err = n.Cluster(w.t.Context()); return err })
	return cluster
}

// leader returns the node that leads, and the others.
func (w *world) leader() (*node, []*node) {
	w.t.Helper()
	addr := w.status(w.nodes[0]).Leader
	at := slices.IndexFunc(w.nodes, func(n *node) bool { return n.addr == addr })
	return w.nodes[at], slices.Concat(w.nodes[:at], w.nodes[at+1:])
}

// snapshot copies the folder of a node that has been killed, and returns what puts the copy back.
func (w *world) snapshot(n *node) (putBack func()) {
	saved := w.t.TempDir()
	require.NoError(w.t, os.CopyFS(saved, os.DirFS(n.Data)))
	return func() {
		require.NoError(w.t, os.RemoveAll(n.Data))
		require.NoError(w.t, os.CopyFS(n.Data, os.DirFS(saved)))
	}
}
