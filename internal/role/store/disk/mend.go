package disk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Fetch gets records from another copy, as Read returns them.
type Fetch func(offset, limit uint32) ([]byte, error)

// MendWrites is how many steps write at once. It bounds the disk's queue, behind which a live sync must wait.
const MendWrites = 3

// Mend takes one step, of about extent.ReadSize, towards a copy that is sound up
// to its length. It checks the next records, or fetches them if they are missing or
// damaged, and syncs. It reports whether the copy is now whole. Urgent is as for Fits.
//
// It writes in place. The bytes at an offset are the same in every copy, so
// neither a crash nor a writer that is still appending can spoil what was good.
func (d *Disk) Mend(wanted model.Extent, urgent bool, fetch Fetch) (whole bool, err error) {
	e, _ := d.ensure(wanted.ID)
	if before := d.state(e); before.Sound < wanted.Length {
		if _, err := d.MendAt(wanted, before.Sound, urgent, fetch); err != nil {
			return false, err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	whole = e.Sound >= wanted.Length
	if whole {
		e.Damaged, e.poisoned = false, false
	}
	return whole, nil
}

// MendAt is the step of Mend, for the record at an offset and some that follow. It returns where they end.
func (d *Disk) MendAt(wanted model.Extent, offset uint32, urgent bool, fetch Fetch) (end uint32, err error) {
	e, _ := d.ensure(wanted.ID)
	before, limit := d.state(e), min(wanted.Length-offset, extent.ReadSize)
	records, err := d.Read(e.id, offset, limit, Once)
	fetched := err != nil
	if fetched {
		if wanted.Length > before.Size && !d.admitCopy(wanted.Length-before.Size, urgent) {
			return 0, extent.ErrFull
		}
		if records, err = fetchSound(e.id, offset, limit, fetch); err != nil {
			return 0, err
		}
	}
	d.mending <- struct{}{}
	defer func() { <-d.mending }()
	out, err := d.openOutput(e)
	if err != nil {
		return 0, err
	}
	defer out.close()
	if err := out.leaveHole(offset); err != nil {
		return 0, err
	}
	if fetched || before.poisoned {
		if err := out.write(offset, records); err != nil {
			return 0, err
		}
		defer evict(out.file, offset, uint32(len(records)))
	}
	end = offset + uint32(len(records))
	return end, out.sync(offset, end)
}

// holeByte fills the place of records that a copy never had, so that they count as missing and not as damaged.
const holeByte = '-'

var errHole = errors.New("no store had the record when this copy was made")

func isHole(data []byte) bool {
	return bytes.HasPrefix(data, bytes.Repeat([]byte{holeByte}, extent.HeaderSize))
}

// leaveHole makes the file reach an offset. It goes by the file itself, which may just have been put back.
func (o *output) leaveHole(until uint32) error {
	info, err := o.file.Stat()
	if err != nil {
		return err
	}
	return o.fillHole(uint32(info.Size()), until)
}

func (o *output) fillHole(from, until uint32) error {
	for size := from; size < until; size += checkStep {
		if err := o.write(size, bytes.Repeat([]byte{holeByte}, int(min(until-size, checkStep)))); err != nil {
			return err
		}
	}
	return nil
}

// Blank makes a range of a copy a hole, durably.
func (d *Disk) Blank(id model.ExtentID, offset, end uint32) error {
	return d.overwrite(id, end, func(out *output) error {
		d.noteDamage(out.entry, offset)
		return out.fillHole(offset, end)
	})
}

// Overwrite puts a record in the place of one with the same header, durably.
func (d *Disk) Overwrite(id model.ExtentID, offset uint32, record []byte) error {
	return d.overwrite(id, offset+uint32(len(record)), func(out *output) error { return out.write(offset, record) })
}

func (d *Disk) overwrite(id model.ExtentID, end uint32, write func(*output) error) error {
	e, _ := d.find(id)
	if e == nil {
		return nil
	}
	out, err := d.openOutput(e)
	if err != nil {
		return err
	}
	defer out.close()
	if err := write(out); err != nil {
		return err
	}
	return out.sync(end, end)
}

func fetchSound(id model.ExtentID, offset, limit uint32, fetch Fetch) ([]byte, error) {
	records, err := fetch(offset, limit)
	if err != nil {
		return nil, err
	}
	if records, err = extent.SoundPrefix(id, offset, records); len(records) == 0 {
		return nil, errors.Join(fmt.Errorf("fetched no record of extent %d at offset %d", id, offset), err)
	}
	return records, nil
}

// NextSound returns the offset of the first sound record at or after an offset, or extent.NoOffset.
// A header is valid only in its own place, so it can be found behind any damage.
func (d *Disk) NextSound(id model.ExtentID, offset uint32) (uint32, error) {
	for {
		_, err := d.Read(id, offset, extent.HeaderSize, Once)
		if !errors.Is(err, extent.ErrNoRecord) {
			return offset, err
		}
		if offset, err = d.nextHeader(id, offset+1); err != nil || offset == extent.NoOffset {
			return offset, err
		}
	}
}

func (d *Disk) nextHeader(id model.ExtentID, offset uint32) (uint32, error) {
	file, err := d.files.open(id)
	if errors.Is(err, fs.ErrNotExist) {
		return extent.NoOffset, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	for rest := bufio.NewReaderSize(io.NewSectionReader(file, int64(offset), math.MaxUint32), checkStep); ; offset++ {
		header, err := rest.Peek(extent.HeaderSize)
		if errors.Is(err, io.EOF) {
			return extent.NoOffset, nil
		} else if err != nil {
			return 0, err
		}
		if _, err := extent.ParseHeader(id, offset, [extent.HeaderSize]byte(header)); err == nil {
			return offset, nil
		}
		_, _ = rest.Discard(1) // it is buffered
	}
}
