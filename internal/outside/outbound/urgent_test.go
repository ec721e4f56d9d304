package outbound

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnUrgentDialPassesTheLine(t *testing.T) {
	c := New(Config{})
	require.True(t, c.dials.TryAcquire(newDials))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	require.NoError(t, c.admitDial(Urgently(ctx)))
	require.ErrorIs(t, c.admitDial(ctx), context.DeadlineExceeded)
}
