package datadir

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheSameFolderMomentsLaterIsJustStamped(t *testing.T) {
	dir, err := Open(t.TempDir())
	require.NoError(t, err)
	defer dir.Close()
	require.NoError(t, os.Mkdir(dir.Path(SequencerFolder), 0o700))
	now := time.Now()
	require.False(t, dir.JustStamped(now))
	require.NoError(t, dir.Stamp(now))
	require.True(t, dir.JustStamped(now.Add(time.Second)))
	require.False(t, dir.JustStamped(now.Add(time.Minute)), "a snapshot of the disk")
	require.False(t, dir.JustStamped(now.Add(-time.Minute)), "a clock that is wrong")

	backup := &Dir{path: filepath.Join(t.TempDir(), "backup")}
	require.NoError(t, exec.Command("cp", "-a", dir.path, backup.path).Run())
	require.False(t, backup.JustStamped(now), "a copy")

	// The kernel's clock for files moves in steps of some milliseconds.
	require.Eventually(t, func() bool {
		return exec.Command("cp", "-a", backup.Path(SequencerFolder), dir.path).Run() == nil && !dir.JustStamped(now)
	}, time.Minute, time.Millisecond, "a copy that was written over the files in place")
}
