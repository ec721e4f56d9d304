//go:build regress

package stores

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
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
