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
	if !s.keepsOrphans || s.Redactors == nil || !s.Control.View().Reached(model.Version6) {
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

// Blank overwrites whole records, since a backup that names one has its checksum. What is no sound batch cannot be searched, and goes too.
func (s unknownFiles) Blank(_ context.Context, file control.OrphanFile, r segment.Redactor) error {
	delete(s.orphans, file.ID)
	left := false
	for offset := uint32(0); offset < file.Size; {
		record, err := s.disk.Read(file.ID, offset, extent.HeaderSize, disk.Once)
		end, keep := offset+uint32(len(record)), false
		if errors.Is(err, extent.ErrNoRecord) {
			end, err = s.disk.NextSound(file.ID, offset+1)
		} else if err == nil {
			keep = isFreeOf(record[extent.HeaderSize:], r)
		}
		if err == nil && !keep {
			err = s.disk.Blank(file.ID, offset, min(end, file.Size))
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

// isFreeOf reports whether a payload is a batch in which a redactor covers nothing.
func isFreeOf(payload model.Payload, r segment.Redactor) bool {
	const laterSeq = 1<<53 - 1 // a batch does not say its seqs
	for len(payload) > 0 {
		key, rest, err := payload.Skip()
		if err != nil {
			return false
		}
		if r.MayCover(key) {
			ev := segment.Event{Seq: laterSeq}
			if ev.StoredEvent, _, err = payload.Next(); err != nil {
				return false
			}
			if changed, err := segment.Redact(r, &ev); changed || err != nil {
				return false
			}
		}
		payload = rest
	}
	return true
}
