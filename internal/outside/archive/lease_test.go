package archive

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
)

const absentMember = 7

// shelf is a bucket that takes a while to answer.
type shelf struct {
	Bucket
	objects *sync.Map
	quota   *atomic.Bool // makes it full for all
}

func (s shelf) String() string { return "shelf/" }

func (s shelf) Get(_ context.Context, name string, _, _ int64) ([]byte, error) {
	defer time.Sleep(30 * time.Millisecond)
	if data, found := s.objects.Load(name); found {
		return bytes.Clone(data.([]byte)), nil
	}
	return nil, bucket.ErrNotFound
}

func (s shelf) Put(_ context.Context, name string, data []byte) error {
	if s.quota.Load() {
		return io.ErrShortWrite
	}
	s.objects.Store(name, data)
	return nil
}

func (s shelf) Delete(_ context.Context, name string) error { s.objects.Delete(name); return nil }

func newShelf() shelf { return shelf{objects: new(sync.Map), quota: new(atomic.Bool)} }

func (s shelf) open(history model.Seq) *Archive {
	a := &Archive{Bucket: s, Cluster: func() uint64 { return 1 }, Lease: &Lease{History: func() model.Seq { return history }, Met: func(model.Seq) {},
		Away: func(id model.NodeID) bool { return id <= absentMember }}}
	a.access.Store(&model.ArchiveAccess{ID: 1})
	s.objects.Store(markerName, a.marker(1, 0))
	return a
}

// run starts the stores of a history, each at another moment.
func (s shelf) run(t *testing.T, history model.Seq, count int, random *rand.Rand) (stores []*Archive, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for range count {
		a := s.open(history)
		stores = append(stores, a)
		running.Go(func() { a.KeepLease(ctx) })
		time.Sleep(time.Duration(random.IntN(3)*random.IntN(1000)) * time.Millisecond)
	}
	t.Cleanup(running.Wait)
	return stores, cancel
}

func mayDelete(a *Archive) bool {
	return a.Delete(context.Background(), &model.Segment{Last: 100}) == nil
}

func requireNoneDeletes(t *testing.T, span time.Duration, stores ...*Archive) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second) {
		require.Zero(t, model.Count(stores, mayDelete))
	}
}

func TestOnlyAHistoryThatRunsAloneDeletes(t *testing.T) {
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			s, random, count := newShelf(), rand.New(rand.NewPCG(seed, 0)), 1+int(seed%3)*2
			_, stop := s.run(t, 5, count, random)
			time.Sleep(10 * time.Second)
			stop()
			original, _ := s.run(t, 10, count, random)
			time.Sleep(25 * time.Second)
			require.Equal(t, count, model.Count(original, mayDelete), "a restart makes no rival")

			copies, stop := s.run(t, 20, count, random)
			requireNoneDeletes(t, time.Minute, copies...)
			stop()
			require.Equal(t, count, model.Count(original, func(a *Archive) bool { return a.Access().Rival }))
			if seed == 0 {
				requireNoneDeletes(t, RivalTime-time.Minute, original...)
				time.Sleep(2 * time.Minute)
				require.True(t, mayDelete(original[0]))
			}
		})
	}
}

func TestAHistoryThatCannotWriteTheLeaseDeletesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, random := newShelf(), rand.New(rand.NewPCG(1, 0))
		_, stop := s.run(t, 5, 1, random)
		time.Sleep(time.Minute)
		s.quota.Store(true)
		stop()
		restarted, _ := s.run(t, 10, 1, random)
		copies, stop := s.run(t, 20, 1, random)
		requireNoneDeletes(t, 10*time.Minute, restarted[0], copies[0])
		require.ErrorContains(t, restarted[0].Lease.Fault(), "raise its quota")
		require.ErrorIs(t, restarted[0].Lease.Fault(), ErrNoLease)
		stop()
		s.quota.Store(false)
		time.Sleep(25 * time.Second)
		require.True(t, mayDelete(restarted[0]))
	})
}

