//go:build regress

package backfill

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/sorted"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

func TestPurgesThatNodesDieInLeaveNothingDeadOrRedacted(t *testing.T) {
	w, chance := newWorld(t), rand.New(rand.NewPCG(harness.Seed(), 0))
	for range 12 {
		w.old(3, notes, likes)
	}
	w.start(3, "--keep-records=all")
	w.requireFirstAnswer()
	indexer := newApp()
	for range 3 {
		w.churn(chance)
		w.awaitTruth() // a repair that is under way would bring the purge due before any node dies
		harness.Leap(t, 130*time.Minute, 65*time.Minute, w.nodes...)
		w.awaitTruth()
		require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
		redacted, lost := w.accounts[0], w.nodes[chance.IntN(3)]
		w.accounts = w.accounts[1:]
		before := w.status().Rows
		w.nodes[0].Do(t, "accounts", "takedown", redacted.DID) // an event brings the purge due
		time.Sleep(time.Duration(chance.IntN(3000)) * time.Millisecond)
		lost.CutPower(t)
		harness.Await(t, func() error { return w.compare(w.nodes[(slices.Index(w.nodes, lost)+1)%3]) })
		time.Sleep(time.Duration(chance.IntN(20)) * time.Second)
		lost.Start(t)
		harness.AwaitHealth(t, w.nodes...)
		time.Sleep(promised)
		require.Less(t, w.status().Rows, before)
		w.nodes[0].Do(t, "accounts", "redact", redacted.DID, "--yes")
		require.Zero(t, w.storedRecords(redacted.DID))
		w.awaitTruth()
		w.requireSoon(notes)
	}
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	require.Equal(t, w.truth(), indexer.records())
}

func TestAHostsTakedownAndRedactionReachItsQuietAccounts(t *testing.T) {
	w := newWorld(t)
	quiet, busy := w.old(3, notes), w.old(3, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	busy.write(busy.put(notes, 4))
	host := strings.TrimPrefix(w.hostURL, "http://")
	for _, verb := range []string{"takedown", "redact"} {
		w.nodes[0].Do(t, "hosts", verb, host, "--yes")
		quiet.hidden, busy.hidden = true, true
		w.requireSoon()
		require.Equal(t, verb == "redact", w.storedRecords(quiet.DID) == 0)
		w.nodes[0].Do(t, "hosts", "restore", host)
		if verb == "redact" {
			w.nodes[0].Do(t, "accounts", "restore", quiet.DID, busy.DID)
		}
		quiet.hidden, busy.hidden = false, false
		w.awaitTruth()
	}
}

// flood updates and deletes records of a node with the least memory, until so many times a 32nd of that would be needed to note it.
func (a *account) flood(shares float64) {
	const perCommit = 200
	for turn := range int(shares * memory.Least / 32 / sorted.ItemBytes / perCommit) {
		var writes []atptest.Write
		for key := range perCommit {
			if writes = append(writes, a.put(notes, key)); key == turn%perCommit {
				writes[key] = remove(notes, key)
			}
		}
		a.write(writes...)
		time.Sleep(200 * time.Millisecond)
	}
}

func TestDeathsBeyondMemoryStopNoBackfill(t *testing.T) {
	w := newWorld(t)
	alice, bob := w.old(200, notes), w.old(4, likes)
	relay, edge := harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL)
	harness.Link(relay)
	w.nodes, edge.Join = []*harness.Node{relay, edge}, relay.Join
	relay.Flags, edge.Flags = []string{"--keep-records=all", "--memory=512MiB"}, []string{"--roles=edge", "--memory=512MiB"}
	w.startCluster()
	w.requireFirstAnswer()
	bob.write(remove(likes, 0), bob.put(likes, 1))
	alice.flood(1.15)
	bob.write(remove(likes, 1), bob.put(likes, 2))
	time.Sleep(promised)
	require.NoError(t, w.compare(w.nodes[0]))

	edge.Machine(t).SetDisk(kernel.Disk{Full: true})
	_, _, err := commitsOf().Plan(t.Context(), edge.URL)
	require.ErrorContains(t, err, "no space left", "a client may skip a block that is refused, so the plan must be")
	edge.Machine(t).SetDisk(kernel.Disk{})
	w.requireSoon()

	harness.Leap(t, 130*time.Minute, 65*time.Minute, w.nodes...)
	alice.write(alice.put(notes, 0))
	time.Sleep(time.Minute)
	w.requireSoon()
}
