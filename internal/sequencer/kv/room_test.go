package kv

import (
	"log/slog"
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
