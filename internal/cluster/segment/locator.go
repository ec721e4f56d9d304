package segment

import (
	"encoding/binary"
	"hash/crc32"

	"driftwood.example/driftwood/internal/cluster/model"
)

// A page begins at every pageEvents-th event of a file. The locator has those offsets, and then the end of the records.
// Its entries have a fixed width, so that a segment's row is enough to find one.
const pageEvents, entrySize = 4, 4

func locatorSize(events uint32) uint32 {
	return entrySize*((events+pageEvents-1)/pageEvents+1) + crc32.Size
}

// EntryOf returns the span that PagesAt takes, for a seq of a segment that has a guide. It is a guess, which
// is wrong if the seqs jump later in the file. So an event that is not found there must be sought in its block.
func EntryOf(s *model.Segment, seq model.Seq) Span {
	number := uint32(max(int64(s.Events)-1-(s.Last-seq), 0))
	return Span{s.IndexSize + keySize*s.Events + crc32.Size + number/pageEvents*entrySize, 2 * entrySize}
}

// PagesAt returns a span that DecodePages takes. It is empty if the entry is plainly damaged.
func PagesAt(s *model.Segment, entry []byte) Span {
	start, end := binary.LittleEndian.Uint32(entry), binary.LittleEndian.Uint32(entry[entrySize:])
	if end < start || end > s.Size {
		return Span{}
	}
	return Span{start, end - start}
}
