//go:build regress

package stores

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func TestABucketThatIsTooFullForTheLeaseSaysSoUntilItTakesIt(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "QuotaExceeded", func(r *http.Request) bool {
		return r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, ".lease")
	}))
	n := w.add()
	secret := w.send(3, 500)
	w.relayed()
	w.await(archived)
	n.Do(t, "accounts", "redact", w.author.DID, "--yes", "--no-wait")
	w.await(func(c wire.Cluster) bool { return strings.Contains(c.Window.Unerasable, "raise its quota") })
	require.True(t, server.Holds(t, secret))
	server.SetFault(nil)
	w.await(func(c wire.Cluster) bool { return c.Window.Erased == 1 && len(c.Window.Problems) == 0 })
	require.False(t, server.Holds(t, secret))
}

// restartedOnAFullBucket has archived one event with a retention, and then restarted with another.
func restartedOnAFullBucket(t *testing.T, before, after string) (w *world, holds func() bool) {
	w = newWorld(t, "DRIFTWOOD_RETENTION="+before)
	server := w.withBucket()
	n := w.add()
	secret := w.send(1, 500)
	w.relayed()
	w.await(archived)
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "QuotaExceeded", func(r *http.Request) bool { return r.Method == http.MethodPut }))
	w.restart(n, "DRIFTWOOD_RETENTION="+after)
	return w, func() bool { return server.Holds(t, secret) }
}

func hasTrimmed(c wire.Cluster) bool { return c.Trimmed > 0 }

// X14.
func TestABucketThatIsFullAtARestartGetsRoomBack(t *testing.T) {
	w, holds := restartedOnAFullBucket(t, "20s", "20s")
	w.await(hasTrimmed)
	w.eventually("the sweep", func() bool { return !holds() })
}

// It looks just like an image of the disk beside an original that keeps the former retention.
func TestALowerRetentionFreesAFullBucketNoSoonerThanTheFormer(t *testing.T) {
	harness.NeedsSimulation(t)
	began := time.Now()
	w, holds := restartedOnAFullBucket(t, "10m", "20s")
	time.Sleep(time.Until(began.Add(10 * time.Minute)))
	w.await(hasTrimmed)
	w.await(hasProblem("raise its quota"))
	require.True(t, holds())
	time.Sleep(32 * time.Second)
	w.eventually("the sweep", func() bool { return !holds() })
}
