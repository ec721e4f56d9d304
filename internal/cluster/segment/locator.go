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

func locatorOffset(s *model.Segment) uint32 { return s.IndexSize + keySize*s.Events + crc32.Size }

// EntryOf returns the span that PagesAt takes, for a seq of a segment that has a guide. It is a guess, which
// is wrong if the seqs jump later in the file. So an event that is not found there must be sought in its block.
func EntryOf(s *model.Segment, seq model.Seq) Span {
	number := uint32(max(int64(s.Events)-1-(s.Last-seq), 0))
	return Span{locatorOffset(s) + number/pageEvents*entrySize, 2 * entrySize}
}

// PagesAt returns a span that DecodePages takes. It is empty if the entry is plainly damaged.
func PagesAt(s *model.Segment, entry []byte) Span {
	start, end := binary.LittleEndian.Uint32(entry), binary.LittleEndian.Uint32(entry[entrySize:])
	if end < start || end > s.Size {
		return Span{}
	}
	return Span{start, end - start}
}

// Hint is where an event's pages were when a carried guide was made: their offset, and their length in a few bits. It
// saves the read of the locator, which in a bucket costs as much as that of the event. It is 0 if there is none.
type Hint uint32

const hintLengthBits, hintUnit = 5, 128

// Pages may end inside a page, and is wrong if the segment has since been written again.
func (h Hint) Pages(s *model.Segment) Span {
	offset := min(uint32(h>>hintLengthBits), s.Size)
	return Span{offset, min(uint32(h%(1<<hintLengthBits))*hintUnit, s.Size-offset)}
}

// Locator is all of a segment's.
type Locator struct {
	row     *model.Segment
	entries []byte
}

// ReadLocator returns one without hints if it cannot be read.
func ReadLocator(s *model.Segment, read func(Span) ([]byte, error)) Locator {
	entries, _ := read(Span{locatorOffset(s), locatorSize(s.Events)})
	return Locator{s, entries}
}

func (l Locator) hint(seq model.Seq) Hint {
	if l.entries == nil {
		return 0
	}
	pages := PagesAt(l.row, EntryOf(l.row, seq).In(l.entries, locatorOffset(l.row)))
	if units := (pages.Length + hintUnit - 1) / hintUnit; units < 1<<hintLengthBits && pages.Offset < 1<<(32-hintLengthBits) {
		return Hint(pages.Offset<<hintLengthBits | units)
	}
	return 0
}
