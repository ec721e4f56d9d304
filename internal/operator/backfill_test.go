package operator_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestStatusAndBackfillShowTheKeptRecords(t *testing.T) {
	t.Parallel()
	const collections = "app.bsky.feed.like,app.bsky.feed.post"
	directory := harness.NewDirectory(t)
	alice := newAuthor(t, directory, "alice")
	n := harness.StartRelay(t, directory.URL, 1, "--keep-records="+collections)[0]
	n.Do(t, "hosts", "add", alice.host.URL)
	awaitOutput(t, n, "Records", "cluster", "status")
	awaitOutput(t, n, alice.DID, "backfill", collections)
	require.Regexp(t, `Records +app.bsky.feed.like, app.bsky.feed.post: [1-9]\d* rows`, n.Do(t, "cluster", "status"))
}

func TestBackfillSaysWhyItWaits(t *testing.T) {
	t.Parallel()
	var plans atomic.Int32
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if strings.HasSuffix(r.URL.Path, "planSnapshot") && plans.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"error": "Unavailable", "message": "a file is being mended"}`)
			return
		}
		fmt.Fprint(w, "{}")
	}))
	defer relay.Close()
	output, err := harness.Run(t, nil, "backfill", "app.bsky.feed.post", "--url", relay.URL)
	require.NoError(t, err)
	require.Contains(t, output, "a file is being mended")
}
