//go:build upgrade

package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestKeysAndPlansAreRefusedUntilEveryNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	nodes := newWorld(t).startOld(seventh, 3)
	first := nodes[0]
	list := func(key string) error {
		return harness.Call(t, first.URL, "Bearer "+key, "com.atproto.sync.listHosts", nil, nil)
	}
	for _, n := range nodes[:2] {
		restartAs(t, n, "")
		harness.AwaitHealth(t, nodes...)
		for _, command := range [][]string{{"keys", "add", "acme"}, {"plans", "set", "anonymous", "--connections", "0"}} {
			harness.Await(t, func() error { // an election may come first
				_, err := first.Try(t, command...)
				if require.Error(t, err); strings.Contains(err.Error(), "upgrade every node first") {
					return nil
				}
				return err
			})
		}
		harness.Await(t, func() error { return list("any") })
	}
	restartAs(t, nodes[2], "")
	harness.Await(t, func() error {
		_, err := first.Try(t, "plans", "set", "anonymous", "--connections", "0")
		return err
	})
	key := strings.TrimSpace(first.Do(t, "keys", "add", "acme"))
	harness.Await(t, func() error { return list(key) })
	require.ErrorContains(t, list("any"), "InvalidKey")
}
