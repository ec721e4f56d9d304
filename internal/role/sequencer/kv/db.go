// Package kv is the sequencer's ordered key-value store, on Pebble.
//
// It has no write-ahead log, because the Raft log is one: after a crash the
// store holds a prefix of the committed writes, each whole, and at least those
// before the last Sync.
package kv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/internal/system/wait"
)

// memtables is how many fill the block cache, against which they count.
const memtables = 8

// DB is safe for concurrent use. No key may start with 0xff.
type DB struct {
	Reader
	// Folder may hold other files too.
	volume.Folder
	db      *pebble.DB
	files   *patientFS
	options *pebble.Options

	deleted     *wait.Queue[uint64] // as FreeQueue was told
	freeing     sync.WaitGroup
	stopFreeing context.CancelFunc
}

// IfDamaged is advice to the operator.
const IfDamaged = "If the state is damaged and other sequencers are running, empty this node's data folder and start it again"

// Open opens or creates the store in dir.
func Open(fs vfs.FS, dir string, log *slog.Logger) (*DB, error) {
	disk := &patientFS{FS: fs}
	// What waits to be compacted, and what one compaction writes, must be small beside the disk.
	_, total := diskSize(fs, fs.PathDir(dir))
	baseLevel := min(512<<20, total/32)
	options := &pebble.Options{
		FS:                          disk,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		DisableWAL:                  true,
		CacheSize:                   memory.Shares().Database,
		MaxOpenFiles:                files.Shares().Database,
		MemTableSize:                uint64(memory.Shares().Database / memtables),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       int(min(compactAt, 2+baseLevel>>25)),
		L0StopWritesThreshold:       1000, // a stalled apply stops the whole feed
		LBaseMaxBytes:               baseLevel,
		CompactionConcurrencyRange:  func() (int, int) { return 1, max(1, runtime.GOMAXPROCS(0)/4) },
		Logger:                      logger{log},
		EventListener: &pebble.EventListener{
			BackgroundError: logger{log}.failed,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				logger{log}.Fatalf("%s is damaged: %v. %s", info.Path, info.Details, IfDamaged)
			},
		},
	}
	for i := range options.Levels {
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[i].BlockSize = 16 << 10 // a block costs more to cache than to copy
	}
	// Hashes and keys do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.SpanPolicyFunc = tableEnd
	options.EnsureDefaults()
	var db *pebble.DB
	err := withBallast(fs, dir, func() (err error) { db, err = pebble.Open(dir, options); return err })
	if err != nil {
		if !errors.As(err, new(syscall.Errno)) {
			return nil, fmt.Errorf("%s: %w. %s", dir, err, IfDamaged)
		}
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	disk.patient.Store(true)
	disk.db.Store(db)
	ctx, stop := context.WithCancel(context.Background())
	d := &DB{Reader: Reader{db}, db: db, files: disk, Folder: volume.Folder{FS: fs, Dir: dir}, options: options, deleted: wait.NewQueue[uint64](), stopFreeing: stop}
	d.freeing.Go(func() { d.freeQueue(ctx) })
	return d, nil
}

// Sync makes every committed write durable. On a full disk it gives ENOSPC, and may be called again.
func (d *DB) Sync() error {
	if d.files.waiting.Load() > 0 {
		return errFull
	}
	flushed, err := d.db.AsyncFlush()
	for err == nil {
		select {
		case <-flushed:
			return nil
		case <-time.After(roomPause):
			if d.files.waiting.Load() > 0 {
				err = errFull
			}
		}
	}
	return err
}

// Close syncs and closes the store. If the sync fails it stays open, since closing could wait for ever.
func (d *DB) Close() error {
	if err := d.Sync(); err != nil {
		return err
	}
	d.files.db.Store(nil)
	d.stopFreeing()
	d.freeing.Wait()
	return d.db.Close()
}

// Bytes is about what the keys from start up to end take on the disk.
func (d *DB) Bytes(start, end []byte) int64 {
	size, _ := d.db.EstimateDiskUsage(start, end) // an error comes again when they are read
	return int64(size)
}

// Freeze captures the store as it is now, until release is called.
func (d *DB) Freeze() (_ Reader, release func() error) {
	frozen := d.db.NewSnapshot()
	return Reader{frozen}, frozen.Close
}

// Reader reads keys. The slices that it passes on are valid only during the call.
type Reader struct{ source source }

