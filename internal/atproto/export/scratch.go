package export

import (
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A scratch may always have tailBytes in memory, which is above all that the typical repository needs.
const tailBytes, sheetBytes = 256 << 10, 32 << 10

// dirtyBytes hold up a disk of 100 MB/s for 40 ms.
const dirtyBytes = 4 << 20

type sheet [sheetBytes]byte

var sheets = sync.Pool{New: func() any { return new(sheet) }}

// scratch is a file without a name, whose end is in memory. Once a write has failed, so does every later call.
type scratch struct {
	dir string
	// spare, if it is set, lends the bytes for a longer tail.
	spare *semaphore.Weighted

	file          *os.File // nil while the tail is all of it
	tail          []*sheet
	written, size int64
	synced        int64
	failure       error
}

func (s *scratch) append(b []byte) error {
	for s.failure == nil && len(b) > 0 {
		if s.size%sheetBytes == 0 {
			s.failure = s.addSheet()
		}
		if s.failure == nil {
			n := copy(s.tail[len(s.tail)-1][s.size%sheetBytes:], b)
			b, s.size = b[n:], s.size+int64(n)
		}
	}
	return s.failure
}

func (s *scratch) addSheet() (err error) {
	if len(s.tail)*sheetBytes >= tailBytes && (s.file != nil || s.spare == nil || !s.spare.TryAcquire(sheetBytes)) {
		err = s.flush()
	}
	s.tail = append(s.tail, sheets.Get().(*sheet))
	return err
}

func (s *scratch) flush() (err error) {
	defer s.dropTail()
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "export-"); err != nil {
			return fmt.Errorf("creating a file for an export: %w", err)
		}
		err = os.Remove(s.file.Name())
	}
	for i := 0; i < len(s.tail) && err == nil; i++ {
		_, err = s.file.Write(s.tail[i][:])
	}
	return err
}

func (s *scratch) writeBack() {
	if s.failure == nil && s.written-s.synced >= dirtyBytes {
		s.synced, s.failure = s.written, s.file.Sync()
	}
}

func (s *scratch) dropTail() {
	if borrowed := len(s.tail)*sheetBytes - tailBytes; borrowed > 0 {
		s.spare.Release(int64(borrowed))
	}
	for _, used := range s.tail {
		sheets.Put(used)
	}
	s.tail, s.written = nil, s.size
}

// access gives the part of a range that is in the file to one function, and the others to another.
func (s *scratch) access(b []byte, offset int64, inFile func(*os.File, []byte, int64) (int, error), inTail func(part, held []byte) int) (err error) {
	if s.failure != nil {
		return s.failure
	} else if offset+int64(len(b)) > s.size {
		return io.EOF
	}
	done := min(max(s.written-offset, 0), int64(len(b)))
	if done > 0 {
		_, err = inFile(s.file, b[:done], offset)
	}
	for done < int64(len(b)) {
		at := offset + done - s.written
		done += int64(inTail(b[done:], s.tail[at/sheetBytes][at%sheetBytes:]))
	}
	return err
}

func (s *scratch) read(b []byte, offset int64) error {
	return s.access(b, offset, (*os.File).ReadAt, func(part, held []byte) int { return copy(part, held) })
}

func (s *scratch) overwrite(b []byte, offset int64) error {
	return s.access(b, offset, (*os.File).WriteAt, func(part, held []byte) int { return copy(held, part) })
}

// ReadAt reads all of a range, or none.
func (s *scratch) ReadAt(b []byte, offset int64) (int, error) {
	if err := s.read(b, offset); err != nil {
		return 0, err
	}
	return len(b), nil
}

func (s *scratch) close() error {
	s.dropTail()
	s.failure = os.ErrClosed
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}
