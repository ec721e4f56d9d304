package archive_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/test/fakebucket"
)

func open(t *testing.T, server *fakebucket.Server, cluster uint64) *archive.Archive {
	fakebucket.Setenv(t, server.URL)
	b, err := bucket.Open(t.Context(), "s3://archive/relay")
	require.NoError(t, err)
	return &archive.Archive{Bucket: b, Cluster: func() uint64 { return cluster }}
}

func TestAPrefixIsClaimedWithoutAConditionalWrite(t *testing.T) {
	server := fakebucket.Start(t)
	server.SetFault(fakebucket.LikeBackblaze)
	_, err := open(t, server, 1).Identify(t.Context(), false)
	require.ErrorIs(t, err, bucket.ErrNotFound, "an edge writes nothing")
	id, err := open(t, server, 1).Identify(t.Context(), true)
	require.NoError(t, err)
	_, err = open(t, server, 2).Identify(t.Context(), true)
	require.ErrorContains(t, err, "belongs to cluster")
	again, err := open(t, server, 1).Identify(t.Context(), true)
	require.NoError(t, err)
	assert.Equal(t, id, again)
}

func TestAnUploadIsReadBackOnlyFromABucketThatTakesDamage(t *testing.T) {
	for _, checks := range []bool{true, false} {
		var reads atomic.Int32
		var damage atomic.Bool
		server := fakebucket.Start(t)
		server.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodGet {
				reads.Add(1)
			} else if damage.Load() && strings.HasSuffix(r.URL.Path, ".segment") {
				r.Body = io.NopCloser(strings.NewReader("whale"))
			}
			if !checks {
				r.Header.Del("Content-MD5")
			}
			return false
		})
		a := open(t, server, 1)
		require.NoError(t, a.Upload(t.Context(), &model.Segment{ID: 1, Last: 1}, []byte("whole")))
		assert.Equal(t, checks, reads.Load() == 0)
		damage.Store(true)
		assert.Error(t, a.Upload(t.Context(), &model.Segment{ID: 2, Last: 2}, []byte("whole")))
	}
}
