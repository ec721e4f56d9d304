package export

import (
	"fmt"
	"io"
	"os"
)

// tailBytes is above all that the typical repository needs, which thus costs no system call.
const tailBytes = 256 << 10

// scratch is a file without a name, whose end is in memory. Once a write has failed, so does every later call.
type scratch struct {
	dir     string
	file    *os.File // nil while the tail is all of it
	tail    []byte
	size    int64
	failure error
}

func (s *scratch) append(b []byte) error {
	if s.failure == nil && len(s.tail)+len(b) > tailBytes {
		s.failure = s.flush(s.tail, b)
		s.tail = s.tail[:0]
	} else if s.failure == nil {
		s.tail = append(s.tail, b...)
	}
	s.size += int64(len(b))
	return s.failure
}

func (s *scratch) flush(parts ...[]byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "export-"); err != nil {
			return fmt.Errorf("creating a file for an export: %w", err)
		}
		err = os.Remove(s.file.Name())
	}
	for i := 0; i < len(parts) && err == nil; i++ {
		_, err = s.file.Write(parts[i])
	}
	return err
}

// locate returns how much of a range is in the file, and the rest of it.
func (s *scratch) locate(length int, offset int64) (inFile int, inTail []byte, err error) {
	written := s.size - int64(len(s.tail))
	if s.failure != nil {
		return 0, nil, s.failure
	} else if offset+int64(length) > s.size {
		return 0, nil, io.EOF
	}
	inFile = int(min(max(written-offset, 0), int64(length)))
	return inFile, s.tail[max(offset-written, 0):][:length-inFile], nil
}

func (s *scratch) read(b []byte, offset int64) error {
	inFile, inTail, err := s.locate(len(b), offset)
	if copy(b[inFile:], inTail); inFile > 0 {
		_, err = s.file.ReadAt(b[:inFile], offset)
	}
	return err
}

// ReadAt reads all of a range, or none.
func (s *scratch) ReadAt(b []byte, offset int64) (int, error) {
	if err := s.read(b, offset); err != nil {
		return 0, err
	}
	return len(b), nil
}

func (s *scratch) overwrite(b []byte, offset int64) error {
	inFile, inTail, err := s.locate(len(b), offset)
	if copy(inTail, b[inFile:]); inFile > 0 {
		_, err = s.file.WriteAt(b[:inFile], offset)
	}
	return err
}

func (s *scratch) close() error {
	if s.tail, s.failure = nil, os.ErrClosed; s.file == nil {
		return nil
	}
	return s.file.Close()
}
