package extent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestATailHoldsLittleAndIsGivenUpWhenLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 100
		ended := false
		followed := &tail{end: func() { ended = true }, grown: make(chan struct{})}
		r := Reader{ranking: new(ranking), tails: tails{limit: 3 * size, byExtent: map[model.ExtentID]*tail{0: followed}}}
		at := func(i uint32) model.Location { return model.Location{Offset: i * size, Length: size} }
		add := func(i uint32) bool {
			return r.tails.add(followed, &AppendRequest{At: at(i), Payload: make([]byte, size)})
		}
		for i := range uint32(50) {
			require.True(t, add(i))
			require.NotNil(t, r.await(t.Context(), followed, at(i), time.Now()))
		}
		require.Less(t, len(followed.records), 10)

		time.AfterFunc(minLivePatience/2, func() { add(50) })
		require.NotNil(t, r.await(t.Context(), followed, at(50), time.Now()))
		require.False(t, ended)
		began := time.Now()
		require.Nil(t, r.await(t.Context(), followed, at(51), began))
		require.WithinDuration(t, began.Add(minLivePatience), time.Now(), time.Millisecond)
		require.True(t, ended)

		require.Equal(t, []bool{true, true, false}, []bool{add(51), add(52), add(53)})
		r.tails.retire(0, followed, r.repeats.wasted)
		time.Sleep(tailRest)
		synctest.Wait()
		require.Empty(t, r.tails.byExtent)
		require.Zero(t, r.tails.unasked)
	})
}
