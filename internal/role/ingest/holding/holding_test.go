package holding

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type rig struct {
	*Pool
	holders []*Holder
	evicted []int
}

// newRig gives each of its holders some bytes of a pool of 1000.
func newRig(t *testing.T, holdings ...int64) *rig {
	r := &rig{Pool: NewPool(1000)}
	for i, bytes := range holdings {
		h := r.NewHolder(func() {
			r.evicted = append(r.evicted, i)
			r.holders[i].Add(-r.holders[i].bytes.Load())
		})
		r.holders = append(r.holders, h)
		if !h.TryTake(bytes) {
			h.Add(bytes)
		}
	}
	go func() { _ = r.Run(t.Context(), func() []*Holder { return r.holders }) }()
	return r
}

func TestSmallRequestsPassWhileLargeOnesWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 420, 420, 0)
		require.False(t, r.holders[2].TryTake(10))
		r.holders[2].Prove()
		require.False(t, r.holders[2].TryTake(100))
		require.True(t, r.holders[2].TryTake(10))
	})
}

func TestAProvenHolderOutlastsASmallerOneThatIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 400, 200, 200)
		r.holders[0].Prove()
		time.Sleep(time.Minute)
		synctest.Wait()
		require.ElementsMatch(t, []int{1, 2}, r.evicted)
	})
}

func TestTheLargestAndThenTheLatestHoldersGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 20, 200, 200, 200, 300, 0)
		began := time.Now()
		require.NoError(t, r.holders[5].Take(t.Context(), 100))
		require.Equal(t, sweepInterval, time.Since(began))
		require.Equal(t, []int{4, 3}, r.evicted)
		require.EqualValues(t, 520, r.Used())
	})
}

func TestBytesThatPassThroughAreNoReasonToEvict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 300, 300, 350)
		time.Sleep(sweepInterval / 2)
		r.holders[2].Add(-350)
		r.holders[2].Add(350)
		time.Sleep(sweepInterval)
		synctest.Wait()
		require.Equal(t, []int{1}, r.evicted)
	})
}
