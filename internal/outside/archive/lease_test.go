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

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
)

// shelf is a bucket that takes a while to answer.
type shelf struct {
	Bucket
	objects *sync.Map
	quota   *atomic.Bool // makes it full for all
	// lifetime is that of the histories which are started on it.
	lifetime time.Duration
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

func newShelf() shelf {
	return shelf{objects: new(sync.Map), quota: new(atomic.Bool), lifetime: time.Hour}
}

// cluster is what a history's state records.
type cluster struct {
	history   model.History
	contested atomic.Bool
}

func (s shelf) open(c *cluster) *Archive {
	a := &Archive{Bucket: s, Cluster: func() uint64 { return 1 }, Lease: &Lease{
		Own: func() model.Lease { return model.Lease{History: c.history, Contested: c.contested.Load()} },
		Contests: func(_ context.Context, lease model.Lease) (bool, error) {
			c.contested.CompareAndSwap(false, lease.Contests(c.history))
			return lease.Contests(c.history), nil
		},
		Expiry: func() Expiry { return Expiry{Lifetime: s.lifetime, Now: time.Now()} },
	}}
	a.access.Store(&model.ArchiveAccess{ID: 1})
	s.objects.Store(markerName, a.marker(1))
	return a
}

func isContested(a *Archive) bool { return a.Lease.Own().Contested }

// run starts the stores of a history, each at another moment.
func (s shelf) run(t *testing.T, first model.Seq, count int, random *rand.Rand) (stores []*Archive, stop func()) {
	history := &cluster{history: model.History{ID: random.Uint64() | 1, Seq: first}}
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

			copies, stop := s.run(t, model.Seq(10+10*(seed%2)), count, random) // two can even jump to the same seq
			requireNoneDeletes(t, time.Minute, copies...)
			require.Equal(t, 2*count, model.Count(append(copies, original...), isContested))
			stop()
			requireNoneDeletes(t, 2*time.Hour, original[0])

			adopted, _ := s.run(t, 21, count, random)
			requireNoneDeletes(t, time.Minute, adopted...) // the original still runs
		})
	}
}

func TestAHistoryThatFindsALaterOneDeletesNothingThoughThatIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, random := newShelf(), rand.New(rand.NewPCG(1, 0))
		_, stop := s.run(t, 20, 1, random)
		time.Sleep(time.Minute)
		stop()
		earlier, stop := s.run(t, 10, 3, random)
		requireNoneDeletes(t, 2*time.Hour, earlier[0])
		newest, err := earlier[0].NewestHistory(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 20, newest.Seq)
		stop()
		adopted, _ := s.run(t, 21, 3, random)
		time.Sleep(25 * time.Second)
		require.Equal(t, 3, model.Count(adopted, mayDelete))
	})
}

func TestALeaseOfVersion5IsReadAndTakenOver(t *testing.T) {
	for first, taken := range map[model.Seq]bool{19: false, 20: true, 21: true} {
		synctest.Test(t, func(t *testing.T) {
			s := newShelf()
			s.objects.Store(leaseName, []byte(`{"history":"20","asker":"3","retaken":true,"draw":"7"}`))
			stores, _ := s.run(t, first, 1, rand.New(rand.NewPCG(1, 0)))
			time.Sleep(25 * time.Second)
			require.Equal(t, taken, mayDelete(stores[0]))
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
