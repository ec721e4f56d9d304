package index

import (
	"cmp"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"driftwood.example/driftwood/internal/cluster/model"
)

// A series is the runs of imported rows, or those of the log. They are in order, and leave no seq out.
const (
	importedSeries = iota
	logSeries
)

func seriesOf(seqs model.SeqRange) int {
	if seqs.After < model.FirstLogRow {
		return importedSeries
	}
	return logSeries
}

// Format is that of the runs. A folder of another is of no use.
const Format = 2

const runSuffix = ".run"

// Snapshot is the index at one moment. It is safe for concurrent use.
type Snapshot struct {
	series [2][]*Run // neither is edited
}

// Imported is the seq up to which it has the imported rows.
func (s Snapshot) Imported() int64 { return s.end(importedSeries) }

// Logged is the seq up to which it has the rows of the log.
func (s Snapshot) Logged() int64 { return s.end(logSeries) }

func (s Snapshot) end(series int) int64 {
	if runs := s.series[series]; len(runs) > 0 {
		return runs[len(runs)-1].Seqs.Last
	}
	return [...]int64{importedSeries: 0, logSeries: model.FirstLogRow}[series]
}

func (s Snapshot) runs(yield func(*Run) bool) {
	for _, runs := range s.series {
		for _, r := range runs {
			if !yield(r) {
				return
			}
		}
	}
}

// Size is that of all runs, and of those in memory.
func (s Snapshot) Size() (all, inMemory int64) {
	for r := range s.runs {
		all += r.size()
		if r.file == nil {
			inMemory += r.size()
		}
	}
	return all, inMemory
}

// Redactions is how many it is known to be free of.
func (s Snapshot) Redactions() uint64 {
	least := uint64(math.MaxUint64)
	for r := range s.runs {
		least = min(least, r.clean.Load())
	}
	return least
}

// Index is the runs of one folder. Those that are small stay in memory, and are made again after a start. It is safe for concurrent use.
type Index struct {
	dir      string
	runBytes int64

	mu      sync.Mutex
	now     Snapshot
	merging map[*Run]bool
}

// Open takes up the runs in a folder, which it creates, and removes what is of no use there. New runs of over runBytes go to that folder.
func Open(dir string, runBytes int64) (*Index, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	var found []*Run
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		if !strings.HasSuffix(path, runSuffix) {
			err = errors.Join(err, os.Remove(path))
		} else if r, unreadable := openRun(path); unreadable != nil {
			err = errors.Join(err, os.Remove(path))
		} else {
			found = append(found, r)
		}
	}
	// A crash may have left a merged run beside its sources.
	slices.SortFunc(found, func(a, b *Run) int {
		return cmp.Or(cmp.Compare(a.Seqs.After, b.Seqs.After), cmp.Compare(b.Seqs.Last, a.Seqs.Last), cmp.Compare(b.Redactions, a.Redactions))
	})
	x := &Index{dir: dir, runBytes: runBytes, merging: map[*Run]bool{}}
	for _, r := range found {
		if r.Seqs.After == x.now.end(seriesOf(r.Seqs)) {
			x.Add(r)
		} else {
			err = errors.Join(err, r.remove(0))
		}
	}
	if err != nil {
		x.Close()
		return nil, err
	}
	return x, nil
}

// Snapshot returns how it stands.
func (x *Index) Snapshot() Snapshot {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.now
}

// Add takes a run that begins where its series ends.
func (x *Index) Add(r *Run) {
	x.mu.Lock()
	defer x.mu.Unlock()
	series := &x.now.series[seriesOf(r.Seqs)]
	*series = append(slices.Clip(*series), r)
}

// Close must follow the end of every merge. It leaves the files.
func (x *Index) Close() {
	for r := range x.Snapshot().runs {
		r.close()
	}
}
