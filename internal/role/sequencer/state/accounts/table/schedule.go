package table

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/system/memory"
)

// Sizes are in bytes.
type Sizes struct {
	// Memory is the most that the journal takes, under 3.6 GiB.
	Memory int64
	// Step is the least journal that is worth a write-back, and half the least that is worth two files.
	Step int64
}

// SizesFor suits the process's memory, and a disk.
func SizesFor(disk int64) Sizes {
	return Sizes{Memory: min(memory.Shares().Accounts, max(disk/4, 64*memory.MiB)), Step: min(16*memory.MiB, disk/256)}
}

// fewestRanges keeps one write-back small beside the table. There are at most about twice as many, each with an open file.
const fewestRanges = 48

// importGrowth is about how many times larger an import makes a small table before that is written again.
const importGrowth = 6

func (s Sizes) fileBytes(l *layout) int64 { return max(2*s.Step, l.bytes/fewestRanges) }

// plan is the next write-back: some neighbouring ranges, or none.
type plan struct {
	from, to int
	due      bool
}

// next has the table written once for as many bytes of changes as it has itself, or as memory holds.
// The changes of an import replace nothing, so more of them may wait.
func (s Sizes) next(l *layout, journaled, importing bool) plan {
	worth := l.bytes
	if importing {
		worth *= importGrowth
	}
	first, due := slices.IndexFunc(l.ranges, func(k *keyRange) bool { return k.file == nil }), true
	if first < 0 || !journaled || l.bytes < s.Step {
		waiting := l.waiting()
		if len(waiting) == 0 {
			return plan{}
		}
		first, due = slices.Index(l.ranges, waiting[0]), l.outgrows(min(max(worth, s.Step), s.Memory/8*6))
	}
	p := plan{first, first + 1, due}
	for bytes := l.ranges[first].bytes; journaled && p.to < len(l.ranges); p.to++ {
		if bytes += l.ranges[p.to].bytes; bytes > s.fileBytes(l) {
			break
		}
	}
	return p
}

// urgent reports that an Apply may soon have to wait.
func (s Sizes) urgent(l *layout) bool { return l.outgrows(s.Memory / 8 * 7) }

// waiting returns the ranges that have changes, with the oldest first.
func (l *layout) waiting() []*keyRange {
	waiting := slices.DeleteFunc(slices.Clone(l.ranges), func(k *keyRange) bool { return k.changed.taken == 0 })
	slices.SortStableFunc(waiting, func(a, b *keyRange) int { return cmp.Compare(a.since, b.since) })
	return waiting
}

// outgrows reports whether the journal would pass a limit, if from now on the table were written once for each limit of changes.
// Going by that spreads the write-backs evenly, even where all ranges are equally old.
func (l *layout) outgrows(limit int64) bool {
	var before int64
	for _, k := range l.waiting() {
		if float64(l.ring.head-k.since)/float64(limit)+float64(before)/float64(l.bytes+1) >= 1 {
			return true
		}
		before += k.bytes
	}
	return false
}
