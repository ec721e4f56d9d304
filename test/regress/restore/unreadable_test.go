//go:build regress

package restore

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
)

func TestAnUnknownObjectThatCannotBeReadIsNamedAndStopsNoExpiry(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t, 1, append(archiveEnv(server), "DRIFTWOOD_RETENTION=40s")...).found()
	n := w.nodes[0]
	w.flow(n)
	w.awaitFiles(allArchived)
	backup := w.backup()
	w.flow(n)
	w.awaitFiles(allArchived)
	objects := w.objects(server)
	oldest, unknown := objects[0], objects[len(objects)-1]
	server.SetFault(fakebucket.RefuseIf(http.StatusInternalServerError, "InternalError", func(r *http.Request) bool {
		return r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, unknown)
	}))
	w.goBack(n, backup)
	w.start(n)
	w.awaitStatus(n, func(c wire.Cluster) bool {
		return slices.ContainsFunc(c.Window.Problems, func(p string) bool { return strings.Contains(p, "cannot be read") && strings.Contains(p, unknown) })
	})
	w.awaitStatus(n, func(wire.Cluster) bool { return !slices.Contains(w.objects(server), oldest) })
}
