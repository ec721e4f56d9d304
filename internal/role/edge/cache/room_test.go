package cache

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/extent"
)

func TestTheRoomFollowsTheSpeedOfHistoryAndNotASilentStore(t *testing.T) {
	r := newRoom(64 * pieceBytes)
	// round fills the room with pieces, which share a link.
	round := func(piecesASecond float64, err error) time.Duration {
		places := make([]*place, r.limit/pieceBytes)
		for i := range places {
			places[i], _ = r.enter(t.Context(), pieceBytes, false)
		}
		took := time.Duration(float64(len(places)) / piecesASecond * float64(time.Second))
		for _, p := range places {
			r.note(p, took, err)
			r.leave(p)
		}
		return took
	}
	round(1, context.DeadlineExceeded)
	require.Equal(t, r.most, r.limit)
	round(1, extent.ErrSlow)
	require.LessOrEqual(t, r.limit, r.most/8)
	for _, speed := range []float64{4, 1, 8} {
		for range 4 {
			round(speed, nil)
		}
		require.InDelta(t, promptRead, round(speed, nil), float64(promptRead/2))
	}
	for range 3 {
		round(1000, nil)
	}
	require.Equal(t, r.most, r.limit)
}

func TestAPieceThatGivesUpOrIsHugeHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRoom(leastRoom)
		first, _ := r.enter(t.Context(), pieceBytes, false)
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go r.enter(brief, 10*leastRoom, false) //nolint:errcheck // it gives up
		synctest.Wait()
		second, err := r.enter(t.Context(), pieceBytes, false)
		require.NoError(t, err)
		require.Error(t, brief.Err(), "it has waited its turn")
		r.leave(first)
		r.leave(second)
		_, err = r.enter(t.Context(), 10*leastRoom, false)
		require.NoError(t, err)
	})
}

func TestWhatAMovedConsumerHasMissedWaitsForNoReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRoom(64 * pieceBytes)
		r.note(new(place), time.Minute, extent.ErrSlow)
		for range 10 {
			go r.enter(t.Context(), pieceBytes, false) //nolint:errcheck // most end with the test
		}
		synctest.Wait()
		require.True(t, r.isTight())
		_, err := r.enter(t.Context(), pieceBytes, true)
		require.NoError(t, err)
	})
}
