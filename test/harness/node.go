package harness

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/test/kernel"
)

const adminPassword, memoryFolder = "the admin's password", "/dev/shm"

// Node is one relay process and its folder, through any number of restarts. Its fields may be changed while it is down.
type Node struct {
	*Process
	admin.Node
	Data, Directory     string
	Listen, ClusterAddr string
	// Join is empty for a node that runs alone.
	Join []string
	// Follows is the URL of a follower's origin.
	Follows string
	// Env is for the node and for commands aimed at it. A later entry overrides an earlier one.
	Env []string
	// Flags are for each start.
	Flags []string
	// Program, if set, is the path of another build, which the node and the commands run.
	Program string
	// KeepsMemory lets the memo of one process reach the next. Otherwise each start follows a reboot, which is the harder case for most tests.
	KeepsMemory bool

	machine *kernel.Machine // nil unless it is simulated
	memory  string          // its --runtime-dir
}

// NewNode prepares a lone node with an empty folder. It does not start it. The node polls its directory without a limit, unless Env or TEST_PLC_UNLIMITED says otherwise.
func NewNode(t *testing.T, directoryURL string) *Node {
	t.Helper()
	listen := FreeAddress(t)
	memory := newMemory(t)
	var machine *kernel.Machine
	if Simulated() {
		machine = world.NewMachine("node " + listen)
		machine.Memory = memory
	}
	unlimited := "DRIFTWOOD_PLC_UNLIMITED=" + cmp.Or(os.Getenv("TEST_PLC_UNLIMITED"), "true")
	return &Node{
		machine: machine, memory: memory, KeepsMemory: os.Getenv("TEST_KEEPS_MEMORY") == "true",
		Node: admin.Node{URL: "http://" + listen, Password: adminPassword},
		Data: filepath.Join(t.TempDir(), "data"), Directory: directoryURL, Listen: listen, ClusterAddr: FreeAddress(t),
		Env: []string{"DRIFTWOOD_ADMIN_PASSWORD=" + adminPassword, "DRIFTWOOD_CLUSTER_SECRET=" + strings.Repeat("secret", 8), unlimited},
	}
}

func newMemory(t *testing.T) string {
	if Simulated() {
		return t.TempDir()
	}
	dir, err := os.MkdirTemp(memoryFolder, "harness-")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// Reboot empties the memory of a node's machine. Nothing then vouches for its disk. If the node runs, that announces a reboot, as the systemd unit does.
func (n *Node) Reboot(t *testing.T) {
	t.Helper()
	require.NoError(t, errors.Join(os.RemoveAll(n.memory), os.Mkdir(n.memory, 0o700)))
}

// ServeArgs returns the node's command line. A flag in extra overrides the node's own.
func (n *Node) ServeArgs(extra ...string) []string {
	args := []string{"serve", "--data", n.Data, "--listen", n.Listen, "--plc-url", n.Directory, "--allow-private-hosts"}
	if n.Follows != "" {
		args = []string{"serve", "--data", n.Data, "--listen", n.Listen, "--follow", n.Follows, "--follow-key-file", n.KeyFile()}
	} else if len(n.Join) > 0 {
		args = append(args, "--cluster-listen", n.ClusterAddr, "--join", strings.Join(n.Join, ","))
	}
	return slices.Concat(args, n.Flags, extra)
}

// Start returns once the node listens, which may be before it can serve.
func (n *Node) Start(t *testing.T, extra ...string) {
	t.Helper()
	n.Launch(t, extra...)
	n.AwaitOutput(t, "listening")
}

// Launch is Start without the wait.
func (n *Node) Launch(t *testing.T, extra ...string) {
	t.Helper()
	if !n.KeepsMemory {
		n.Reboot(t)
	}
	env := append([]string{"DRIFTWOOD_RUNTIME_DIR=" + n.memory}, n.Env...)
	if Simulated() && n.Program == "" {
		Tell("node %s starts, at %s %v", n.Listen, n.ClusterAddr, extra)
		n.Process = startOnMachine(t, n.machine, env, n.ServeArgs(extra...))
	} else {
		n.Process = StartProcess(t, "node "+n.Listen, command(context.Background(), t, n.Program, env, n.ServeArgs(extra...)))
	}
}

// Stop ends the node as a service manager would.
func (n *Node) Stop(t *testing.T) {
	t.Helper()
	require.NoError(t, n.Terminate())
	require.NotContains(t, n.Output(), "driftwood: error")
}

// Try runs an operator's command against the node.
func (n *Node) Try(t *testing.T, args ...string) (string, error) {
	t.Helper()
	return RunProgram(t, n.Program, n.Env, slices.Concat(args, []string{"--url", n.URL})...)
}

// Do is Try for a command that must succeed.
func (n *Node) Do(t *testing.T, args ...string) string {
	t.Helper()
	output, err := n.Try(t, args...)
	require.NoError(t, err, "driftwood %v", args)
	return output
}

// Metrics returns the text of the node's metrics.
func (n *Node) Metrics(t *testing.T) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.URL+"/admin/metrics", nil)
	require.NoError(t, err)
	request.SetBasicAuth("admin", n.Password)
	answer, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	require.NoError(t, err)
	return string(text)
}

