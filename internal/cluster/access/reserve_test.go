package access

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAFewAddressesCannotSpendAllStrangersReads(t *testing.T) {
	onRelay(t, 2, func(r *relay) {
		reads := func(i int) (count int) {
			pass := r.admit(i%2, Feed, fmt.Sprint("192.0.2.", i), "")
			time.Sleep(3 * reportInterval) // an idle node has no totals, and the reads below take no time
			defer pass.Leave()
			for ; ChargeBucket(pass.Context()) == nil; count += 1000 {
				pass.Charge(model.BucketRequests, 999)
				pass.gate.anonymous.charge(model.BucketRequests, 999, time.Now)
			}
			return count
		}
		require.Equal(t, []int{20e6, 20e6}, []int{reads(0), reads(1)}, "the defaults")
		for i := 2; i < 32; i++ {
			require.Equal(t, 10_000, reads(i))
		}
	})
}
