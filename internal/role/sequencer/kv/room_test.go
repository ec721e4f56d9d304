package kv

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFullDiskFailsSyncsUntilThereIsRoom(t *testing.T) {
	for _, fullAt := range []string{".sst", "MANIFEST"} {
		var full atomic.Bool
		disk := vfs.NewCrashableMem()
		db, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && strings.Contains(op.Path, fullAt) && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite) {
				return syscall.ENOSPC
			}
			return nil
		})), "state", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		write := db.Begin()
		write.Blind.Set([]byte("key"), []byte("value"))
		require.NoError(t, write.Commit())

		full.Store(true)
		for range 10 {
			require.ErrorIs(t, db.Sync(), syscall.ENOSPC)
		}
		require.ErrorIs(t, db.Close(), syscall.ENOSPC)
		full.Store(false)
		require.Eventually(t, func() bool { return db.Sync() == nil }, 600*roomPause, roomPause)

		after, err := Open(disk.CrashClone(vfs.CrashCloneCfg{}), "state", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		var found string
		require.NoError(t, after.Get([]byte("key"), func(value []byte) error { found = string(value); return nil }))
		require.Equal(t, "value", found)
		require.NoError(t, after.Close())
		require.NoError(t, db.Close())
	}
}

func TestSyncThatFindsNoRoomEndsTheProcessAndLosesNothingSynced(t *testing.T) {
	const childDir = "DRIFTWOOD_TEST_FULL_STATE"
	if dir := os.Getenv(childDir); dir != "" {
		var full atomic.Bool
		db, err := Open(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && strings.Contains(op.Path, "MANIFEST") && op.Kind == errorfs.OpFileSync {
				return syscall.ENOSPC
			}
			return nil
		})), dir, slog.Default())
		require.NoError(t, err)
		for _, key := range []string{"synced", "unsynced"} {
			write := db.Begin()
			write.Blind.Set([]byte(key), []byte("value"))
			require.NoError(t, write.Commit())
			require.NoError(t, db.Sync())
			full.Store(true)
		}
		return
	}
	dir := t.TempDir()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), childDir+"="+dir)
	output, err := child.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), "make room and start the node again")

	db, err := Open(vfs.Default, dir, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	var found string
	require.NoError(t, db.Get([]byte("synced"), func(value []byte) error { found = string(value); return nil }))
	require.Equal(t, "value", found)
	require.NoError(t, db.Close())
}