type source interface {
	Get(key []byte) ([]byte, io.Closer, error)
	NewIter(*pebble.IterOptions) (*pebble.Iterator, error)
}

// Get calls use with the key's value, if it has one.
func (r Reader) Get(key []byte, use func(value []byte) error) error {
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(use(value), closer.Close())
}

// GetEach calls use for each key, with nil if it has no value. It is quicker than Get when they are in order or often absent:
// one iterator serves all, and it asks the last level's filters, which Get does not.
func (r Reader) GetEach(keys [][]byte, use func(i int, value []byte) error) error {
	if len(keys) == 0 {
		return nil
	}
	iter, err := r.source.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	for i := 0; i < len(keys) && err == nil; i++ {
		if iter.SeekPrefixGE(keys[i]) {
			err = use(i, iter.Value())
		} else if err = iter.Error(); err == nil {
			err = use(i, nil)
		}
	}
	return errors.Join(err, iter.Close())
}

// Scan visits the keys that have a prefix, from prefix+from upward, until visit
// returns false. Visit gets each key without the prefix.
func (r Reader) Scan(prefix, from []byte, visit func(rest, value []byte) (bool, error)) error {
	iter, err := r.source.NewIter(&pebble.IterOptions{LowerBound: append(bytes.Clone(prefix), from...), UpperBound: after(prefix)})
	if err != nil {
		return err
	}
	for more := iter.First(); more; more = iter.Next() {
		if more, err = visit(iter.Key()[len(prefix):], iter.Value()); !more || err != nil {
			break
		}
	}
	return errors.Join(err, iter.Close())
}

// after returns the first key beyond all that have the prefix.
func after(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// Write is a set of changes that commit together. Its Reader sees the store
// with the changes made through Visible.
type Write struct {
	Reader
	// Blind is faster. Use one or the other for a key, never both.
	Blind, Visible Changes
}

// Changes collects sets and deletes.
type Changes struct{ batch *pebble.Batch }

// Begin starts a write.
func (d *DB) Begin() *Write {
	visible := d.db.NewIndexedBatch()
	return &Write{Reader: Reader{visible}, Blind: Changes{d.db.NewBatch()}, Visible: Changes{visible}}
}

// Set stores a value. Adding to a batch fails only if the batch is beyond 4 GB.
func (c Changes) Set(key, value []byte) { must(c.batch.Set(key, value, nil)) }

// Delete removes a key.
func (c Changes) Delete(key []byte) { must(c.batch.Delete(key, nil)) }

// DeleteRange removes the keys from start up to, but without, end.
func (c Changes) DeleteRange(start, end []byte) { must(c.batch.DeleteRange(start, end, nil)) }

// Commit applies the write atomically, and releases it.
func (w *Write) Commit() error {
	all := w.Blind.batch
	err := all.Apply(w.Visible.batch, nil)
	if err == nil {
		err = all.Commit(pebble.NoSync)
	}
	return errors.Join(err, all.Close(), w.Visible.batch.Close())
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

type logger struct{ log *slog.Logger }

func (l logger) Infof(format string, args ...any) { l.log.Debug(fmt.Sprintf(format, args...)) }

func (l logger) Errorf(format string, args ...any) {
	l.log.Error("state store", "problem", fmt.Sprintf(format, args...))
}

// failed ends the process if the disk has. Pebble would try again for ever, while every sync, and so the node's end, waited for it.
func (l logger) failed(err error) {
	if DiskFailed(err) {
		l.Fatalf("%v", err)
	}
	l.Errorf("%v", err)
}

// Fatalf must not return. The log is trimmed only after a Sync, so it has all that the store lacks.
func (l logger) Fatalf(format string, args ...any) {
	message := "stopping: the sequencer's state cannot be written or read"
	for _, arg := range args {
		if err, ok := arg.(error); ok && volume.IsFull(err) {
			message = "stopping: the disk ran out of room while the sequencer's state was being synced. Nothing is lost: make room and start the node again"
		}
	}
	l.log.Error(message, "problem", fmt.Sprintf(format, args...))
	os.Exit(1)
}

// MayPass reports a lack of room, memory or open files.
func MayPass(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && (errno.Temporary() || errno == syscall.ENOMEM) || volume.IsFull(err)
}

// DiskFailed reports any other error of the system.
func DiskFailed(err error) bool { return errors.As(err, new(syscall.Errno)) && !MayPass(err) }
