package table

import (
	"bytes"
	"sync"
)

// lately has the rows that queries last read from files. Ingest asks for an account's key just before its commit is applied,
// and this spares the second read. A row is kept under its file, which never changes, so none can be stale.
type lately []latelyRow

type latelyRow struct {
	sync.Mutex
	file           uint64
	keyEnd, rowEnd uint16
	text           [latelyBytes - 20]byte
}

const (
	latelyBytes = 256
	// mostLately is a few times the commits that a backlog has on their way.
	mostLately = 1 << 15
)

func newLately(sizes Sizes) lately {
	return make(lately, min(mostLately, 1+sizes.Memory/64/latelyBytes))
}

func (l lately) slot(p probe) *latelyRow { return &l[uint64(p.hash)*uint64(len(l))>>32] }

// keep passes over a row that is unusually long.
func (l lately) keep(p probe, row []byte) {
	if s := l.slot(p); len(p.key)+len(row) <= len(s.text) {
		s.Lock()
		defer s.Unlock()
		s.file, s.keyEnd = p.in.file.ID, uint16(copy(s.text[:], p.key))
		s.rowEnd = s.keyEnd + uint16(copy(s.text[s.keyEnd:], row))
	}
}

// find returns a copy of the row in buffer, or nil.
func (l lately) find(p probe, buffer *[latelyBytes]byte) []byte {
	s := l.slot(p)
	s.Lock()
	defer s.Unlock()
	if s.keyEnd == 0 || s.file != p.in.file.ID || !bytes.Equal(s.text[:s.keyEnd], p.key) {
		return nil
	}
	return append(buffer[:0], s.text[s.keyEnd:s.rowEnd]...)
}
