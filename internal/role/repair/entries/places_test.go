package entries

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/testkit"
)

func TestLongEntriesOfManyHostsLeaveAnotherAPlace(t *testing.T) {
	var waited error
	synctest.Test(t, func(t *testing.T) {
		p := newPlaces()
		for range firstJobs + furtherJobs {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, _ = p.forHost().take(ctx)
			cancel()
		}
		require.False(t, p.wanted())
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, waited = p.forHost().take(ctx)
	})
	testkit.OpenBug(t, "V34", waited)
}
