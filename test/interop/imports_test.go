//go:build interop

package interop

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// The reference host neither streams nor lists these imports.
func TestAnImportIntoAnActiveAccountReachesApps(t *testing.T) {
	n := startNetworkWith(t, 1, []string{"--sweep-interval", "10s"})
	app := startNode(t, "copy.js", n.nodes[0].URL)
	// The imported head has no signature that a #sync could show, so apps are warned until the next commit.
	requireWarnedAndThenMended := func(t *testing.T, s *session) {
		warned := func() bool { return n.feed.History().Of(s.DID, harness.Account).Last().Status == "desynchronized" }
		require.Eventually(t, warned, 4*time.Minute, time.Second)
		n.feed.AwaitHead(t, s.DID, s.post("last"))
		n.awaitTrueCopy(t, app, s.DID)
		n.feed.Await(t, "the warning's end", func(harness.History) bool { return !warned() })
	}
	var stories sync.WaitGroup
	defer stories.Wait()
	tell := func(name string, story func(*testing.T, *session)) {
		stories.Go(func() { t.Run(name, func(t *testing.T) { story(t, n.createAccount(t, n.hosts[0], name)) }) })
	}
	tell("putback", func(t *testing.T, s *session) {
		s.post("first")
		earlier := s.export()
		s.post("second")
		s.settle()
		s.call("com.atproto.repo.importRepo", earlier, nil)
		requireWarnedAndThenMended(t, s)
	})
	tell("olderfirst", func(t *testing.T, s *session) {
		moved := s.registerAt(n.hosts[1])
		s.post("first") // so the new host's empty tree is the older
		s.settle()
		whole := s.export()
		s.handOver(moved)
		moved.activate()
		s.deactivate()
		time.Sleep(4 * time.Second)
		moved.call("com.atproto.repo.importRepo", whole, nil)
		requireWarnedAndThenMended(t, moved)
		require.Equal(t, harness.Sync, n.feed.History().Of(s.DID, harness.Commit, harness.Sync).Last().Type)
	})
}
