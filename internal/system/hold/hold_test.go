package hold

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestASkipEndsOnlyTheWaitThatWasShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		board := &Board{Log: slog.New(slog.DiscardHandler)}
		skip := func(name string) error { _, err := board.Skip(name); return err }
		require.ErrorIs(t, skip(""), ErrNoWait)
		looks, ended := make(chan Wait), make(chan bool, 1)
		go func() {
			skipped, _ := board.Until(t.Context(), func(context.Context) Wait { return <-looks })
			ended <- skipped
		}()
		see := func(w Wait) { looks <- w; synctest.Wait() }
		silent, rival := Wait{Name: "peer", For: "a peer", SkipIf: "it is lost"}, Wait{For: "a rival to stop"}

		see(silent)
		require.EqualError(t, board.Shown(), "a peer; or, if it is lost, run driftwood cluster skip-recovery peer --yes on this node")
		require.ErrorContains(t, skip("bucket"), `is not "bucket"`)
		require.NoError(t, skip("peer"))
		see(rival)
		require.Equal(t, rival, skip(""))
		see(silent)
		require.Empty(t, ended, "the operator did not know of the rival")

		require.NoError(t, skip(""))
		see(silent)
		require.True(t, <-ended)
		require.NoError(t, board.Shown())
	})
}
