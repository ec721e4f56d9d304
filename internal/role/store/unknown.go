package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/store/disk"
	"driftwood.example/driftwood/internal/role/store/unknown"
)

// eraseTime is how long a search may put off the next report. It runs between reports, so that each names a file or what has replaced it.
const eraseTime = time.Second

func (s *Store) eraseUnknown(ctx context.Context) error {
	if !s.keepsOrphans || s.Redactors == nil {
		return nil
	}
	return unknown.Eraser{Store: s.Self, Holder: unknownFiles{s}, Control: s.Control, Redactors: s.Redactors}.Erase(ctx, eraseTime)
}

// unknownFiles is an unknown.Holder.
type unknownFiles struct{ *Store }

func (s unknownFiles) Read(_ context.Context, file control.OrphanFile, span segment.Span) ([]byte, error) {
	data, err := s.readPages(file.ID, file.Size, span)
	if errors.Is(err, extent.ErrNoRecord) {
		err = fmt.Errorf("%w: %w", segment.ErrCorrupt, err)
	}
	return data, err
}

func (s unknownFiles) Replace(_ context.Context, old control.OrphanFile, id model.ExtentID, file []byte) (control.OrphanFile, error) {
	if file != nil {
		if err := s.disk.Keep(id, file, true); err != nil {
			return old, errors.Join(err, s.disk.Remove(id))
		}
	}
	return control.OrphanFile{ID: id, Size: model.PagedLength(uint32(len(file)))}, s.disk.Remove(old.ID)
}

// Blank erases in place, since a backup names a batch by its offset. What is no sound batch cannot be searched, and becomes a hole.
func (s unknownFiles) Blank(_ context.Context, file control.OrphanFile, r segment.Redactor) error {
	delete(s.orphans, file.ID)
	left := false
	for offset := uint32(0); offset < file.Size; {
		record, err := s.readUnlessHung(file.ID, offset, extent.HeaderSize, disk.Once)
		end, changed, keep := offset+uint32(len(record)), false, false
		if errors.Is(err, extent.ErrNoRecord) {
			end, err = s.disk.NextSound(file.ID, offset+1)
		} else if err == nil {
			changed, keep = unknown.EraseInBatch(record[extent.HeaderSize:], r)
		}
		if err == nil && !keep {
			err = s.disk.Blank(file.ID, offset, min(end, file.Size))
		} else if err == nil && changed {
			err = s.disk.Overwrite(file.ID, offset, record)
		}
		if err != nil {
			return err
		}
		offset, left = end, left || keep
	}
	if left {
		return nil
	}
	return s.disk.Remove(file.ID)
}
