//go:build regress

package stores

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/testkit"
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

// A relay that cannot write the lease would go unseen by its original, so it deletes nothing.
func TestABucketThatIsFullAtARestartGetsRoomBack(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_RETENTION=20s")
	server := w.withBucket()
	n := w.add()
	secret := w.send(1, 500)
	w.relayed()
	w.await(archived)
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "QuotaExceeded", func(r *http.Request) bool { return r.Method == http.MethodPut }))
	w.restart(n)
	w.await(func(c wire.Cluster) bool { return c.Trimmed > 0 })
	w.await(hasProblem("raise its quota"))
	var broken error
	if server.Holds(t, secret) {
		broken = errors.New("the expired segment is still there")
	}
	testkit.OpenBug(t, "X14", broken)
}
