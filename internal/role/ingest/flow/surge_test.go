package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestABacklogIsASurgeAndABusyNetworkIsNot(t *testing.T) {
	seeded(t, func(w *world, _ []*host) {
		w.consumers, w.accounts = 300, 100_000_000
		for _, h := range w.add(10, 300, usualSize) {
			h.Configure(model.Host{Accounts: 1_000_000})
		}
		for second := range 10 {
			w.run(time.Second)
			require.False(t, w.queue.Surging(w.now), second)
		}
		behind(time.Hour, w.add(60, 50, usualSize))
		for second := range 12 {
			if w.run(time.Second); second == 4 {
				w.links = megabyte
			}
			require.True(t, w.queue.Surging(w.now), second)
		}
	})
}
