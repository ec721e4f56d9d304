package bucket_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/test/fakebucket"
)

// checkDirect holds for every S3 server. Only one that checks signatures can fail it for those.
func checkDirect(t *testing.T, endpoint string) {
	b := open(t, endpoint, "s3://archive/a b+c/é=&")
	for _, name := range []string{"one", "x/two"} {
		require.NoError(t, b.Put(t.Context(), name, []byte(name)))
	}
	for _, name := range []string{"one", "x/two", "one"} {
		data, err := b.Get(t.Context(), name, 1, 100)
		require.NoError(t, err)
		require.Equal(t, name[1:], string(data))
	}
	require.EqualValues(t, 1, b.Detours(), "only the first read needs the SDK")
	_, err := b.Get(t.Context(), "none", 0, 1)
	require.ErrorIs(t, err, bucket.ErrNotFound)
}

func TestReadsGoDirectlyOnceOneHasSucceeded(t *testing.T) { checkDirect(t, fakebucket.Start(t).URL) }

func TestAServerThatRefusesDirectReadsGetsNoMore(t *testing.T) {
	server := fakebucket.Start(t)
	b := open(t, server.URL, "s3://archive")
	require.NoError(t, b.Put(t.Context(), "a", []byte("whole")))
	var refused atomic.Int64
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "RequestTimeTooSkewed", func(r *http.Request) bool {
		return !strings.Contains(r.UserAgent(), "aws-sdk") && refused.Add(1) > 0
	}))
	for range 5 {
		data, err := b.Get(t.Context(), "a", 1, 2)
		require.NoError(t, err)
		require.Equal(t, "ho", string(data))
	}
	require.EqualValues(t, 1, refused.Load())
	require.EqualValues(t, 5, b.Detours())
}

func TestADirectReadCountsAsATry(t *testing.T) {
	server := fakebucket.Start(t)
	b := open(t, server.URL, "s3://archive")
	require.NoError(t, b.Put(t.Context(), "a", []byte("whole")))
	_, err := b.Get(t.Context(), "a", 0, 1)
	require.NoError(t, err)
	var tries atomic.Int64
	server.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", func(*http.Request) bool { return tries.Add(1) > 0 }))
	_, err = b.Get(t.Context(), "a", 0, 1)
	require.ErrorContains(t, err, "SlowDown")
	require.EqualValues(t, 3, tries.Load())
	require.EqualValues(t, 2, b.Detours())
}
