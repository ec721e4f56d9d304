package blackbox

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// The state that is put back knows a segment and an extent, and both have been rewritten and deleted since.
func TestAnOlderStateKeepsTheEventsThatWereRewrittenSince(t *testing.T) {
	t.Parallel()
	for _, archived := range []bool{false, true} {
		t.Run(fmt.Sprint("archived=", archived), func(t *testing.T) {
			t.Parallel()
			server, env, settled := fakebucket.Start(t), []string{quickRewrite}, allRewritten
			if archived {
				env, settled = archiveEnv(server.URL), allArchived
			}
			w := newWorld(t)
			nodes := w.startRelayWith(1, env...)
			n, culprit := nodes[0], w.authors[0]
			held := func(hash []byte) bool { return storesHold(t, nodes, hash) || server.Holds(t, hash) }
			secret, innocent := culprit.link(t), w.authors[1].link(t)
			w.flow(n)
			awaitWindow(t, n, settled)

			n.Env = append(n.Env, "DRIFTWOOD_REWRITE_AFTER=10m")
			restart(t, n)
			saved := w.flow(n)
			n.Stop(t)
			state, outdated := filepath.Join(n.Data, "sequencer"), filepath.Join(t.TempDir(), "outdated")
			require.NoError(t, os.CopyFS(outdated, os.DirFS(state)))
			n.Start(t)
			// The older state does not know this host, and so does not read it again.
			newcomer := &author{Account: atptest.NewAccount("newcomer"), host: harness.NewHost(t)}
			w.directory.Publish(newcomer.DID, newcomer.Document(newcomer.host.URL))
			w.authors = []*author{newcomer}
			harness.AwaitHealth(t, n)
			w.announce(n)
			future := newcomer.link(t)
			lost := w.flow(n)
			n.Env = append(n.Env, "DRIFTWOOD_REWRITE_AFTER=2s")
			restart(t, n)
			n.GiveWord(t)
			n.Do(t, "accounts", "redact", culprit.DID, "--yes")
			awaitWindow(t, n, settled)
			redacted := requireRedacted(t, n, lost, culprit.DID, 3)[:len(saved)]
			require.True(t, held(future) && !held(secret))

			n.Stop(t)
			require.NoError(t, os.RemoveAll(state))
			require.NoError(t, os.Rename(outdated, state))
			_, err := harness.Run(t, nil, "restore", "--data", n.Data)
			require.NoError(t, err)
			n.Start(t)
			awaitWindow(t, n, func(c wire.Cluster) bool { return c.Window.UnknownFiles > 0 })
			require.True(t, held(future))
			n.GiveWord(t)
			n.Do(t, "accounts", "redact", newcomer.DID, "--yes")
			require.False(t, held(future))
			restart(t, n)
			require.Equal(t, redacted, harness.Subscribe(t, n.URL, 0).Await(t, "the saved events", func(h harness.History) bool { return len(h) >= len(saved) })[:len(saved)])
			require.True(t, held(innocent) && !held(secret))
			harness.Subscribe(t, n.URL, lost.Last().Seq).AwaitRefusal(t, "OutdatedCursor")
		})
	}
}
