//go:build regress

package restore

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStoppedFeedDoesNotHideThatTheRetentionFalls(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	w.found().flow(head)
	w.stop(store, head)
	w.with(shortRetention).start(head)
	w.awaitHealth(head, http.StatusOK, "too few stores")
	require.NoError(t, w.health(head, http.StatusOK, "the retention falls"))
	require.Contains(t, head.Do(t, "cluster", "status"), "the retention falls")
}
