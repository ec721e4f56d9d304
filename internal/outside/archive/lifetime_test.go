package archive

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func (s shelf) keeping(lifetime time.Duration) shelf {
	s.lifetime = lifetime
	return s
}

func deletesAtAge(a *Archive, age time.Duration) bool {
	return a.DeleteOutlived(context.Background(), &model.Segment{Last: 100}, time.Now().Add(-age)) == nil
}

func TestOnAFullBucketAnyHistoryDeletesWhatHasOutlivedTheLastHolder(t *testing.T) {
	for _, own := range []time.Duration{time.Hour, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			s, random := newShelf(), rand.New(rand.NewPCG(1, 0))
			_, stop := s.run(t, 10, 3, random)
			time.Sleep(10 * time.Second)
			s.quota.Store(true)
			stop()
			for _, history := range []model.Seq{20, 30} {
				restarted, stop := s.keeping(own).run(t, history, 3, random)
				time.Sleep(25 * time.Second)
				for _, a := range restarted {
					require.True(t, deletesAtAge(a, 61*time.Minute))
					require.False(t, deletesAtAge(a, 59*time.Minute))
					require.False(t, mayDelete(a))
				}
				stop()
			}
		})
	}
}

// Histories start, stop and change their lifetimes at random, while the bucket fills and gets room.
func TestNoHistoryDeletesWithoutTheLeaseWhatARunningOneKeeps(t *testing.T) {
	type history struct {
		stores   []*Archive
		stop     func()
		lifetime time.Duration
	}
	deletions := 0
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			s, random := newShelf(), rand.New(rand.NewPCG(seed, 0))
			var running []history
			for step := range 16 {
				switch draw := random.IntN(3); {
				case draw == 0 && len(running) > 0:
					i := random.IntN(len(running))
					running[i].stop()
					running = append(running[:i], running[i+1:]...)
				case draw == 1:
					s.quota.Store(!s.quota.Load())
				default:
					h := history{lifetime: time.Duration(1+random.IntN(3)) * time.Hour}
					h.stores, h.stop = s.keeping(h.lifetime).run(t, model.Seq(10+step), 1+random.IntN(2), random)
					running = append(running, h)
				}
				time.Sleep(time.Duration(3+random.IntN(30)) * time.Second)
				for _, h := range running {
					for _, other := range running {
						require.False(t, deletesAtAge(h.stores[0], other.lifetime-time.Minute), "seed %d, step %d", seed, step)
					}
					if deletesAtAge(h.stores[0], 4*time.Hour) {
						require.False(t, isContested(h.stores[0]))
						deletions++
					}
				}
			}
		})
	}
	require.Greater(t, deletions, 20)
}

func TestALongerLifetimeOnAFullBucketCountsThoughItsHistoryHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, random := newShelf(), rand.New(rand.NewPCG(1, 0))
		_, stop := s.run(t, 10, 1, random)
		time.Sleep(10 * time.Second)
		s.quota.Store(true)
		stop()
		_, stop = s.keeping(2*time.Hour).run(t, 20, 1, random)
		time.Sleep(3 * time.Second)
		stop()
		copies, _ := s.run(t, 30, 1, random)
		time.Sleep(time.Minute)
		require.False(t, deletesAtAge(copies[0], 90*time.Minute))
	})
}
