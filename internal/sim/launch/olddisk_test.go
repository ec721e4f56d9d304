package launch

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnOldDiskIsAsItWasAndTakesNoRoomForSettledExtents(t *testing.T) {
	disk := oldDisk{data: filepath.Join(t.TempDir(), "relay")}
	extent := func(name string) string { return filepath.Join(disk.data, "extents", name) }
	require.NoError(t, os.MkdirAll(extent(""), 0o700))
	names := []string{"expires", "grows", "recent"}
	for _, name := range names {
		require.NoError(t, os.WriteFile(extent(name), []byte(name), 0o600))
		if name != "recent" {
			require.NoError(t, os.Chtimes(extent(name), time.Time{}, time.Now().Add(-time.Hour)))
		}
	}
	before, err := os.Stat(extent("expires"))
	require.NoError(t, err)
	require.NoError(t, disk.keep())

	require.NoError(t, os.Remove(extent("expires")))
	for name, text := range map[string]string{"grows": "grows longer", "recent": "mended", "new": "new"} {
		require.NoError(t, os.WriteFile(extent(name), []byte(text), 0o600))
	}
	require.NoError(t, disk.restore())

	require.NoFileExists(t, extent("new"))
	for _, name := range names {
		text, err := os.ReadFile(extent(name))
		require.NoError(t, err)
		require.Equal(t, name, string(text))
	}
	after, err := os.Stat(extent("expires"))
	require.NoError(t, err)
	require.True(t, os.SameFile(before, after))
}
