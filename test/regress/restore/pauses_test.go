//go:build regress

package restore

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

const laterHistory = "the archive names a later history"

// restoreBeside starts a relay on a backup of the running one, and returns once that has noticed.
func (w *world) restoreBeside(setUp ...func(*harness.Node)) *harness.Node {
	w.awaitStatus(w.nodes[0], allArchived)
	rival := harness.NewNode(w.t, w.directory.URL)
	rival.Env = slices.Clone(w.nodes[0].Env)
	for _, change := range setUp {
		change(rival)
	}
	require.NoError(w.t, w.restore(rival, w.backup()))
	w.start(rival)
	harness.Await(w.t, func() error {
		_, _ = rival.Try(w.t, "cluster", "skip-recovery", "--yes") // it waits for a cluster's other nodes
		return w.health(w.nodes[0], http.StatusOK, "another relay has used the same --archive")
	})
	return rival
}

func TestTheOriginalGoesOnThroughRestartsAfterARehearsal(t *testing.T) {
	harness.OnBothShapes(t, func(t *testing.T, count int) {
		w := newWorld(t, count, archiveEnv(fakebucket.Start(t))...).keepingMemory().found()
		saved := w.flow(w.nodes[0])
		w.restoreBeside().Stop(t)
		for range 10 {
			for _, n := range w.nodes {
				n.Kill()
			}
			w.start(w.nodes...)
			w.requireGoesOn(saved)
			require.NotContains(t, w.nodes[0].Output(), jumpMessage)
		}
	})
}

func TestARehearsalOnTheSameMachineLeavesTheOriginalItsMemo(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, 1, archiveEnv(fakebucket.Start(t))...).keepingMemory().found()
	n := w.nodes[0]
	saved := w.flow(n)
	w.restoreBeside(func(rival *harness.Node) {
		rival.Machine(t).Memory = n.Machine(t).Memory
		rival.Env = append(rival.Env, "DRIFTWOOD_RUNTIME_DIR="+n.Machine(t).Memory)
	}).Stop(t)
	n.Kill()
	w.start(n)
	w.requireGoesOn(saved)
	require.NotContains(t, n.Output(), jumpMessage)
}

// A reboot may follow a stop of any length, in which the rehearsal can have become the real relay.
func TestARebootAfterARehearsalAsksAndAdvisesNoDeletion(t *testing.T) {
	w := newWorld(t, 1, archiveEnv(fakebucket.Start(t))...).found()
	n := w.nodes[0]
	saved := w.flow(n)
	w.restoreBeside().Stop(t)
	n.Kill()
	w.start(n)
	w.awaitWaiting(n, laterHistory)
	require.NotContains(t, n.Health(t.Context()).Error(), "delete")
	n.Do(t, "cluster", "skip-recovery", "later-history", "--yes")
	w.requireGoesOn(saved)
}

// The adopter's history begins just above the loser's, and so below the loser's head.
func TestARestartBesideASilentBucketStopsOnceThatShowsAnAdoption(t *testing.T) {
	harness.NeedsSimulation(t)
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...).keepingMemory().found()
	w.flow(w.nodes[0])
	loser := w.restoreBeside()
	loser.KeepsMemory = true
	w.flow(loser)
	time.Sleep(3 * time.Second)
	loser.Stop(t)
	w.nodes[0].Do(t, "cluster", "adopt-archive", "--yes")
	time.Sleep(5 * time.Second) // for its lease

	server.SetFault(refusing)
	w.start(loser)
	loser.AwaitOutput(t, "going on after a restart")
	time.Sleep(5 * time.Second)
	server.SetFault(nil)
	w.awaitWaiting(loser, laterHistory)
	loser.Kill()
	w.start(loser)
	w.awaitWaiting(loser, laterHistory)
}
