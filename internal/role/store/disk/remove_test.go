package disk_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// countingFS counts the files that are open for writing.
type countingFS struct {
	vfs.FS
	open int
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (c *countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(name, category, options...)
	c.open++
	return countedFile{file, c}, err
}

func (f countedFile) Close() error {
	f.fs.open--
	return f.File.Close()
}

func TestAnIdleWriterDoesNotKeepARemovedCopyOpen(t *testing.T) {
	files, s := &countingFS{FS: vfs.NewMem()}, newSample(100, 100)
	d := open(t, files, 0)
	a := create(t, d)
	require.NoError(t, s.append(a, 0))
	require.Equal(t, 1, files.open)
	require.NoError(t, d.Remove(id))
	require.Zero(t, files.open)
	require.Error(t, s.append(a, 1))
	_, err := a.Sync()
	require.Error(t, err)
	require.NoError(t, a.Close())
	require.Zero(t, files.open)
}
