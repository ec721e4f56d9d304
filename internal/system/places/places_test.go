package places

import (
	"context"
	"crypto/rand"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/wait"
)

func TestTheOldestGivesWayOnlyToOneWhoWaitsAndOnlyAfterItsGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, evicted := New(2, time.Second), make(chan int, 9)
		take := func(ctx context.Context, id int) (waited time.Duration, err error) {
			start := time.Now()
			gone, evict := context.WithCancel(t.Context())
			place, err := p.Take(ctx, func() { evicted <- id; evict() })
			if err == nil {
				context.AfterFunc(gone, place.Leave)
			}
			return time.Since(start), err
		}
		for id, want := range []time.Duration{0, 0, time.Second, 0} {
			waited, err := take(t.Context(), id)
			require.NoError(t, err)
			require.Equal(t, want, waited)
		}
		require.Equal(t, []int{0, 1}, []int{<-evicted, <-evicted})

		hasty, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := take(hasty, 4)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(time.Hour)
		require.Empty(t, evicted)
	})
}

func TestOneThatKeepsMovingKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, start := New(1, time.Second), time.Now()
		evicted := make(chan time.Time, 1)
		place, err := p.Take(t.Context(), func() { evicted <- time.Now() })
		require.NoError(t, err)
		go func() { _, _ = p.Take(t.Context(), nil) }()
		from := place.Reading(rand.Reader)
		for range 10 {
			time.Sleep(900 * time.Millisecond)
			_, err = from.Read(make([]byte, progress))
			require.NoError(t, err)
		}
		require.Equal(t, 10*time.Second, (<-evicted).Sub(start))
		place.Leave()
		synctest.Wait()
	})
}

func TestAsManyGiveWayAsALargeOneNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, start, evicted := New(10, time.Second), time.Now(), 0
		for range 5 {
			gone, evict := context.WithCancel(context.Background())
			context.AfterFunc(gone, p.TryTakeMany(2, func() { evicted++; evict() }).Leave)
		}
		require.Nil(t, p.TryTakeMany(1, nil))
		_, err := p.TakeMany(t.Context(), 5, nil)
		require.NoError(t, err)
		require.Equal(t, time.Second, time.Since(start))
		require.Equal(t, 3, evicted)
	})
}

func TestAClientThatHoldsMostGivesWayHoweverItMovesAndQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(4, time.Second)
		greedy, other := netip.MustParsePrefix("192.0.2.1/32"), netip.MustParsePrefix("192.0.2.2/32")
		var all sync.WaitGroup
		t.Cleanup(all.Wait)
		var evicted atomic.Int32
		for range 200 {
			all.Go(func() {
				ctx, evict := context.WithCancel(t.Context())
				defer evict()
				if place, err := p.TakeFor(ctx, greedy, func() { evicted.Add(1); evict() }); err == nil {
					defer place.Leave()
					for wait.Sleep(ctx, 300*time.Millisecond) {
						place.Moved(progress)
					}
				}
			})
		}
		time.Sleep(time.Minute)
		require.Zero(t, evicted.Load())
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		for _, want := range []error{nil, nil, context.DeadlineExceeded} {
			_, err := p.TakeFor(ctx, other, func() {})
			require.Equal(t, want, err)
		}
		require.EqualValues(t, 2, evicted.Load())
	})
}
