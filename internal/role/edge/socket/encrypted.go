package socket

import (
	"bufio"
	"sync"

	"driftwood.example/driftwood/internal/system/gather"
)

// recordBytes is the most that one TLS record holds.
const recordBytes = 16 << 10

// recordWriters let small messages share a record. Large ones pass through uncopied.
var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, recordBytes) }}

// gatherer is a gather.Conn.
type gatherer interface {
	TryHold() bool
	TrySend() bool
	Send() error
}

// offerEncrypted encrypts what it takes at once, so that the socket waits with nothing but its own copy.
func (s *Socket) offerEncrypted(buffers [][]byte) (n int, err error) {
	w := recordWriters.Get().(*bufio.Writer)
	defer recordWriters.Put(w)
	w.Reset(s.conn)
	for _, buffer := range buffers {
		taken, _ := w.Write(buffer[:min(len(buffer), gather.Size-n)]) // Flush returns any error
		n += taken
	}
	return n, w.Flush()
}