// AwaitCursor waits until the relay's cursor at a host has reached a seq. It passes an event once that is sequenced, refused or set aside.
func (n *Node) AwaitCursor(t *testing.T, hostURL string, seq int64) {
	t.Helper()
	Await(t, func() error {
		var status struct{ Seq int64 }
		err := Call(t, n.URL, "", "com.atproto.sync.getHostStatus?hostname="+strings.TrimPrefix(hostURL, "http://"), nil, &status)
		if err == nil && status.Seq < seq {
			err = fmt.Errorf("the cursor of %s is at %d, not %d", hostURL, status.Seq, seq)
		}
		return err
	})
}

// AwaitEdge waits until the node takes consumers. Health does not show that while it fails for some events' sake.
func (n *Node) AwaitEdge(t *testing.T) {
	t.Helper()
	Await(t, func() error {
		conn, _, _, err := ws.Dial(t.Context(), "ws://"+n.Listen+"/xrpc/com.atproto.sync.subscribeRepos")
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

// AwaitHealth waits until each node can serve.
func AwaitHealth(t *testing.T, nodes ...*Node) {
	t.Helper()
	for _, n := range nodes {
		Await(t, func() error { return n.Health(t.Context()) })
	}
}

// HealthIs returns an error unless the node's health has a status code and contains a text.
func (n *Node) HealthIs(ctx context.Context, status int, text string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/xrpc/_health", nil)
	if err != nil {
		return err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err == nil && (answer.StatusCode != status || !strings.Contains(string(body), text)) {
		err = fmt.Errorf("health is %d %s", answer.StatusCode, body)
	}
	return err
}

// AwaitCluster waits until the JSON of `cluster status` meets a condition, and returns it.
func AwaitCluster[Status any](t *testing.T, n *Node, met func(Status) bool) (status Status) {
	t.Helper()
	Await(t, func() error {
		output, err := n.Try(t, "cluster", "status", "--json")
		if err != nil {
			return err
		}
		var now Status
		require.NoError(t, json.Unmarshal([]byte(output), &now))
		if status = now; !met(status) {
			return fmt.Errorf("the cluster is not as awaited: %s", output)
		}
		return nil
	})
	return status
}

// Link makes the nodes each other's --join list.
func Link(nodes ...*Node) {
	var join []string
	for _, n := range nodes {
		join = append(join, n.ClusterAddr)
	}
	for _, n := range nodes {
		n.Join = join
	}
}

// StartRelay runs one node alone, or a new cluster of several, and returns when all can serve.
func StartRelay(t *testing.T, directoryURL string, count int, extra ...string) []*Node {
	t.Helper()
	nodes := make([]*Node, count)
	for i := range nodes {
		nodes[i] = NewNode(t, directoryURL)
	}
	if count > 1 {
		Link(nodes...)
	}
	for _, n := range nodes {
		n.Start(t, extra...)
	}
	if count > 1 {
		nodes[0].Do(t, "cluster", "init")
	}
	AwaitHealth(t, nodes...)
	return nodes
}

// OnBothShapes runs a test for one node and for a cluster of three, side by side.
func OnBothShapes(t *testing.T, test func(t *testing.T, nodeCount int)) {
	for name, count := range map[string]int{"one node": 1, "three nodes": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, count)
		})
	}
}
