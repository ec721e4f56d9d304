package disk

import (
	"bytes"
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	pageRecord = extent.HeaderSize + model.PageSize
	// syncStep bounds what a live sync can find waiting before it.
	syncStep  = 128 * pageRecord
	checkStep = 16 * model.PageSize
)

// Keep writes a segment's file to a new extent. It returns once that is synced,
// and the disk itself has given the same bytes back. Urgent is as for Fits.
func (d *Disk) Keep(id model.ExtentID, file []byte, urgent bool) error {
	a, err := d.Create(id)
	if err != nil {
		return err
	}
	defer a.Close()
	var records []byte
	for offset, end := uint32(0), model.PagedLength(uint32(len(file))); offset < end; offset += syncStep {
		if !d.Fits(end-offset, urgent) { // other segments are being written and fetched meanwhile
			return extent.ErrFull
		}
		records = extent.Pages(records, id, file, offset, min(syncStep, end-offset))
		if err := a.keep(offset, records); err != nil {
			return err
		}
	}
	return nil
}

func (a *Appender) keep(offset uint32, records []byte) error {
	a.open.RLock()
	defer a.open.RUnlock()
	if a.closed {
		return errRemoved
	}
	o := a.out
	if err := o.write(offset, records); err != nil {
		return err
	}
	if err := o.sync(offset, offset+uint32(len(records))); err != nil {
		return err
	}
	return o.disk.readBack(o.entry.id, offset, records)
}

func (d *Disk) readBack(id model.ExtentID, offset uint32, records []byte) error {
	for len(records) > 0 {
		back, err := d.ReadBack(id, offset, uint32(len(records)), Uncached)
		if err != nil {
			return err
		} else if !bytes.HasPrefix(records, back) {
			return errors.New("the disk gave back other bytes than were written")
		}
		records, offset = records[len(back):], offset+uint32(len(back))
	}
	return nil
}

// ReadUnchecked returns ranges of a segment's file, which have so many bytes in all. It leaves any fault for Read to judge.
func (d *Disk) ReadUnchecked(id model.ExtentID, ranges [][2]uint32, size uint32) ([]byte, error) {
	file, err := d.files.open(id)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	readOnce(file)
	data := make([]byte, 0, min(size, extent.ReadSize))
	for _, at := range ranges {
		if int(at[1]) > cap(data)-len(data) {
			return nil, fmt.Errorf("the ranges of a read have over %d bytes", cap(data))
		}
		for offset, end := at[0], at[0]+at[1]; offset < end; {
			skip := offset % model.PageSize
			length := min(end-offset, model.PageSize-skip)
			if _, err := file.ReadAt(data[len(data):][:length], int64(model.PagedLength(offset-skip)+extent.HeaderSize+skip)); err != nil {
				return nil, err
			}
			data, offset = data[:len(data)+int(length)], offset+length
		}
	}
	return data, nil
}