func TestAMemberThatMissedAJumpAndReachesOnlyTheBucketIsNoRival(t *testing.T) {
	for asker, rivals := range map[model.NodeID]int{absentMember: 0, absentMember + 1: 3} {
		synctest.Test(t, func(t *testing.T) {
			s := newShelf()
			stores, _ := s.run(t, 20, 3, rand.New(rand.NewPCG(1, 0)))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for range s.open(0).AskLater(ctx, asker) {
				if rivals > 0 {
					require.Zero(t, model.Count(stores, mayDelete))
				}
			}
			time.Sleep(25 * time.Second)
			require.Equal(t, rivals, model.Count(stores, func(a *Archive) bool { return a.Access().Rival }))
			require.Equal(t, len(stores)-rivals, model.Count(stores, mayDelete))
		})
	}
}

func TestMembersThatAreCutOffWaitWithoutStoppingExpiry(t *testing.T) {
	for seed := range uint64(24) {
		synctest.Test(t, func(t *testing.T) {
			s, random := newShelf(), rand.New(rand.NewPCG(seed, 0))
			stores, _ := s.run(t, 20, 1+int(seed%3), random)
			time.Sleep(time.Second)
			ctx, cancel := context.WithCancel(t.Context())
			var askers sync.WaitGroup
			defer askers.Wait()
			defer cancel()
			for i := range 1 + seed%4 {
				askers.Go(func() {
					for range s.open(0).AskLater(ctx, model.NodeID(1+i)) {
						continue
					}
					assert.Error(t, ctx.Err(), "it must not start")
				})
				time.Sleep(time.Duration(random.IntN(2)*random.IntN(2000)) * time.Millisecond)
			}
			time.Sleep(time.Minute)
			require.Equal(t, len(stores), model.Count(stores, mayDelete), "seed %d", seed)
		})
	}
}

func TestAFullBucketGetsRoomBackUntilAnotherHistoryStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, random := newShelf(), rand.New(rand.NewPCG(1, 0))
		original, _ := s.run(t, 10, 3, random)
		time.Sleep(time.Minute)
		s.quota.Store(true)
		time.Sleep(time.Minute)
		require.Equal(t, 3, model.Count(original, mayDelete))
		for _, history := range []model.Seq{20, 30} { // the copy is restarted
			copies, stop := s.run(t, history, 1, random)
			requireNoneDeletes(t, 5*time.Second, copies...)
			requireNoneDeletes(t, 6*time.Minute, append(copies, original...)...)
			require.Error(t, copies[0].Lease.Fault())
			require.Error(t, original[0].Lease.Fault())
			stop()
		}
	})
}

func TestOnlyALaterHistoryThatAnswersIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShelf()
		// Each of three nodes asks for a minute.
		lastAnswers := func() (last [3]Answer, waiting [3]bool) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var nodes sync.WaitGroup
			for i := range last {
				nodes.Go(func() {
					for answer := range s.open(0).AskLater(ctx, model.NodeID(absentMember+1+i)) {
						last[i] = answer
					}
					waiting[i] = ctx.Err() != nil
				})
			}
			nodes.Wait()
			return last, waiting
		}
		_, stop := s.run(t, 20, 1, rand.New(rand.NewPCG(1, 0)))
		time.Sleep(time.Second)
		require.Zero(t, s.open(0).HistoryAfter(t.Context(), 20))
		require.EqualValues(t, 20, s.open(0).HistoryAfter(t.Context(), 10))

		time.AfterFunc(20*time.Second, stop)
		last, waiting := lastAnswers()
		require.Equal(t, [3]Answer{Runs, Runs, Runs}, last)
		require.Equal(t, [3]bool{true, true, true}, waiting, "it may only be restarting")

		_, waiting = lastAnswers()
		require.Zero(t, waiting, "a snapshot of the folder has been put back")
	})
}
