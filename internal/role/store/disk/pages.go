package disk

import (
	"bytes"
	"errors"
	"slices"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

// AppendPages writes the part of a segment's file that starts at an offset, which is that of a page.
// It syncs, and checks that the disk itself gives the same bytes back.
func (a *Appender) AppendPages(offset uint32, part []byte) error {
	at := model.Location{Extent: a.Extent(), Offset: model.PagedLength(offset)}
	for page := range slices.Chunk(part, model.PageSize) {
		at.Offset, at.Length, at.Checksum = at.End(), extent.HeaderSize+uint32(len(page)), extent.Checksum(page)
		if err := a.Append(at, page); err != nil {
			return err
		}
	}
	if _, err := a.Sync(); err != nil {
		return err
	}
	back, err := extent.ReadPages(offset, uint32(len(part)), func(offset, limit uint32) ([]byte, error) {
		return a.out.disk.Read(a.Extent(), offset, limit, Uncached)
	})
	if err == nil && !bytes.Equal(back, part) {
		return errors.New("the disk gave back other bytes than were written")
	}
	return err
}
