package disk

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLargeAndSmallWritesAtAnyOffsetMakeOneFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "extent")
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	random := rand.NewChaCha8([32]byte{})
	var want []byte
	for _, size := range []int{1 << 20, 600_001, 100, 9<<20 + 77, 5000, 512 << 10, 1<<20 - 3} {
		data := make([]byte, size)
		_, _ = random.Read(data)
		done, err := writeTogether(file, [][]byte{data[:12], data[12:]}, uint32(len(want)))
		require.NoError(t, err)
		_, err = file.WriteAt(data[done:], int64(len(want)+done))
		require.NoError(t, err)
		want = append(want, data...)
		got, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, got), "after %d bytes", size)
	}
}
