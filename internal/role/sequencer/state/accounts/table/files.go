package table

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/table/rowfile"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/system/volume"
)

// namedIn returns the ranges that a store names. It names none until the first has a file.
func namedIn(store kv.Reader) (stored []storedRange, err error) {
	err = store.Get(ledger.RangesRow.Key(), ledger.Into(&stored))
	return stored, err
}

func (t *Table) openRanges(store kv.Reader) (ranges []*keyRange, err error) {
	stored, err := namedIn(store)
	if err != nil {
		return nil, err
	}
	if stored == nil {
		stored = []storedRange{{}}
		// Many rows leave the store a part at a time, which takes little room.
		if t.DB.Bytes(new(keyRange).inStore()) > 2*t.sizes.Step {
			for _, digit := range rowfile.Alphabet[1:] {
				stored = append(stored, storedRange{Start: []byte(rowfile.PLC + string(digit))})
			}
		}
	}
	return t.open(stored, nil)
}

func (t *Table) open(stored []storedRange, end []byte) (ranges []*keyRange, err error) {
	for i, s := range stored {
		k := &keyRange{storedRange: s, end: end, bytes: s.File.Bytes()}
		ranges = append(ranges, k)
		if i+1 < len(stored) {
			k.end = stored[i+1].Start
		}
		if s.File == (rowfile.Ref{}) {
			k.bytes = t.DB.Bytes(k.inStore())
		} else if k.handle, err = t.DB.FS.Open(t.DB.Path(s.File.Name())); err == nil {
			k.file, err = rowfile.Open(k.handle, s.File)
		}
		if err != nil {
			return nil, errors.Join(err, closeFiles(ranges))
		}
	}
	return ranges, nil
}

func closeFiles(ranges []*keyRange) (err error) {
	for _, k := range ranges {
		if k.handle != nil {
			err = errors.Join(err, k.handle.Close())
		}
	}
	return err
}

// removeAllBut takes the ranges that the store names now.
func (t *Table) removeAllBut(ranges []*keyRange) error {
	if err := t.DB.Sync(); err != nil {
		return err
	}
	t.naming.Lock()
	defer t.naming.Unlock()
	names, err := t.DB.FS.List(t.DB.Dir)
	needed := make([]string, len(ranges))
	for i, k := range ranges {
		needed[i] = k.File.Name()
	}
	for _, name := range names {
		if strings.HasSuffix(name, rowfile.Suffix) && !slices.Contains(needed, name) {
			err = errors.Join(err, volume.Remove(t.DB.FS, t.DB.Path(name)))
		}
	}
	return err
}

// rewrite writes neighbouring ranges, each with its changes, to durable files of about equal size. It calls pace before each write.
func (t *Table) rewrite(ranges []*keyRange, changes [][]change, through position, fileBytes int64, pace func(bytes int) error) (made []*keyRange, err error) {
	var size int64
	for _, k := range ranges {
		size += k.bytes
	}
	// What the changes add is not known, so only a range that is too large already is divided evenly.
	out := output{folder: t.DB.Folder, pace: pace, cutAt: 2 * fileBytes}
	if parts := size/fileBytes + 1; size > fileBytes {
		out.cutAt = size / parts / 8 * 9
	}
	err = out.begin(ranges[0].Start)
	for i := 0; i < len(ranges) && err == nil; i++ {
		_, err = ranges[i].scan(t.DB.Reader, ranges[i].Start, changes[i], out.add)
	}
	if err = out.end(err); err == nil {
		err = out.folder.Sync()
	}
	for i := range out.made {
		out.made[i].Through = through
	}
	if err == nil {
		made, err = t.open(out.made, ranges[len(ranges)-1].end)
	}
	for i := 0; i < len(out.made) && err != nil; i++ {
		_ = t.DB.FS.Remove(t.DB.Path(out.made[i].File.Name())) // or the next write-back does
	}
	return made, err
}

// output writes rows to one file after another.
type output struct {
	folder volume.Folder
	pace   func(bytes int) error
	cutAt  int64
	made   []storedRange
	file   vfs.File
	rows   *rowfile.Writer
}

func (o *output) begin(start []byte) error {
	var id [8]byte
	_, _ = rand.Read(id[:]) // it never fails
	ref := rowfile.Ref{ID: binary.LittleEndian.Uint64(id[:])}
	file, err := o.folder.FS.Create(o.folder.Path(ref.Name()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	o.made = append(o.made, storedRange{Start: bytes.Clone(start), File: ref})
	o.file, o.rows = volume.Trickling(file), rowfile.NewWriter(o, ref.ID)
	return nil
}

func (o *output) Write(data []byte) (int, error) {
	if err := o.pace(len(data)); err != nil {
		return 0, err
	}
	return o.file.Write(data)
}

func (o *output) add(key, row []byte) (bool, error) {
	if o.rows.Bytes() >= o.cutAt {
		if err := o.end(nil); err != nil {
			return false, err
		}
		if err := o.begin(key); err != nil {
			return false, err
		}
	}
	return true, o.rows.Add(key, row)
}

// end closes the open file, which it finishes unless there has been an error.
func (o *output) end(err error) error {
	if o.file == nil {
		return err
	}
	if err == nil {
		o.made[len(o.made)-1].File, err = o.rows.Finish()
	}
	if err == nil {
		err = o.file.Sync()
	}
	err, o.file = errors.Join(err, o.file.Close()), nil
	return err
}

// link gives the files that a store names a durable name in another folder.
func link(store kv.Reader, from, to volume.Folder) error {
	stored, err := namedIn(store)
	if err != nil {
		return err
	}
	for _, s := range stored {
		name := s.File.Name()
		if info, err := to.FS.Stat(to.Path(name)); s.File == (rowfile.Ref{}) || err == nil && info.Size() == s.File.Bytes() {
			continue
		}
		_ = to.FS.Remove(to.Path(name)) // a copy that was cut short
		if err := vfs.LinkOrCopy(to.FS, from.Path(name), to.Path(name)); err != nil {
			return err
		}
	}
	return to.Sync()
}
