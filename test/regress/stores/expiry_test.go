//go:build regress

package stores

import (
	"bytes"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func TestAnotherHistorysDamagedObjectOfExpiredSeqsHoldsUpNoErasure(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, "DRIFTWOOD_RETENTION=30s")
	bucket, n := w.withBucket(), w.add()
	secret := w.send(1, 500)
	w.await(archived)
	listed, err := bucket.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
	require.NoError(t, err)
	time.Sleep(2 * time.Minute)
	require.False(t, bucket.Holds(t, secret))

	for _, object := range listed.Contents {
		if folder, name := path.Split(object.Key); strings.HasSuffix(name, ".segment") {
			last, _, _ := strings.Cut(name, "-")
			damaged := bytes.Repeat(secret, 100)
			_, err := bucket.Backend.PutObject(fakebucket.Name, folder+last+"-00004000000000000000-00000000000000ab.segment", map[string]string{}, bytes.NewReader(damaged), int64(len(damaged)), nil)
			require.NoError(t, err)
		}
	}
	require.True(t, bucket.Holds(t, secret))
	n.Do(t, "accounts", "redact", w.author.DID, "--yes")
	require.False(t, bucket.Holds(t, secret))
}
