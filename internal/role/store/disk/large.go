package disk

import (
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A record is rewritten whole, into a segment that may have a quarter of the workspace before it and must leave a third.
// So on a small store one record can be too large for the workspace, which then grows for as long as the store has it.

// excess is what the workspace lacks to rewrite a record of n bytes.
func (s *space) excess(n int64) int64 { return max(n-model.Workspace(s.capacity())/3, 0) }

// grown is the largest excess of the records that the store has.
func (s *space) grown() (most int64) {
	for _, excess := range s.large {
		most = max(most, excess)
	}
	return most
}

// outgrows reports that not even an empty store has room for a record and its excess.
func (s *space) outgrows(excess int64) bool {
	empty := s.empty()
	return excess > 0 && 2*excess+model.Workspace(s.capacity())/3 > empty.room()
}

// cost is the room that a new record takes. One that outgrows the store is let in without its excess, as it may compress or expire.
func (s *space) cost(n int64) int64 {
	if s.outgrows(s.excess(n)) {
		return n
	}
	return n + max(s.excess(n)-s.grown(), 0)
}

func (s *space) noteRecord(id model.ExtentID, n int64) {
	if excess := s.excess(n); excess > s.large[id] {
		s.large[id] = excess
	}
}

// findLarge reads, at a start, the headers of the few files that can have such a record.
func (d *Disk) findLarge() {
	if d.space.Stored > max(d.space.capacity(), 1<<30) { // the limit was lowered, so they may be many
		return
	}
	for id, e := range d.entries {
		if d.space.excess(int64(e.Size)) > 0 {
			d.space.noteRecord(id, int64(d.largestRecord(e)))
		}
	}
}

// largestRecord ends at any fault, which is for reads to report.
func (d *Disk) largestRecord(e *entry) (largest uint32) {
	file, err := d.files.open(e.id)
	if err != nil {
		return 0
	}
	defer file.Close()
	for offset := uint32(0); offset < e.Size; {
		var header [extent.HeaderSize]byte
		_, _ = file.ReadAt(header[:], int64(offset)) // it has a checksum
		at, err := extent.ParseHeader(e.id, offset, header)
		if err != nil {
			break
		}
		largest, offset = max(largest, at.Length), at.End()
	}
	return largest
}
