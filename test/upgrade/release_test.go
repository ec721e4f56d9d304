//go:build upgrade

package upgrade

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

const sealingAfter = 32 * 120

// release is an earlier program.
type release struct {
	commit, program string
	version         int
	flags           []string
}

var (
	// The first release seals order records once it has 32 for each second of retention.
	first   = &release{commit: "33520e3", version: 1, flags: []string{"--retention=2m"}}
	second  = &release{commit: "a2066bc", version: 2}
	third   = &release{commit: "fc6871e", version: 3}
	fourth  = &release{commit: "afaf386", version: 4}
	fifth   = &release{commit: "83d8e9e", version: 5}
	sixth   = &release{commit: "1879d136", version: 6}
	seventh = &release{commit: "ee316e5b", version: 7}
	// The eighth is the last, and the only one beside which this program runs.
	eighth = &release{commit: "04992419", version: 8}

	releases = []*release{first, second, third, fourth, fifth, sixth, seventh, eighth}
)

func TestMain(m *testing.M) {
	for _, r := range releases {
		folder, err := os.MkdirTemp("", "driftwood-release-")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(folder)
		r.program = filepath.Join(folder, "driftwood")
		const script = `git archive "$1" | tar -x -C "$2" && cd "$2" && go build -trimpath -o driftwood ./cmd/driftwood`
		build := exec.Command("sh", "-c", script, "sh", r.commit, folder)
		build.Dir = testkit.Root()
		if output, err := build.CombinedOutput(); err != nil {
			panic(fmt.Sprintf("cannot build %s, which must be in the git history: %v\n%s", r.commit, err, output))
		}
	}
	harness.Main(m)
}

// startOld runs a lone node or a new cluster of an earlier release.
func (w *world) startOld(r *release, count int) (nodes []*harness.Node) {
	for range count {
		n := harness.NewNode(w.t, w.directory.URL)
		n.Env = append(n.Env, "DRIFTWOOD_REWRITE_AFTER=1s") // the first release ignores it
		if w.bucket != nil {
			n.Env = append(slices.Concat(n.Env, fakebucket.Env(w.bucket.URL)), "DRIFTWOOD_ARCHIVE=s3://"+fakebucket.Name+"/relay")
		}
		n.Program, nodes = r.program, append(nodes, n)
	}
	if count > 1 {
		harness.Link(nodes...)
	}
	for _, n := range nodes {
		n.Start(w.t, r.flags...)
	}
	if count > 1 {
		nodes[0].Do(w.t, "cluster", "init")
	}
	harness.AwaitHealth(w.t, nodes...)
	return nodes
}

// stopFilled stops a voter of an earlier release, once its folder holds all that fill is to leave.
func (w *world) stopFilled(n *harness.Node, r *release) {
	harness.Await(w.t, func() error {
		n.Stop(w.t)
		err := w.checkFilled(n)
		if err != nil {
			n.Start(w.t, r.flags...)
			harness.AwaitHealth(w.t, n)
		}
		return err
	})
}

func (w *world) checkFilled(n *harness.Node) error {
	folder := filepath.Join(w.t.TempDir(), "state")
	require.NoError(w.t, os.CopyFS(folder, os.DirFS(filepath.Join(n.Data, "sequencer", "state"))))
	machine, err := state.Open(vfs.Default, folder, slog.New(slog.DiscardHandler))
	require.NoError(w.t, err)
	defer machine.Close()
	accounts, err := machine.Accounts([]string{w.stuck.DID, w.banned.DID})
	require.NoError(w.t, err)
	bounds, _, chunk, err := machine.Order(machine.Summary().Bounds.Trimmed, 1)
	require.NoError(w.t, err)
	if chunk == nil && bounds.Rewritten == 0 {
		return errors.New("no order records are sealed or rewritten")
	}
	if accounts[0].Mark == 0 || accounts[0].Parked != 2 || !accounts[1].TakenDown {
		return fmt.Errorf("a mark, parked commits or a takedown is missing: %+v", accounts)
	}
	return nil
}

func status(t *testing.T, n *harness.Node) (cluster wire.Cluster) {
	harness.Await(t, func() error {
		output, err := n.Try(t, "cluster", "status", "--json")
		if err != nil {
			return err
		}
		return json.Unmarshal([]byte(output), &cluster)
	})
	return cluster
}

// requireUpgraded waits for the newest version, and checks that earlier releases then refuse the node's folder.
func requireUpgraded(t *testing.T, n *harness.Node) {
	harness.Await(t, func() error {
		if version := status(t, n).Version; version != int(model.NewestVersion) {
			return fmt.Errorf("the cluster is at version %d", version)
		}
		return nil
	})
	n.Stop(t)
	for _, r := range releases {
		_, err := harness.RunProgram(t, r.program, n.Env, n.ServeArgs()...)
		require.ErrorContains(t, err, fmt.Sprint("has format ", model.NewestVersion))
	}
	n.Start(t)
	harness.AwaitHealth(t, n)
}

// awaitRewrite waits until all that the feed has held so far is in segments, and those in the bucket if there is one.
func (w *world) awaitRewrite(n *harness.Node) {
	needed := 0
	harness.Await(w.t, func() error {
		window := status(w.t, n).Window
		if window.Rewritten < w.seen.Last().Seq {
			return fmt.Errorf("seq %d is not rewritten: %+v", w.seen.Last().Seq, window)
		}
		if needed = cmp.Or(needed, window.Segments); w.bucket != nil && window.Archived < needed {
			return fmt.Errorf("%d segments are not archived: %+v", needed, window)
		}
		return nil
	})
}
