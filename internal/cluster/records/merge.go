package records

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/sorted"
)

const (
	// A merge waits for leastMerged files, unless no more would fit. So a row is written about once for each factor of that.
	leastMerged, mostMerged = 8, 64
	// DeathBytes is about the most that one takes in memory.
	DeathBytes = 2 * sorted.ItemBytes
	// SnapshotTime is how long a replaced record stays in the files, for the snapshots that began before.
	SnapshotTime = time.Hour
	purgeTime    = 7 * 24 * time.Hour
)

// Merges divides files that are in order into the runs that are to become one file each. It gives their indexes.
func Merges(files []model.KeptFile, fullBytes uint32) (runs [][2]int) {
	for from := 0; from < len(files); from++ {
		var rows, bytes, largest uint32
		to := from
		for ; to < min(len(files), from+mostMerged); to++ {
			f := &files[to]
			if rows+f.Rows > fullRows || bytes+f.Bytes > fullBytes || f.Imported() != files[from].Imported() {
				break
			}
			rows, bytes, largest = rows+f.Rows, bytes+f.Bytes, max(largest, f.Bytes)
		}
		if to-from >= leastMerged && largest <= bytes/2 || to-from > 1 && to < len(files) && largest <= bytes-bytes/8 {
			runs, from = append(runs, [2]int{from, to}), to-1
		}
	}
	return runs
}

// PurgeThrough returns the time up to which deaths are to be applied to every file, or 0 if that is not worth it yet.
// So many deaths are always worth it, and it takes about twice as many at most.
// It spares those of the last while. If it may spare none, any is worth it, since a few records can take most of the room.
func PurgeThrough(k *model.Keeping, files []model.KeptFile, many int64, spared time.Duration) int64 {
	through, clean := k.Through-spared.Microseconds(), k.Clean
	for _, s := range k.Scopes {
		clean = max(clean, s.Born) // Clean is no time on a relay that had no event
	}
	for _, s := range k.Scopes {
		if s.Whole {
			continue
		}
		// The rows that are yet to be imported need the later deaths, and those that are to be carried may need any.
		if through = min(through, s.Since); spared > 0 || len(k.Former) > 0 || through <= k.Clean {
			return 0
		}
	}
	if through-clean < spared.Microseconds() {
		return 0
	}
	var rows, deaths int64
	for _, f := range files {
		rows += int64(f.Rows)
		if f.Last > k.Clean {
			deaths += int64(f.Deaths)
		}
		if deaths > 2*many {
			return min(through, f.Last)
		}
	}
	if deaths > min(many, rows/16) || deaths > 0 && (spared == 0 || through-clean > purgeTime.Microseconds()) {
		return through
	}
	return 0
}
