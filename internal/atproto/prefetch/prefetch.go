// Package prefetch asks the processor for memory that will be read soon, so that the waits for it overlap.
// It is only a hint: it reads nothing, and so can neither fault nor race.
package prefetch

import "unsafe"

// mostBytes is what is worth asking for. The processor follows a longer run by itself.
const mostBytes = 16 << 10

// Bytes fetches the start of data.
func Bytes(data []byte) { lines(unsafe.Pointer(unsafe.SliceData(data)), min(len(data), mostBytes)) }

// Text fetches the start of a string.
func Text(text string) { Bytes(unsafe.Slice(unsafe.StringData(text), len(text))) }

// Value fetches what a pointer points to, if anything.
func Value[T any](value *T) {
	if value != nil {
		lines(unsafe.Pointer(value), int(unsafe.Sizeof(*value)))
	}
}
