package storage

import (
	"cmp"

	"github.com/RaduBerinde/btreemap"

	"driftwood.example/driftwood/internal/cluster/model"
)

// keptSums follow from the files. A change costs the same however many there are, since the feed's entries wait behind it.
type keptSums struct {
	rows, size, archivedSize, digestSize int64
	cleans, redactions                   bag
	// These have the ids by the Last of their objects.
	onStores, inArchive *btreemap.BTreeMap[model.Seq, model.ExtentID]
}

func newKeptSums() keptSums {
	const degree = 32
	return keptSums{
		cleans: bag{btreemap.New[int64, int](degree, cmp.Compare)}, redactions: bag{btreemap.New[int64, int](degree, cmp.Compare)},
		onStores: btreemap.New[model.Seq, model.ExtentID](degree, cmp.Compare), inArchive: btreemap.New[model.Seq, model.ExtentID](degree, cmp.Compare),
	}
}

func (s *keptSums) objectsOf(archived bool) *btreemap.BTreeMap[model.Seq, model.ExtentID] {
	if archived {
		return s.inArchive
	}
	return s.onStores
}

// count adds a file or, with -1, takes it out.
func (s *keptSums) count(f *model.KeptFile, sign int) {
	bytes := int64(sign) * int64(f.Size)
	s.size += bytes
	if f.Archived {
		s.archivedSize += bytes
	}
	if f.Tier == 0 {
		s.rows += int64(sign) * int64(f.Rows-f.Deaths)
	} else {
		s.digestSize += bytes
	}
	s.cleans.add(f.Clean, sign)
	s.redactions.add(int64(f.Redactions), sign)
	if objects := s.objectsOf(f.Archived); sign > 0 {
		objects.ReplaceOrInsert(f.Object().Last, f.ID)
	} else {
		objects.Delete(f.Object().Last)
	}
}

// bag counts how often it has each number.
type bag struct {
	counts *btreemap.BTreeMap[int64, int]
}

func (b bag) add(number int64, times int) {
	if _, count, _ := b.counts.Get(number); count+times == 0 {
		b.counts.Delete(number)
	} else {
		b.counts.ReplaceOrInsert(number, count+times)
	}
}

// least is that of its numbers and one more.
func (b bag) least(other int64) int64 {
	if number, _, found := b.counts.Min(); found {
		return min(number, other)
	}
	return other
}
