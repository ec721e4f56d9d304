package cbor

import "iter"

// Texts yields every text in some bytes, at any depth and keys included, up to the first item that is malformed.
// They point into b, and may not be valid UTF-8.
func Texts(b []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := b; ; {
			major, length, size := head(rest)
			rest = rest[size:]
			if size == 0 {
				return
			}
			if major != majorText && major != majorBytes {
				continue // the items of a list, a map or a tag follow its head
			}
			if length > uint64(len(rest)) || major == majorText && !yield(rest[:length:length]) {
				return
			}
			rest = rest[length:]
		}
	}
}
