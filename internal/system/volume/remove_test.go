package volume

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const largeFile = 5*freeStep + 1

func makeLarge(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "large")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, largeFile))
	return path
}

// watchingFS notes the size of a file as that is closed, which is what the kernel then frees at once.
type watchingFS struct {
	vfs.FS
	left int64
}

type watchedFile struct {
	vfs.File
	fs *watchingFS
}

func (fs *watchingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return watchedFile{file, fs}, err
}

func (f watchedFile) Close() error {
	if info, err := f.Stat(); err == nil {
		f.fs.left = info.Size()
	}
	return f.File.Close()
}

func TestALargeFileIsFreedInSteps(t *testing.T) {
	path, fs := makeLarge(t), &watchingFS{FS: vfs.Default}
	require.NoError(t, Remove(fs, path))
	require.NoFileExists(t, path)
	require.EqualValues(t, 1, fs.left)
	require.ErrorIs(t, Remove(fs, path), os.ErrNotExist)
	require.NoFileExists(t, path)
}

func TestARemovedFileStaysWholeUnderItsOtherName(t *testing.T) {
	path := makeLarge(t)
	require.NoError(t, os.Link(path, path+".link"))
	require.NoError(t, Remove(vfs.Default, path))
	require.NoFileExists(t, path)
	info, err := os.Stat(path + ".link")
	require.NoError(t, err)
	require.EqualValues(t, largeFile, info.Size())
}

func TestARemovedFileStaysWholeForItsReader(t *testing.T) {
	path := makeLarge(t)
	reader, err := os.Open(path)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, Remove(vfs.Default, path))
	require.NoFileExists(t, path)
	_, err = reader.ReadAt(make([]byte, 1), largeFile-1)
	require.NoError(t, err)
}
