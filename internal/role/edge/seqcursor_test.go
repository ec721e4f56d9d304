package edge

import (
	"fmt"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// jumpTo records a jump, and adds four events after it. They are dated in 2023.
func (w *world) jumpTo(t *testing.T, next model.Seq) model.Dating {
	times := model.Dating{Last: next + 10, End: 1.7e15, Spacing: 1000}
	w.log.mu.Lock()
	w.log.bounds.Jumps = []model.Jump{{After: w.log.bounds.Head, Next: next}}
	w.log.bounds.Head, w.log.bounds.Dating = next-1, times
	w.log.mu.Unlock()
	for range 4 {
		w.emit(t, w.commit(w.accounts[0], 1, 100))
	}
	return times
}

func (w *world) subscribeAt(t *testing.T, cursor int64) *listener {
	return w.listen(t, fmt.Sprint("/subscribe?cursor=", cursor), "")
}

func TestAnInclusiveCursorInsideAJumpIsRefused(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	w.emit(t, w.commit(w.accounts[0], 1, 100))
	w.jumpTo(t, 100)
	for _, lost := range []int64{3, 98} {
		w.subscribeAt(t, lost).expectFailure("OutdatedCursor", ws.StatusPolicyViolation)
	}
	next := w.subscribeAt(t, 2) // a lost event's seq, or the last one's plus one
	require.Equal(t, "OutdatedCursor", next.record().Info.Name)
	require.EqualValues(t, 100, next.record().Cursor)
	// 99 was the head until an event followed, so a progress message may have named it.
	for cursor, first := range map[int64]int64{1: 1, 99: 100, 100: 100} {
		require.Equal(t, first, w.subscribeAt(t, cursor).record().Cursor)
	}
}

func TestASeqThatLooksLikeATimeSkipsNothing(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]model.Seq{"a time just after its event's": 1.7e15, "a time in the future": 5e15} {
		t.Run(name, func(t *testing.T) {
			w := startWorld(t)
			times := w.jumpTo(t, next)
			require.Equal(t, next+1, w.subscribeAt(t, next+1).record().Cursor)
			require.Equal(t, next+2, w.subscribeAt(t, times.Micros(next+2)).record().Cursor, "a real time is still one")
		})
	}
	w := startWorld(t)
	w.jumpTo(t, 5e15)
	w.log.trim(5e15 + 2)
	for _, cursor := range []int64{5e15 + 1, 5e15 - 9} {
		w.subscribeAt(t, cursor).expectFailure("OutdatedCursor", ws.StatusPolicyViolation)
	}
}
