package records

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// fan large files make a digest, which is then a large file of the next tier.
	fan = 16
	// rosterTime is how long rows of the log may be under no digest. Until then the window says whose they are.
	rosterTime = time.Hour
)

// Digests says which are due.
type Digests struct {
	FullBytes uint32
	Importing bool
	Now       int64 // in microseconds
}

// Due returns the first digest that a tier lacks, without its contents, and the files of the tier below that it is made of.
// It takes the place of any that begins at the same seq.
func (d Digests) Due(tier, below []model.KeptFile) (digest model.KeptFile, from, to int) {
	for _, region := range []model.SeqRange{{Last: model.FirstLogRow - 1}, {After: model.FirstLogRow - 1, Last: math.MaxInt64}} {
		begin, covered := region.After, region.After // they differ behind a digest that may grow
		for next := firstAbove(tier, begin); ; next++ {
			last := next == len(tier) || tier[next].After >= region.Last
			end := region.Last
			if !last {
				end = tier[next].After
			}
			if digest, from, to = d.span(below, model.SeqRange{After: begin, Last: end}); digest.Last > covered {
				atEnd := !last && (to == len(below) || below[to].After >= end) && (digest.Tier == 1 || digest.Last == end)
				if atEnd {
					digest.Last = end
				}
				if atEnd || digest.Parts == fan || digest.Tier == 1 && d.overdue(&below[firstAbove(below, covered)], covered) {
					return digest, from, to
				}
			}
			if last {
				break
			}
			begin, covered = tier[next].Last, tier[next].Last
			if tier[next].Parts < fan {
				begin = tier[next].After
			}
		}
	}
	return model.KeptFile{}, 0, 0
}

func firstAbove(files []model.KeptFile, seq int64) int {
	return sort.Search(len(files), func(i int) bool { return files[i].Last > seq })
}

func (d Digests) overdue(f *model.KeptFile, covered int64) bool {
	if f.Imported() {
		return !d.Importing
	}
	return d.Now-max(f.After, covered) > rosterTime.Microseconds()
}

// span takes files from the start of some seqs. Digests leave no seq out, so between two that do not meet, one is missing.
func (d Digests) span(below []model.KeptFile, seqs model.SeqRange) (digest model.KeptFile, from, to int) {
	digest.After, digest.Last, from = seqs.After, seqs.After, firstAbove(below, seqs.After)
	for to = from; to < len(below) && digest.Parts < fan; to++ {
		f := &below[to]
		if max(f.After, seqs.After) >= seqs.Last || f.Tier > 0 && f.After > digest.Last {
			break
		}
		if f.Parts > fan/2 || f.Tier == 0 && (f.Rows > fullRows/4 || f.Bytes > d.FullBytes/4) {
			digest.Parts++
		}
		digest.Tier, digest.Last, digest.Events = f.Tier+1, min(f.Last, seqs.Last), f.Events
		if f.Last > seqs.Last {
			digest.Events.Last = f.Events.After
		}
	}
	return digest, from, to
}

// Omitted returns, sorted, the topics that a digest of some pages leaves out: those that its parts do, and those that are worth a read of each part.
func Omitted(parts []Directory, fullBytes uint32) (omitted []string) {
	type size struct{ rows, bytes, length int64 }
	topics := map[string]size{}
	for _, d := range parts {
		omitted = append(omitted, d.Omitted...)
		for _, p := range d.Pages {
			s := topics[p.Topic]
			topics[p.Topic] = size{s.rows + int64(p.Rows), s.bytes + int64(p.Bytes), s.length + int64(p.Length)}
		}
	}
	var rows, bytes int64
	for _, topic := range slices.SortedFunc(maps.Keys(topics), func(a, b string) int { return cmp.Or(cmp.Compare(topics[a].bytes, topics[b].bytes), cmp.Compare(a, b)) }) {
		if s := topics[topic]; s.length > int64(len(parts))*model.PageSize || rows+s.rows > fullRows || bytes+s.bytes > int64(fullBytes) {
			omitted = append(omitted, topic)
		} else {
			rows, bytes = rows+s.rows, bytes+s.bytes
		}
	}
	slices.Sort(omitted)
	return slices.Compact(omitted)
}
