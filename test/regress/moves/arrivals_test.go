//go:build regress

package moves

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The relay has never read the former host, and the new one sends no #sync at the activation.
func TestAnAccountThatMovesInGetsNoSyncForWhatItWroteElsewhere(t *testing.T) {
	for name, lastWrote := range map[string]time.Duration{
		"since its new host was added": 5 * time.Second, "before that": time.Hour, "after the move, by a fast clock": -2 * time.Second,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			old := w.account("old", past{})
			old.post()
			w.start()
			w.addHost()
			w.requireAsSent(time.Minute, old)
			time.Sleep(20 * time.Second) // for the first sweep

			a := w.account("moves in", past{moved: time.Millisecond})
			w.ago = lastWrote
			a.Post()
			w.ago = 0
			time.Sleep(3 * time.Second)
			a.post()
			a.post()
			time.Sleep(40 * time.Second)
			var got []string
			for _, word := range a.story() {
				if word != "#identity " {
					got = append(got, word)
				}
			}
			require.Equal(t, a.sent, got)
		})
	}
}
