package edge

import (
	"fmt"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestATimeInsideAJumpIsNeverPassedInSilence(t *testing.T) {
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
			switch {
			case cursor == from || cursor == until:
			case lenient || cursor == from+1000:
				require.Equal(t, "OutdatedCursor", l.record().Info.Name)
			default:
				l.expectFailure("OutdatedCursor", ws.StatusPolicyViolation)
				continue
			}
			l.expect(w.records(t, 0), nil)
		}
	}
}
