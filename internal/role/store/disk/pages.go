package disk

import (
	"bytes"
	"errors"
	"slices"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

const checkStep = 16 * model.PageSize

// AppendPages writes the part of a segment's file that starts at an offset, which is that of a page.
// It syncs, and checks that the disk itself gives the same bytes back. Ask Fits first.
func (a *Appender) AppendPages(offset uint32, part []byte) error {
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
