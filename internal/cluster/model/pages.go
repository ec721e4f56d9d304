package model

// A segment's file lies in its extent as records of PageSize bytes, but for the
// last. So any range of it can be found, and copied, checked and repaired like any other record.
const (
	PageSize = 16 << 10
	// RecordHeader is the length of the header of an extent's record.
	RecordHeader = 12
)

// PagedLength is the length of the extent that holds the first size bytes of a file.
func PagedLength(size uint32) uint32 { return size + (size+PageSize-1)/PageSize*RecordHeader }

// PagedSize is how much of a file an extent of some length holds.
func PagedSize(length uint32) uint32 {
	const record = RecordHeader + PageSize
	return length/record*PageSize + max(length%record, RecordHeader) - RecordHeader
}

// Edit is new bytes for a range of a segment's file.
type Edit struct {
	Offset uint32
	Data   []byte
}

// End is the offset just past the edit.
func (e Edit) End() uint32 { return e.Offset + uint32(len(e.Data)) }

// Edits do not overlap.
type Edits []Edit

// Size is that of a file after the edits, given its size before.
func (es Edits) Size(size uint32) uint32 {
	for _, e := range es {
		size = max(size, e.End())
	}
	return size
}

// Apply edits the part of a file that begins at an offset.
func (es Edits) Apply(part []byte, offset uint32) {
	for _, e := range es {
		if start := max(e.Offset, offset); start < min(e.End(), offset+uint32(len(part))) {
			copy(part[start-offset:], e.Data[start-e.Offset:])
		}
	}
}
