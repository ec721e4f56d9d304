package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/triage"
)

func TestLargeFramesArePacedOnlyWhileConsumersNeedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newRefusals(1).session
		send := func(frames, size int) time.Duration {
			began, r := time.Now(), newHost(s, model.Host{ID: 1}, nil)
			for i := range frames {
				it := &triage.Item{Source: s.loop.core.NewSource(model.Host{}, r), Event: new(event.Event), Cost: size, Position: model.StreamPosition{Cursor: int64(i + 1)}}
				require.NoError(t, r.admit(t.Context(), it))
				r.Release(it.Cost, false)
			}
			return time.Since(began)
		}
		require.Zero(t, send(65, 1<<20))
		s.backlog.limited.Store(true)
		require.Zero(t, send(1000, usualFrame))
		require.Zero(t, send(4, 1<<20), "a burst")
		require.InDelta(t, 58, send(65, 1<<20).Seconds(), 1)
	})
}
