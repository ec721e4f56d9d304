package kv

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync"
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

// forgetfulDisk drops what a failed sync was for, as the system may.
type forgetfulDisk struct {
	vfs.FS
	full *atomic.Bool
}

type forgetfulFile struct {
	vfs.File
	full   *atomic.Bool
	synced int64
}

func (d forgetfulDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil || !strings.Contains(name, "MANIFEST") {
		return file, err
	}
	return &forgetfulFile{File: file, full: d.full}, nil
}

func (f *forgetfulFile) Sync() error {
	info, _ := f.Stat()
	if f.full.Load() {
		_, err := f.WriteAt(make([]byte, info.Size()-f.synced), f.synced)
		return errors.Join(err, syscall.ENOSPC)
	}
	f.synced = info.Size()
	return f.File.Sync()
}

func TestAManifestOutlastsASyncThatFindsNoRoom(t *testing.T) {
	disk, dir := forgetfulDisk{vfs.Default, new(atomic.Bool)}, t.TempDir()
	db, err := Open(disk, dir, slog.Default())
	require.NoError(t, err)
	write := db.Begin()
	write.Blind.Set([]byte("key"), []byte("value"))
	require.NoError(t, write.Commit())
	disk.full.Store(true)
	require.ErrorIs(t, db.Sync(), syscall.ENOSPC)
	disk.full.Store(false)
	require.Eventually(t, func() bool { return db.Sync() == nil }, 600*roomPause, roomPause)
	require.NoError(t, db.Close())

	db, err = Open(vfs.Default, dir, slog.Default())
	require.NoError(t, err)
	var found string
	require.NoError(t, db.Get([]byte("key"), func(value []byte) error { found = string(value); return nil }))
	require.Equal(t, "value", found)
	require.NoError(t, db.Close())
}

func TestAFailedDiskEndsTheProcessAndLosesNothingSynced(t *testing.T) {
	const childDir = "DRIFTWOOD_TEST_FAILED_STATE"
	if dir := os.Getenv(childDir); dir != "" {
		var failed atomic.Bool
		db, err := Open(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failed.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return syscall.EIO
			}
			return nil
		})), dir, slog.Default())
		require.NoError(t, err)
		for _, key := range []string{"synced", "unsynced"} {
			write := db.Begin()
			write.Blind.Set([]byte(key), []byte("value"))
			require.NoError(t, write.Commit())
			require.NoError(t, db.Sync())
			failed.Store(true)
		}
		return
	}
	dir := t.TempDir()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name(), "-test.timeout", "20s")
	child.Env = append(os.Environ(), childDir+"="+dir)
	output, err := child.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), "cannot be written or read")

	db, err := Open(vfs.Default, dir, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	var found string
	require.NoError(t, db.Get([]byte("synced"), func(value []byte) error { found = string(value); return nil }))
	require.Equal(t, "value", found)
	require.NoError(t, db.Close())
}

// smallDisk has room for so many bytes of files, counting what they have preallocated.
type smallDisk struct {
	vfs.FS
	total atomic.Int64
	mu    sync.Mutex
	sizes map[string]int64
}

type smallFile struct {
	vfs.File
	disk *smallDisk
	name string
}

func (d *smallDisk) used() (n int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, size := range d.sizes {
		if _, err := d.Stat(name); err == nil {
			n += size
		}
	}
	return n
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(d.total.Load()), AvailBytes: uint64(max(d.total.Load()-d.used(), 0))}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sizes[name] = 0
	return smallFile{file, d, name}, err
}

func (f smallFile) Preallocate(_, n int64) error {
	if f.disk.used()+n > f.disk.total.Load() {
		return syscall.ENOSPC
	}
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.disk.sizes[f.name] += n
	return nil
}

func (f smallFile) Write(p []byte) (int, error) {
	if err := f.Preallocate(0, int64(len(p))); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}

func openOnSmallDisk(t *testing.T) (*DB, *smallDisk) {
	disk := &smallDisk{FS: vfs.NewMem(), sizes: map[string]int64{}}
	disk.total.Store(64 << 20)
	db, err := Open(disk, "state", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return db, disk
}

func TestTheStoreOpensAgainAndAgainOnAFullDisk(t *testing.T) {
	db, disk := openOnSmallDisk(t)
	for range 3 {
		require.NoError(t, db.Close())
		disk.total.Store(disk.used())
		var err error
		db, err = Open(disk, "state", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
	}
	require.NoError(t, db.Close())
}

func TestACompactionThatDoesNotFitLeavesTheRoomToFlushes(t *testing.T) {
	t.Parallel()
	db, disk := openOnSmallDisk(t)
	write := func(round, size int) {
		w := db.Begin()
		for _, key := range []string{"a", fmt.Sprint("m", round), "z"} { // so that all tables overlap
			w.Blind.Set([]byte(key), make([]byte, size))
		}
		require.NoError(t, w.Commit())
		require.Eventually(t, func() bool { return db.Sync() == nil }, 100*roomPause, roomPause/10, "round %d", round)
	}
	write(0, 200<<10)
	disk.total.Store(disk.used() + 150<<10)
	for round := range 2 * compactAt {
		write(round+1, 10)
	}
	require.Eventually(t, func() bool { return db.db.Metrics().Compact.FailedCount > 0 }, 100*roomPause, roomPause/10)
	write(100, 10)
	disk.total.Store(64 << 20)
	require.Eventually(t, func() bool { return db.db.Metrics().Levels[0].Sublevels < compactAt }, 100*roomPause, roomPause/10)
	require.NoError(t, db.Close())
}

func TestARestoreNeedsNoRoomForTheOldContents(t *testing.T) {
	t.Parallel()
	filled := func(prefix string) (*DB, *smallDisk) {
		db, disk := openOnSmallDisk(t)
		w := db.Begin()
		for i := range 100 {
			w.Blind.Set(fmt.Append(nil, prefix, i), make([]byte, 10<<10))
		}
		require.NoError(t, errors.Join(w.Commit(), db.Sync()))
		t.Cleanup(func() { require.NoError(t, db.Close()) })
		return db, disk
	}
	contents := func(db *DB) []byte {
		image, err := db.Image()
		require.NoError(t, err)
		var all bytes.Buffer
		out := NewImageWriter(&all)
		for _, prefix := range [][]byte{[]byte("new"), []byte("old")} {
			require.NoError(t, image.Scan(prefix, nil, func(rest, value []byte) (bool, error) { return true, out.Add(prefix, rest, value) }))
		}
		_, err = out.End()
		require.NoError(t, errors.Join(err, image.Close()))
		return all.Bytes()
	}
	source, _ := filled("new")
	target, disk := filled("old")
	disk.total.Store(disk.used() + 500<<10)
	image := contents(source)
	require.ErrorIs(t, target.Restore(bytes.NewReader(image)), syscall.ENOSPC)
	require.Eventually(t, func() bool { return target.Restore(bytes.NewReader(image)) == nil }, 100*roomPause, roomPause)
	require.Equal(t, image, contents(target))
}
