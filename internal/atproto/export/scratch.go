package export

import (
	"bufio"
	"errors"
	"fmt"
	"os"
)

const writeBufferSize = 128 << 10

// scratch is an append-only file without a name.
type scratch struct {
	file   *os.File
	writer *bufio.Writer
	size   int64
}

func createScratch(dir string) (*scratch, error) {
	file, err := os.CreateTemp(dir, "export-")
	if err != nil {
		return nil, fmt.Errorf("creating a file for an export: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &scratch{file: file, writer: bufio.NewWriterSize(file, writeBufferSize)}, nil
}

// append fails for good once it has failed, and so does every later read.
func (s *scratch) append(b []byte) error {
	_, err := s.writer.Write(b)
	s.size += int64(len(b))
	return err
}

func (s *scratch) read(b []byte, offset int64) error {
	if err := s.writer.Flush(); err != nil {
		return err
	}
	_, err := s.file.ReadAt(b, offset)
	return err
}

func (s *scratch) close() error { return s.file.Close() }
