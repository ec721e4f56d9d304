package api_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api"
)

func TestOnlyAPrivateProxyThatIsNotTrustedRaisesAWarning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, func(c *api.Config) { c.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")} })
		forwarded := header("X-Forwarded-For", "198.51.100.7")
		r.get("/", from("10.0.0.1"), forwarded)
		r.get("/", from("192.0.2.1"), forwarded)
		r.get("/", from("10.0.1.1"))
		require.Empty(t, r.Warning())
		r.get("/", from("10.0.1.1"), forwarded)
		require.Regexp(t, "^10.0.1.1 .* --trusted-proxies", r.Warning())
		time.Sleep(61 * time.Minute)
		require.Empty(t, r.Warning())
	})
}
