package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Once the window has been shut, each event waits here for longer than a poll takes to come.
func TestUnderPacedPollsANodeThatWasHeldTakesWhatOthersBurstsLeave(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		for _, h := range healthy {
			h.next = w.now.Add(time.Hour)
		}
		w.paced, w.fence, w.links, w.consumers, w.nodes = true, 800*time.Millisecond, 100*megabyte, 300, 15
		behind(time.Hour, w.add(50, 2, usualSize))
		w.noise = time.Second
		w.run(15 * time.Second)
		w.noise = 300 * time.Millisecond // other nodes' bursts keep one edge or another so late
		w.run(20 * time.Second)
		w.run(10 * time.Second)
		t.Logf("%.1f MB/s", sent(w.order)/10/megabyte)
		require.Greater(t, sent(w.order)/10, w.links/4)
	})
}
