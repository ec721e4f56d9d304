package access

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// lapse returns a connection that has lapsed, and how to revive it.
func (r *relay) lapse(node int, secret string) (old *Pass, revive func()) {
	var alive atomic.Bool
	old = r.admit(node, Feed, stranger, secret)
	old.LapsesIf(func() bool { return !alive.Load() })
	time.Sleep(3 * reportInterval)
	return old, func() { alive.Store(true) }
}

func TestARevivalAtAnyMomentSparesTheSuccessor(t *testing.T) {
	for from := range 2 {
		for after := time.Duration(0); after < 3*reportInterval; after += reportInterval / 8 {
			onRelay(t, 2, func(r *relay) {
				secret := r.key("one", model.Quotas{Connections: quota(1)})
				old, revive := r.lapse(from, secret)
				successor := r.admit(1-from, Feed, stranger, secret)
				time.Sleep(after)
				revive()
				time.Sleep(10 * reportInterval)
				require.NoError(r.t, successor.ctx.Err(), "from node %d, after %s", from, after)
				require.Error(r.t, old.ctx.Err())
			})
		}
	}
}

func TestARevivedConnectionWithNoSuccessorCountsAgain(t *testing.T) {
	onRelay(t, 2, func(r *relay) {
		secret := r.key("one", model.Quotas{Connections: quota(1)})
		old, revive := r.lapse(0, secret)
		revive()
		time.Sleep(5 * reportInterval)
		require.Equal(r.t, http.StatusTooManyRequests, r.status(1, Feed, stranger, secret))
		require.NoError(r.t, old.ctx.Err())
	})
}
