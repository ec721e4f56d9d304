package archive_test

import (
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/test/fakebucket"
)

func TestABackupOfSeveralPartsIsReadBackWholeOrNotAtAll(t *testing.T) {
	server := fakebucket.Start(t)
	a, _, _ := inUse(t, server)
	at, data := time.UnixMicro(1_800_000_000_000_001), make([]byte, 17<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	w := a.NewBackup(t.Context(), at)
	for _, part := range [][]byte{data[:100], data[100:]} {
		_, err := w.Write(part)
		require.NoError(t, err)
	}
	require.NoError(t, w.Flush())
	found, err := archive.Discover(t.Context(), a.Bucket)
	require.NoError(t, err)
	whole, err := found.Backups(t.Context())
	require.NoError(t, err)
	require.Empty(t, whole, "it has no manifest yet")

	size, err := w.Finish()
	require.NoError(t, err)
	require.EqualValues(t, len(data), size)
	require.NoError(t, a.PruneBackups(t.Context(), archive.Expiry{Lifetime: time.Nanosecond, Now: at.Add(time.Hour)}))
	whole, err = found.Backups(t.Context())
	require.NoError(t, err)
	require.Equal(t, []time.Time{at.UTC()}, whole)
	read := func() ([]byte, error) {
		r, err := found.OpenBackup(t.Context(), at)
		require.NoError(t, err)
		return io.ReadAll(r)
	}
	got, err := read()
	require.NoError(t, err)
	require.True(t, string(got) == string(data))

	server.SetFault(fakebucket.RefuseIf(http.StatusNotFound, "NoSuchKey", func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "part000001") }))
	_, err = read()
	require.ErrorIs(t, err, archive.ErrBackupUnread)
}
