//go:build interop

package interop

import (
	"errors"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestDashboardShowsWhatEachKeyCostsAndRevokesOne(t *testing.T) {
	r := startSmallRelay(t)
	r.Do(t, "plans", "set", "paid", "--connections", "7", "--rate", "2MB/s")
	key := strings.TrimSpace(r.Do(t, "keys", "add", "acme", "--plan", "paid"))
	r.Do(t, "keys", "add", "site", "--follow")
	list := func(authorization string) error {
		return harness.Call(t, r.URL, authorization, "com.atproto.sync.listHosts", nil, nil)
	}
	require.NoError(t, list("Bearer "+key))
	require.NoError(t, list(""))
	conn, _, _, err := ws.Dial(t.Context(), "ws://"+r.Listen+"/subscribe?key="+key)
	require.NoError(t, err)
	defer conn.Close()

	p := openDashboard(t, r.Node)
	p.await("#plans", "anonymous", "20,000,000/day", "paid", "2 MB/s")
	p.await("#keys", "acme", "paid", "site", "follower")
	p.await("#consumers", "key acme")
	p.await("#usage", "acme", "anonymous")
	require.NotContains(t, p.text("body"), key)

	p.fill("#key", "acm")
	harness.Await(t, func() error {
		if shown := p.text("#usage") + p.text("#keys"); strings.Contains(shown, "anonymous") || strings.Contains(shown, "site") {
			return errors.New(shown)
		}
		return nil
	})
	p.act("#keys [data-action=revokeKey]", "again", "acme")
	p.await("#notice", "Revoked acme")
	p.await("#keys", "revoked")
	p.await("#consumers", "Nobody is reading")
	require.ErrorContains(t, list("Bearer "+key), "InvalidKey")
}
