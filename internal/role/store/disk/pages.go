package disk

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// syncStep bounds what a live sync can find waiting before it.
	syncStep  = 128 * model.PageSize
	checkStep = 16 * model.PageSize
)

// Keep writes a segment's file to a new extent. It returns once that is synced,
// and the disk itself has given the same bytes back. Urgent is as for Fits.
func (d *Disk) Keep(id model.ExtentID, file []byte, urgent bool) error {
	out, err := d.Create(id)
	if err != nil {
		return err
	}
	defer out.Close()
	for offset := 0; offset < len(file) && err == nil; offset += syncStep {
		// Other segments are being written and fetched meanwhile.
		if !d.Fits(model.PagedLength(uint32(len(file)-offset)), urgent) {
			return extent.ErrFull
		}
		err = out.appendPages(uint32(offset), file[offset:min(offset+syncStep, len(file))])
	}
	return err
}

func (a *Appender) appendPages(offset uint32, part []byte) error {
	at := model.Location{Extent: a.Extent(), Offset: model.PagedLength(offset)}
	for page := range slices.Chunk(part, model.PageSize) {
		at.Offset, at.Length, at.Checksum = at.End(), extent.HeaderSize+uint32(len(page)), extent.Checksum(page)
		if err := a.append(at, page); err != nil {
			return err
		}
	}
	if _, err := a.Sync(); err != nil {
		return err
	}
	for want := range slices.Chunk(part, checkStep) {
		back, err := extent.ReadPages(offset, uint32(len(want)), func(offset, limit uint32) ([]byte, error) {
			return a.out.disk.Read(a.Extent(), offset, limit, Uncached)
		})
		if err != nil {
			return err
		}
		if !bytes.Equal(back, want) {
			return errors.New("the disk gave back other bytes than were written")
		}
		offset += uint32(len(want))
	}
	return nil
}

// ReadUnchecked returns ranges of a segment's file, which have so many bytes in all. It leaves any fault for Read to judge.
func (d *Disk) ReadUnchecked(id model.ExtentID, ranges [][2]uint32, size uint32) ([]byte, error) {
	file, err := d.fs.Open(d.path(id))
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
