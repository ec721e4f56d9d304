//go:build regress

package stores

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// withCulprits has four stores and six segments of three blocks. Two accounts have an event in the first block of each.
func withCulprits(t *testing.T) (w *world, dids []string, secrets [2][][]byte) {
	harness.NeedsSimulation(t)
	w = newWorld(t, "DRIFTWOOD_REWRITE_AFTER=3s", "DRIFTWOOD_REPAIR_AFTER=1m")
	for _, env := range [][]string{nil, {storeOnly}, {storeOnly}, {storeOnly}} {
		w.add(env...)
	}
	culprits := w.accounts(2)
	for range 6 {
		for i, a := range culprits {
			record, secret := noise(40)
			w.write(a, "test.app.kind", record)
			secrets[i] = append(secrets[i], secret)
		}
		w.send(100, 60_000)
		time.Sleep(6 * time.Second)
	}
	w.awaitSegments()
	return w, []string{culprits[0].DID, culprits[1].DID}, secrets
}

func (w *world) requireErased(secrets [][]byte) {
	for _, n := range w.nodes {
		require.False(w, slices.ContainsFunc(secrets, func(secret []byte) bool { return holds(n, secret) }))
	}
}

// copied is the bytes of the whole files that the stores have written.
func (w *world) copied() (sum float64) {
	for _, n := range w.nodes {
		for _, line := range regexp.MustCompile(`(?m)^driftwood_store_re(?:paired|written)_bytes_total (.*)`).FindAllStringSubmatch(n.Metrics(w.T), -1) {
			bytes, err := strconv.ParseFloat(line[1], 64)
			require.NoError(w, err)
			sum += bytes
		}
	}
	return sum
}

func TestErasingAnAccountThatIsInEverySegmentCopiesNoFile(t *testing.T) {
	w, dids, secrets := withCulprits(t)
	before, events := w.copied(), len(w.relayed())
	require.Greater(t, before, 100e6)
	for i, did := range dids {
		w.first.Do(t, "accounts", "redact", did, "--yes")
		w.requireErased(secrets[i])
	}
	time.Sleep(time.Minute) // for a scrub
	require.Less(t, w.copied()-before, 100e3)
	w.restart(w.first)
	w.first.AwaitEdge(t)
	require.EqualValues(t, events, w.relayed()[events-1].Seq)
}

func TestAnErasureThroughPowerCutsLeavesWholeCopiesAndNoOldByte(t *testing.T) {
	w, dids, secrets := withCulprits(t)
	events, random := len(w.relayed()), rand.New(rand.NewPCG(harness.Seed(), 0))
	for i, did := range dids {
		w.first.Do(t, "accounts", "redact", did, "--yes", "--no-wait")
		for range 4 {
			time.Sleep(time.Duration(random.IntN(2500)) * time.Millisecond)
			struck := w.nodes[random.IntN(len(w.nodes)):]
			for _, n := range struck {
				n.CutPower(t)
			}
			for _, n := range struck {
				n.Start(t)
			}
			harness.AwaitHealth(t, w.first)
		}
		w.first.Do(t, "accounts", "redact", did, "--yes")
		w.requireErased(secrets[i])
	}
	w.awaitSegments()
	for _, n := range w.nodes[1:3] {
		n.Kill()
	}
	w.restart(w.first)
	w.first.AwaitEdge(t)
	require.EqualValues(t, events, w.relayed()[events-1].Seq)
}
