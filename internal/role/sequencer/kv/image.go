package kv

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/system/volume"
)

const (
	imageBuffer = 1 << 20
	tableBytes  = 64 << 20
	maxField    = 64 << 20
)

var everything = pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}

// Image is the whole store at one moment, even if it is restored meanwhile.
type Image struct {
	Reader
	io.Closer
}

// Image captures the store.
func (d *DB) Image() (*Image, error) {
	iter, err := d.db.NewIter(nil)
	return &Image{Reader{clones{iter}}, iter}, err
}

// clones reads what an iterator sees.
type clones struct{ of *pebble.Iterator }

func (c clones) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	return c.of.Clone(pebble.CloneOptions{IterOptions: options})
}

func (c clones) Get(key []byte) ([]byte, io.Closer, error) {
	iter, err := c.NewIter(nil)
	if err != nil {
		return nil, nil, err
	}
	if !iter.SeekPrefixGE(key) {
		return nil, nil, cmp.Or(iter.Close(), pebble.ErrNotFound)
	}
	return iter.Value(), iter, nil
}

// ImageWriter makes the stream that Restore reads: each key and value in order, preceded by its length, and then an empty key.
type ImageWriter struct {
	to      *bufio.Writer
	written int64
}

func NewImageWriter(to io.Writer) *ImageWriter {
	return &ImageWriter{to: bufio.NewWriterSize(to, imageBuffer/2)}
}

// Add takes the next key, in two parts, and its value.
func (w *ImageWriter) Add(prefix, rest, value []byte) error {
	pair := binary.AppendUvarint(w.to.AvailableBuffer(), uint64(len(prefix)+len(rest)))
	pair = binary.AppendUvarint(append(append(pair, prefix...), rest...), uint64(len(value)))
	n, err := w.to.Write(append(pair, value...))
	w.written += int64(n)
	return err
}

// End returns the stream's length.
func (w *ImageWriter) End() (int64, error) {
	return w.written + 1, cmp.Or(w.to.WriteByte(0), w.to.Flush())
}

// Restore replaces the store's contents with a streamed image, atomically and durably.
// If there is no room for both, it fails and empties the store, so that the next try has room.
func (d *DB) Restore(image io.Reader) error {
	return d.restore(func(add func(key, value []byte) error) (err error) {
		r := bufio.NewReaderSize(image, imageBuffer)
		for key, value := []byte(nil), []byte(nil); ; {
			if key, err = readField(r, key); err != nil {
				return err
			}
			if len(key) == 0 {
				_, err = io.Copy(io.Discard, r) // the stream is known to be good only at its end
				return err
			}
			if value, err = readField(r, value); err != nil {
				return err
			}
			if err := add(key, value); err != nil {
				return err
			}
		}
	})
}

// RestoreFrom is Restore with the contents of another store.
func (d *DB) RestoreFrom(other Reader) error {
	return d.restore(func(add func(key, value []byte) error) error {
		iter, err := other.source.NewIter(nil)
		if err != nil {
			return err
		}
		for more := iter.First(); more && err == nil; more = iter.Next() {
			err = add(iter.Key(), iter.Value())
		}
		return errors.Join(err, iter.Close())
	})
}

// contents gives keys and values in order.
type contents func(add func(key, value []byte) error) error

func (d *DB) restore(from contents) error {
	err := d.replace(from)
	if volume.IsFull(err) && d.Sync() == nil {
		return errors.Join(err, d.db.Excise(context.Background(), everything))
	}
	return err
}

func (d *DB) replace(from contents) error {
	out := &tables{Folder: d.Sub("restore"), options: d.options.MakeWriterOptions(6, d.db.TableFormat())}
	if err := errors.Join(d.FS.RemoveAll(out.Dir), d.FS.MkdirAll(out.Dir, 0o700)); err != nil {
		return err
	}
	defer func() { _ = d.FS.RemoveAll(out.Dir) }() // the next restore tries again

	err := errors.Join(from(out.add), out.end())
	if err == nil {
		// Unflushed writes would otherwise make the swap wait in memory.
		err = d.Sync()
	}
	if err != nil {
		return fmt.Errorf("restore a snapshot: %w", err)
	}
	if _, err := d.db.IngestAndExcise(context.Background(), out.paths, nil, nil, everything); err != nil {
		return err
	}
	return d.Sync()
}

// tables writes keys to one of Pebble's tables after another.
type tables struct {
	volume.Folder
	options sstable.WriterOptions
	paths   []string
	open    *sstable.Writer
	bytes   int
}

func (t *tables) add(key, value []byte) error {
	if t.open == nil {
		path := t.Path(fmt.Sprintf("%d.sst", len(t.paths)))
		file, err := t.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		t.paths, t.open = append(t.paths, path), sstable.NewWriter(objstorageprovider.NewFileWritable(volume.Trickling(file)), t.options)
	}
	if err := t.open.Set(key, value); err != nil {
		return err
	}
	if t.bytes += len(key) + len(value); t.bytes < tableBytes {
		return nil
	}
	return t.end()
}

func (t *tables) end() error {
	table := t.open
	t.open, t.bytes = nil, 0
	if table == nil {
		return nil
	}
	return table.Close()
}

// Export makes a new, durable folder with hard links to the store's files. It has at least what came before the last Sync.
func (d *DB) Export(to volume.Folder) error { return d.db.Checkpoint(to.Dir) }

// ReadExport opens such a folder during a call, and changes none of its files.
func (d *DB) ReadExport(from volume.Folder, read func(Reader) error) error {
	db, err := pebble.Open(from.Dir, &pebble.Options{
		FS: from.FS, ReadOnly: true, ErrorIfNotExists: true, DisableTableStats: true, MaxOpenFiles: 1,
		Logger: d.options.Logger, EventListener: &pebble.EventListener{DataCorruption: d.options.EventListener.DataCorruption},
	})
	if err != nil {
		return err
	}
	return errors.Join(read(Reader{db}), db.Close())
}

// CheckFile verifies an exported file, if it is a table. ReadExport verifies the others.
func (d *DB) CheckFile(in volume.Folder, name string) error {
	if !strings.HasSuffix(name, ".sst") {
		return nil
	}
	file, err := in.FS.Open(in.Path(name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, d.options.MakeReaderOptions())
	if err != nil {
		return fmt.Errorf("%s: %w", name, cmp.Or(err, readable.Close()))
	}
	if err := cmp.Or(table.ValidateBlockChecksums(), table.Close()); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// IsDamage reports that one of the store's files is not as it was written.
func IsDamage(err error) bool { return err != nil && pebble.IsCorruptionError(err) }

func readField(r *bufio.Reader, reuse []byte) ([]byte, error) {
	length, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if length > maxField {
		return nil, fmt.Errorf("a field of %d bytes", length)
	}
	field := slices.Grow(reuse[:0], int(length))[:length]
	_, err = io.ReadFull(r, field)
	return field, err
}
