package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/store/disk"
)

// keepStep bounds what a live sync can find waiting before it.
const keepStep = 128 * model.PageSize

// Keep writes a segment's file to a new extent, behind live work. It returns once
// that is synced, and the disk has given the same bytes back.
func (s *Store) Keep(ctx context.Context, id model.ExtentID, file []byte) error {
	if !s.disk.CanSpare(model.PagedLength(uint32(len(file)))) {
		return extent.ErrFull
	}
	out, err := s.disk.Create(id)
	if err != nil {
		return err
	}
	defer out.Close()
	offset := uint32(0)
	for step := range slices.Chunk(file, keepStep) {
		if err := s.pacer.do(ctx, func() (int, error) { return len(step), s.keepStep(out, offset, step) }); err != nil {
			return fmt.Errorf("extent %d: %w", id, err)
		}
		offset += uint32(len(step))
	}
	s.metrics.rewritten.Add(float64(len(file)))
	return nil
}

func (s *Store) keepStep(out *disk.Appender, offset uint32, step []byte) error {
	at := model.Location{Extent: out.Extent(), Offset: model.PagedLength(offset)}
	for page := range slices.Chunk(step, model.PageSize) {
		at.Offset, at.Length, at.Checksum = at.End(), extent.HeaderSize+uint32(len(page)), extent.Checksum(page)
		if err := out.Append(at, page); err != nil {
			return err
		}
	}
	if _, err := out.Sync(); err != nil {
		return err
	}
	back, err := extent.ReadPages(offset, uint32(len(step)), func(offset, limit uint32) ([]byte, error) {
		return s.disk.Read(out.Extent(), offset, limit, disk.Uncached)
	})
	if err == nil && !bytes.Equal(back, step) {
		return errors.New("the disk gave back other bytes than were written")
	}
	return err
}
