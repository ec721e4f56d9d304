package kv

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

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

// Image is the whole store at one moment. As a stream it is each key and value
// in order, preceded by its length, and then an empty key.
type Image struct{ iter *pebble.Iterator }

// Image captures the store.
func (d *DB) Image() (*Image, error) {
	iter, err := d.db.NewIter(nil)
	return &Image{iter}, err
}

// WriteTo streams the image.
func (im *Image) WriteTo(w io.Writer) (written int64, err error) {
	buffer := make([]byte, 0, imageBuffer)
	flush := func() {
		var n int
		n, err = w.Write(buffer)
		written, buffer = written+int64(n), buffer[:0]
	}
	for im.iter.First(); im.iter.Valid() && err == nil; im.iter.Next() {
		for _, field := range [][]byte{im.iter.Key(), im.iter.Value()} {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
		}
		if len(buffer) > imageBuffer/2 {
			flush()
		}
	}
	if err = errors.Join(err, im.iter.Error()); err == nil {
		buffer = append(buffer, 0)
		flush()
	}
	return written, err
}

// Close releases the image.
func (im *Image) Close() error { return im.iter.Close() }

// Restore replaces the store's contents with a streamed image, atomically and durably.
// If there is no room for both, it fails and empties the store, so that the next try has room.
func (d *DB) Restore(image io.Reader) error {
	err := d.replace(image)
	if volume.IsFull(err) && d.Sync() == nil {
		return errors.Join(err, d.db.Excise(context.Background(), everything))
	}
	return err
}

func (d *DB) replace(image io.Reader) error {
	fs, staging := d.files.FS, d.files.PathJoin(d.dir, "restore")
	if err := errors.Join(fs.RemoveAll(staging), fs.MkdirAll(staging, 0o700)); err != nil {
		return err
	}
	defer func() { _ = fs.RemoveAll(staging) }() // the next restore tries again

	r := bufio.NewReaderSize(image, imageBuffer)
	var tables []string
	key, err := readField(r, nil)
	for err == nil && len(key) > 0 {
		tables = append(tables, fs.PathJoin(staging, fmt.Sprintf("%d.sst", len(tables))))
		key, err = d.writeTable(tables[len(tables)-1], key, r)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, r) // the stream is known to be good only at its end
	}
	if err == nil {
		// Unflushed writes would otherwise make the swap wait in memory.
		err = d.Sync()
	}
	if err != nil {
		return fmt.Errorf("restore a snapshot: %w", err)
	}
	if _, err := d.db.IngestAndExcise(context.Background(), tables, nil, nil, everything); err != nil {
		return err
	}
	return d.Sync()
}

// writeTable fills one table, starting with key, and returns the key after its last.
func (d *DB) writeTable(path string, key []byte, r *bufio.Reader) ([]byte, error) {
	file, err := d.files.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.options.MakeWriterOptions(6, d.db.TableFormat()))
	var value []byte
	for size := 0; err == nil && len(key) > 0 && size < tableBytes; size += len(key) + len(value) {
		if value, err = readField(r, value); err == nil {
			err = table.Set(key, value)
		}
		if err == nil {
			key, err = readField(r, key)
		}
	}
	return key, errors.Join(err, table.Close())
}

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
