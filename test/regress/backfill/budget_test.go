//go:build regress

package backfill

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// Three stores run short of room, and then one machine is lost. The hosts give no more exports.
func TestTheLossOfOneMachineCostsNoKeptFile(t *testing.T) {
	for name, disks := range map[string][]string{"control": {"4GB", "4GB", "4GB"}, "tight": {"240MB", "256MB", "270MB"}} {
		t.Run(name, func(t *testing.T) {
			w, chance := newAnyWorld(t), rand.NewChaCha8([32]byte{})
			for range 14 {
				a := w.old(1, notes)
				for key := range 18 {
					a.longAgo(noisy(chance, notes, key, 300_000))
				}
			}
			for _, size := range disks {
				n := harness.NewNode(t, w.directory.URL)
				w.nodes, n.Flags = append(w.nodes, n), []string{"--keep-records=" + notes, "--max-disk=" + size, "--retention=60m"}
			}
			harness.Link(w.nodes...)
			w.startCluster()
			w.requireFirstAnswer(notes)
			w.locked(func() {
				for _, a := range w.accounts {
					a.failing = true
				}
			})
			write := w.smallHosts(40, chance)
			write(165)
			time.Sleep(30 * time.Second)
			require.NoError(t, w.compare(w.nodes[0], notes))

			w.nodes[2].Kill()
			require.NoError(t, os.RemoveAll(w.nodes[2].Data))
			time.Sleep(5 * time.Second)
			require.NoError(t, w.compare(w.nodes[0], notes), "the two survivors have every record")
			write(100)
			t.Log(w.nodes[0].Do(t, "cluster", "status"))

			w.nodes[2].Start(t, "--max-disk=4GB")
			time.Sleep(30 * time.Second)
			for _, n := range w.nodes[:2] {
				n.Stop(t)
				n.Start(t, "--max-disk=4GB")
				harness.AwaitHealth(t, n)
			}
			time.Sleep(30 * time.Second)
			t.Log(w.nodes[0].Do(t, "cluster", "status"))
			_, _ = w.nodes[0].Try(t, "cluster", "skip-lost", "--yes") // it fails if nothing is lost
			w.awaitTruth(notes)
		})
	}
}

// smallHosts adds some, and returns a function that has them write in turn. One host alone would be delayed before a store is full.
func (w *world) smallHosts(count int, chance *rand.ChaCha8) (write func(commits int)) {
	var hosts []*harness.Host
	var writers []*atptest.Account
	for i := range count {
		host, a := harness.NewHost(w.t), atptest.NewAccount(fmt.Sprint("writer", i))
		w.directory.Publish(a.DID, a.Document(host.URL))
		w.nodes[0].Do(w.t, "hosts", "add", host.Name)
		hosts, writers = append(hosts, host), append(writers, a)
	}
	turn := 0
	return func(commits int) {
		for range commits {
			host, a := hosts[turn%count], writers[turn%count]
			frame := a.Commit(noisy(chance, likes, 0, 300_000)).Frame(int64(turn/count + 1))
			host.Send(w.t, frame, a.Export(0))
			turn++
			time.Sleep(time.Second)
		}
	}
}
