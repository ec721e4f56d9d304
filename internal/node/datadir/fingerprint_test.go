package datadir

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The root of a new volume has the same path and inode, as this folder has.
func TestCopiesOfTheFilesInAFolderThatLooksTheSameHaveMoved(t *testing.T) {
	d, err := Open(t.TempDir())
	require.NoError(t, err)
	defer d.Close()
	was := d.Fingerprint()
	if birthTime(d.Path(recordName)) == 0 {
		t.Skip("the file system has no times of birth")
	}
	require.NoError(t, d.Update(func(r *Record) { r.Fingerprint = was }))
	require.False(t, d.Fingerprint().MovedFrom(was))

	time.Sleep(20 * time.Millisecond) // a tick of the kernel's clock
	require.NoError(t, os.Remove(d.Path(birthName)))
	require.NoError(t, os.WriteFile(d.Path(birthName), nil, 0o600))
	require.True(t, d.Fingerprint().MovedFrom(was))
}
