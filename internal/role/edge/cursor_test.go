package edge

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestATimeInsideAJumpGoesOnWithANotice(t *testing.T) {
	t.Parallel()
	for _, lenient := range []bool{false, true} {
		w := startWorld(t, func(s *setup) { s.ContinueExpired = lenient })
		w.emit(t, w.commit(w.accounts[0], 2, 100))
		until := testTimes.Micros(1) / 1000 * 1000
		from := until - 5000
		w.log.mu.Lock()
		w.log.bounds.Jumps = []model.Jump{{Next: 1, FromMicros: from, UntilMicros: until}}
		w.log.mu.Unlock()
		for _, cursor := range []int64{from, from + 1, from + 1000, until - 1, until} {
			l := w.listen(t, fmt.Sprint("/subscribe?cursor=", cursor), "")
			if cursor != from && cursor != until {
				require.Equal(t, "OutdatedCursor", l.record().Info.Name)
			}
			l.expect(w.records(t, 0), nil)
		}
	}
}

func TestACursorAmongJumpsThatAreNoLongerListedGoesOnWithANotice(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	w.emit(t, w.commit(w.accounts[0], 1, 100))
	w.jumpTo(t, 100)
	w.log.mu.Lock()
	w.log.bounds.Jumps, w.log.bounds.Unrecorded = make([]model.Jump, model.MaxJumps), 99
	w.log.mu.Unlock()
	l := w.subscribeAt(t, 50)
	require.Equal(t, "OutdatedCursor", l.record().Info.Name)
	require.EqualValues(t, 100, l.record().Cursor)
	require.EqualValues(t, 100, w.subscribeAt(t, 100).record().Cursor)
}
