package disk_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/role/store/disk"
)

// sharedDisk has other files than the store's.
type sharedDisk struct {
	vfs.FS
	others int64
}

const sharedSize = 8 << 20

func (s *sharedDisk) free() int64 {
	free := sharedSize - s.others
	names, _ := s.List(dir)
	for _, name := range names {
		if info, err := s.Stat(s.PathJoin(dir, name)); err == nil {
			free -= info.Size()
		}
	}
	return free
}

func (s *sharedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(s.free()), TotalBytes: sharedSize}, nil
}

func TestOtherFilesCannotTakeAllTheRoomForRewriting(t *testing.T) {
	const segment = 100_000
	files := &sharedDisk{FS: vfs.NewMem()}
	d := open(t, files, 0)
	for files.free() > 0 {
		files.others += min(files.free(), 1<<18)
		require.NoError(t, d.Measure())
	}
	d, err := disk.Open(files, dir, 0)
	require.NoError(t, err)
	require.True(t, d.Usage().Full)
	require.False(t, d.Fits(segment, false))
	require.NoError(t, d.Keep(1, make([]byte, segment), true))
	require.NoError(t, d.Measure())
	require.GreaterOrEqual(t, files.free(), int64(0))
	require.NoError(t, d.Remove(1))
	require.NoError(t, d.Measure())
	require.True(t, d.Fits(segment, true), "the next one has the same room")
	require.False(t, d.Fits(3*segment, true))
}
