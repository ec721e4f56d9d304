package export

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestAScratchFileActsAsASlice(t *testing.T) {
	noise := rand.NewChaCha8([32]byte{})
	const spare = 3 * tailBytes
	chance, s := rand.New(noise), &scratch{dir: t.TempDir(), spare: semaphore.NewWeighted(spare)}
	draw := func(length int) []byte {
		b := make([]byte, length)
		_, _ = noise.Read(b)
		return b
	}
	var want []byte
	for range 40 {
		added := draw(1 + chance.IntN(2*tailBytes>>chance.IntN(8)))
		want = append(want, added...)
		require.NoError(t, s.append(added))
		from := max(0, len(want)-1-chance.IntN(tailBytes))
		patch := draw(chance.IntN(len(want) - from))
		copy(want[from:], patch)
		require.NoError(t, s.overwrite(patch, int64(from)))
		from = chance.IntN(len(want))
		got := make([]byte, len(want)-from)
		require.NoError(t, s.read(got, int64(from)))
		require.True(t, bytes.Equal(want[from:], got))
		require.Error(t, s.read(got, int64(from+1)))
	}
	require.NotNil(t, s.file)
	require.NoError(t, s.close())
	require.True(t, s.spare.TryAcquire(spare))
}

func TestAnExportThatIsWrittenBackLeavesTheKernelLittleToWrite(t *testing.T) {
	repo := newRepo(t)
	repo.Keep(func() bool { return true })
	for range 3 * dirtyBytes / tailBytes {
		_, _ = repo.kept.Write(make([]byte, tailBytes))
		repo.WriteBack()
		require.NoError(t, repo.kept.data.failure)
		require.Less(t, repo.kept.data.written-repo.kept.data.synced, int64(dirtyBytes))
	}
}
