package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/files"
)

func TestLookupsInFlightFollowTheProcesssBudget(t *testing.T) {
	calls := files.Shares().Calls
	var arrived atomic.Int64
	release := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/export" {
			arrived.Add(1)
			<-release
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	defer server.Close()
	client, err := New(Config{URLs: []string{server.URL}})
	require.NoError(t, err)
	var lookups sync.WaitGroup
	defer lookups.Wait()
	defer close(release)
	for i := range calls {
		lookups.Go(func() { _, _ = client.Resolve(t.Context(), fmt.Sprintf("did:plc:%024d", i)) })
	}
	require.Eventually(t, func() bool { return arrived.Load() >= int64(calls*3/4) }, time.Minute, time.Millisecond)
	require.NoError(t, client.Probe(t.Context()), "the change feed has a connection")
}
