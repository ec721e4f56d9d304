//go:build regress

package backfill

import (
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
)

func TestNoDownloadOutlivesAnErasure(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	alice := w.old(1, likes)
	for key := range 36 {
		alice.longAgo(noisy(chance, notes, key, 480_000))
	}
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer(likes)
	n := w.nodes[0]
	blocks, _, err := commitsOf(notes).Plan(t.Context(), n.URL)
	require.NoError(t, err)
	var downloads []io.Reader
	for range 10 {
		answer, err := http.Get(n.URL + "/xrpc/" + jetstream.Namespace + "getSegment?" + strings.Replace(blocks[0], "segment", "name", 1))
		require.NoError(t, err)
		defer answer.Body.Close()
		require.Greater(t, answer.ContentLength, int64(12e6), "more than the sockets hold")
		downloads = append(downloads, answer.Body)
	}

	quick := make(chan error, 1)
	time.AfterFunc(3*time.Second, func() {
		_, err := io.Copy(io.Discard, downloads[9])
		quick <- err
	})
	require.Contains(t, n.Do(t, "accounts", "redact", alice.DID, "--yes"), "erased")
	require.NoError(t, <-quick, "one that ends soon is left alone")
	for _, slow := range downloads[:9] {
		_, err := io.Copy(io.Discard, slow)
		require.Error(t, err)
	}
}
