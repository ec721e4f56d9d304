//go:build regress

package stores

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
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

func TestErasingAnAccountThatIsInEverySegmentWritesEachCopyOnce(t *testing.T) {
	w, dids, secrets := withCulprits(t)
	before, events := w.copied(), len(w.relayed())
	require.Greater(t, before, 100e6)
	for i, did := range dids {
		w.first.Do(t, "accounts", "redact", did, "--yes")
		w.requireErased(secrets[i])
	}
	time.Sleep(time.Minute) // for a scrub
	require.InEpsilon(t, float64(len(dids))*before, w.copied()-before, 0.02)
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

func (w *world) allFiles() (names []string) {
	for _, n := range w.nodes {
		names = append(names, files(n)...)
	}
	return names
}

// awaitNewFile returns once a store has begun to write a segment again.
func (w *world) awaitNewFile(old []string) {
	for range 20_000 {
		if slices.ContainsFunc(w.allFiles(), func(name string) bool { return !slices.Contains(old, name) && size(name) > 1e6 }) {
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
	w.Fatal("no store has written a segment again")
}

func TestAFaultAmidAnErasureCostsNoOtherEvent(t *testing.T) {
	for _, fault := range []string{"full disks", "an old disk", "a restore", "a late restore", "damage", "lost files"} {
		t.Run(fault, func(t *testing.T) {
			w, dids, secrets := withCulprits(t)
			saved, random := w.relayed().Of(w.author.DID, harness.Commit), rand.New(rand.NewPCG(harness.Seed(), 0))
			n, backup, old := w.nodes[2], filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "old")
			w.first.Do(t, "backup", backup)
			before := w.allFiles()
			w.first.Do(t, "accounts", "redact", dids[0], "--yes", "--no-wait")
			w.awaitNewFile(before)
			time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
			switch fault {
			case "full disks":
				for _, n := range w.nodes[1:] {
					n.Machine(t).SetDisk(kernel.Disk{Full: true})
				}
				w.first.Do(t, "accounts", "redact", dids[1], "--yes", "--no-wait")
				w.restart(w.first)
				time.Sleep(20 * time.Second)
				for _, n := range w.nodes[1:] {
					n.Machine(t).SetDisk(kernel.Disk{})
				}
			case "an old disk":
				n.CutPower(t)
				require.NoError(t, os.CopyFS(old, os.DirFS(filepath.Join(n.Data, "extents"))))
				n.Start(t)
				w.first.Do(t, "accounts", "redact", dids[1], "--yes")
				n.Kill()
				require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "extents")))
				require.NoError(t, os.Rename(old, filepath.Join(n.Data, "extents")))
				n.Start(t)
				time.Sleep(20 * time.Second)
			case "damage":
				for _, name := range files(n) {
					w.flip(n, name, random.Int64N(min(size(name), []int64{20, 1 << 30}[random.IntN(2)])))
				}
			case "lost files":
				for _, name := range files(n) {
					require.NoError(t, os.Remove(name))
				}
			default:
				if fault == "a late restore" {
					backup += "2"
					w.first.Do(t, "backup", backup)
					w.first.Do(t, "accounts", "redact", dids[1], "--yes")
				}
				for _, n := range w.nodes {
					n.CutPower(t)
					require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
				}
				_, err := harness.Run(t, nil, "restore", "--data", w.first.Data, backup)
				require.NoError(t, err)
				for _, n := range w.nodes {
					n.Start(t)
				}
			}
			harness.AwaitHealth(t, w.nodes...)
			for i, did := range dids {
				w.first.Do(t, "accounts", "redact", did, "--yes", "--no-wait")
				require.True(t, slices.EqualFunc(saved, w.relayed().Of(w.author.DID, harness.Commit), sameFrame))
				w.first.Do(t, "accounts", "redact", did, "--yes")
				w.requireErased(secrets[i])
			}
			time.Sleep(time.Minute) // for a scrub
			for _, other := range []*harness.Node{w.nodes[1], w.nodes[3]} {
				other.Kill()
			}
			w.restart(w.first)
			w.first.AwaitEdge(t)
			require.True(t, slices.EqualFunc(saved, w.relayed().Of(w.author.DID, harness.Commit), sameFrame))
		})
	}
}

func sameFrame(a, b harness.Event) bool { return slices.Equal(a.Frame, b.Frame) }
