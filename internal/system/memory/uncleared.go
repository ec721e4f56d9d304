package memory

import (
	"strings"
	"unsafe"
)

// Uncleared returns an empty slice with room for size bytes, which hold anything until they are written.
// Clearing a large buffer costs about as much as filling it, and only a strings.Builder gets memory without that.
func Uncleared(size int) []byte {
	if size == 0 {
		return []byte{}
	}
	var room strings.Builder
	room.Grow(size)
	room.WriteByte(0)                                               // an empty string need not point anywhere
	return unsafe.Slice(unsafe.StringData(room.String()), size)[:0] //nolint:gosec // the string is dropped here
}
