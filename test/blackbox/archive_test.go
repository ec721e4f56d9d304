package blackbox

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func awaitHealthOf(t *testing.T, n *harness.Node, status int, text string) {
	t.Helper()
	harness.Await(t, func() error { return n.HealthIs(t.Context(), status, text) })
}

func TestAnArchiveIsGivenToOneNodeAtATime(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t)
	nodes := w.startRelayWith(3, quickRewrite)
	history := w.flow(nodes...)
	awaitWindow(t, nodes[0], allRewritten)
	restartWith := func(n *harness.Node, env []string) {
		n.Stop(t)
		n.Env = env
		n.Start(t)
	}
	plain := slices.Clone(nodes[2].Env)
	for _, n := range nodes[:2] {
		restartWith(n, append(n.Env, archiveEnv(server.URL)...))
		awaitHealthOf(t, n, http.StatusOK, "without --archive")
	}
	harness.RequireReplay(t, history, nodes...)
	require.Zero(t, awaitWindow(t, nodes[0], hasProblem("without --archive")).Window.Archived)

	restartWith(nodes[2], slices.Concat(plain, archiveEnv(server.URL)))
	awaitWindow(t, nodes[0], allArchived)
	harness.AwaitHealth(t, nodes...)
	harness.RequireReplay(t, history, nodes...)

	restartWith(nodes[2], plain)
	awaitHealthOf(t, nodes[2], http.StatusServiceUnavailable, "cannot read the archived part")
}

func TestRedactionErasesEveryVersionOrSaysThatItCannot(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	server.KeepVersions(t)
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool { return r.URL.Query().Has("versionId") }))
	w := newWorld(t)
	n := w.startRelayWith(1, archiveEnv(server.URL)...)[0]
	secret := w.authors[0].link(t)
	w.flow(n)
	awaitWindow(t, n, allArchived)

	_, err := n.Try(t, "accounts", "redact", w.authors[0].DID, "--yes")
	require.ErrorContains(t, err, "not erased")
	require.True(t, server.Holds(t, secret))
	awaitHealthOf(t, n, http.StatusOK, "old versions")

	server.SetFault(nil)
	awaitWindow(t, n, func(c wire.Cluster) bool { return c.Window.Erased == 1 })
	require.False(t, server.Holds(t, secret))

	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool { return r.Method == http.MethodPut }))
	w.authors[1].link(t)
	awaitHealthOf(t, n, http.StatusOK, "archiving fails")
}
