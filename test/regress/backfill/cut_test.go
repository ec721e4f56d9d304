//go:build regress

package backfill

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The keeper leaves the entry's first records out, and its successor reads the end with room to spare.
func TestANewKeeperGivesUpNoRowOfAnEntryThatWasCut(t *testing.T) {
	w, chance := withDefaults(t), rand.NewChaCha8([32]byte{})
	alice := w.old(1, likes)
	for key := range 100 {
		alice.longAgo(noisy(chance, notes, key, 200_000))
	}
	w.keepAll()
	w.requireFirstAnswer()
	alice.write(alice.put(likes, 1))
	w.requireSoon()
	w.restart("--max-kept=10MB")
	alice.pause()
	for w.status().Unkept == 0 || w.status().Owed > 0 {
		time.Sleep(5 * time.Millisecond)
	}
	w.nodes[0].Kill()
	w.locked(func() { alice.failing = true })
	w.nodes[0].Flags = []string{"--max-kept=1GB"}
	w.nodes[0].Start(t)
	w.awaitTruth()
}
