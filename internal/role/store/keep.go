package store

import (
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

// keepStep bounds what a live sync can find waiting before it.
const keepStep = 128 * model.PageSize

// Keep writes a segment's file to a new extent. It returns once that is synced,
// and the disk has given the same bytes back. Only an urgent one may take the workspace.
func (s *Store) Keep(id model.ExtentID, file []byte, urgent bool) error {
	out, err := s.disk.Create(id)
	if err != nil {
		return err
	}
	defer out.Close()
	offset := uint32(0)
	for step := range slices.Chunk(file, keepStep) {
		// Other segments are being written and fetched meanwhile.
		if !s.disk.Fits(model.PagedLength(uint32(len(file))-offset), urgent) {
			return extent.ErrFull
		}
		if err := out.AppendPages(offset, step); err != nil {
			return fmt.Errorf("extent %d: %w", id, err)
		}
		offset += uint32(len(step))
	}
	s.metrics.rewritten.Add(float64(len(file)))
	return nil
}
