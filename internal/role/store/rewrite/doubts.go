package rewrite

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/volume"
)

const doubtName = "%d-%d"

// doubts are the segments of which an upload may still arrive. An empty file for each tells
// the next process. Like the trace it is only a hint, since uploads must go on with a full disk.
type doubts struct {
	dir      string // "" for none
	segments []model.Segment
}

func (d *doubts) load(dir string) {
	d.dir = dir
	entries, _ := os.ReadDir(dir) // mostly there is none
	for _, entry := range entries {
		var s model.Segment
		if _, err := fmt.Sscanf(entry.Name(), doubtName, &s.Last, &s.ID); err == nil {
			d.segments = append(d.segments, s)
		}
	}
}

func (d *doubts) path(s *model.Segment) string {
	return filepath.Join(d.dir, fmt.Sprintf(doubtName, s.Last, s.ID))
}

// add comes before an upload. It reports whether the segment was in no doubt until now.
func (d *doubts) add(s *model.Segment) bool {
	if slices.ContainsFunc(d.segments, func(known model.Segment) bool { return known.ID == s.ID }) {
		return false
	}
	named := model.Segment{ID: s.ID, Last: s.Last}
	d.segments = append(d.segments, named)
	if d.dir != "" {
		_ = errors.Join(os.MkdirAll(d.dir, 0o755), os.WriteFile(d.path(&named), nil, 0o644), volume.SyncFolder(vfs.Default, d.dir))
	}
	return true
}

func (d *doubts) drop(settled func(model.Segment) bool) {
	d.segments = slices.DeleteFunc(d.segments, func(s model.Segment) bool {
		if settled(s) && d.dir != "" {
			_ = os.Remove(d.path(&s))
		}
		return settled(s)
	})
}

// above forgets the segments that have expired, and returns the others.
func (d *doubts) above(trimmed model.Seq) []model.Segment {
	d.drop(func(s model.Segment) bool { return s.Last <= trimmed })
	return slices.Clone(d.segments)
}
