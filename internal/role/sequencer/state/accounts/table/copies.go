package table

import (
	"errors"
	"io"
	"strings"

	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/table/rowfile"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/system/volume"
)

// Image is the whole state at one moment. Its stream has every account as a row of the store, and neither ranges nor journal,
// so it is the same on every replica.
type Image struct {
	table  *Table
	store  *kv.Image
	layout *layout
}

// Image captures what the store has now.
func (t *Table) Image() (*Image, error) {
	t.naming.Lock()
	defer t.naming.Unlock()
	store, err := t.DB.Image()
	if err != nil {
		return nil, err
	}
	ranges, err := t.openRanges(store.Reader)
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return &Image{t, store, newLayout(ranges, nil)}, nil
}

// Store reads all but the accounts.
func (im *Image) Store() kv.Reader { return im.store.Reader }

// WriteTo streams the image.
func (im *Image) WriteTo(w io.Writer) (int64, error) {
	out := kv.NewImageWriter(w)
	for table := range ledger.Table(0xff) {
		prefix := table.Key()
		add := func(rest, value []byte) (bool, error) { return true, out.Add(prefix, rest, value) }
		var err error
		switch table {
		case ledger.Journal, ledger.RangesRow:
		case ledger.Accounts:
			_, err = im.table.eachWithChanges(im.Store(), im.layout, func(k *keyRange, changes []change, _ position) error {
				_, err := k.scan(im.Store(), k.Start, changes, add)
				return err
			})
		default:
			err = im.store.Scan(prefix, nil, add)
		}
		if err != nil {
			return 0, err
		}
	}
	return out.End()
}

// Close releases the image.
func (im *Image) Close() error { return errors.Join(closeFiles(im.layout.ranges), im.store.Close()) }

// Export makes a new folder with the durable state's files, as hard links. It calls inspect with the store that is among them.
func (t *Table) Export(to volume.Folder, inspect func(kv.Reader) error) error {
	t.naming.Lock()
	defer t.naming.Unlock()
	if err := t.DB.Export(to); err != nil {
		return err
	}
	return t.DB.ReadExport(to, func(store kv.Reader) error { return errors.Join(link(store, t.DB.Folder, to), inspect(store)) })
}

// Adopt replaces the state with one that was exported, as kv.DB.Restore does. Stop the table before it, and load it afterwards.
func (t *Table) Adopt(from volume.Folder) error {
	return t.DB.ReadExport(from, func(store kv.Reader) error {
		if err := link(store, from, t.DB.Folder); err != nil {
			return err
		}
		return t.DB.RestoreFrom(store)
	})
}

// Bytes is about the size of the whole state's files.
func (t *Table) Bytes() (bytes int64) {
	_ = t.use(func(l *layout) error { // a closed table has none
		for _, k := range l.ranges {
			bytes += k.File.Bytes()
		}
		return nil
	})
	return bytes + t.DB.Bytes(ledger.Table(0).Key(), ledger.Table(0xff).Key())
}

// CheckFile verifies the checksums of an exported file. Damage stops the node, whose own file it is or was.
func (t *Table) CheckFile(in volume.Folder, name string) error {
	if !strings.HasSuffix(name, rowfile.Suffix) {
		return t.stopIfDamaged(t.DB.CheckFile(in, name))
	}
	file, err := in.FS.Open(in.Path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	return t.stopIfDamaged(rowfile.Check(name, file))
}
