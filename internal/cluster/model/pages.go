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
