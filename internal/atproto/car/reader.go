package car

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
)

// MaxSectionSize bounds one block of a streamed CAR, with its CID. It is well
// above the limit for a new record, since old repositories hold larger ones.
const MaxSectionSize = 5_000_000

const readBufferSize = 128 << 10

// Reader streams the blocks of a CAR.
type Reader struct {
	Root cid.CID

	in    *bufio.Reader
	large []byte // holds a section that does not fit in the buffer
}

// NewReader reads the header.
func NewReader(in io.Reader) (*Reader, error) {
	r := &Reader{in: bufio.NewReaderSize(in, readBufferSize)}
	section, err := r.section()
	if err != nil {
		return nil, unexpected(err)
	}
	if r.Root, err = parseHeader(section, false); err != nil {
		return nil, err
	}
	return r, nil
}

// Next returns a block, which is valid until the next call. It returns io.EOF
// at an end between blocks, and io.ErrUnexpectedEOF at one inside a block.
func (r *Reader) Next() (Block, error) {
	var block Section
	whole, err := r.section()
	if err == nil {
		_, err = block.cut(whole)
	}
	if err == nil {
		err = block.check(cid.Sum(block.Data))
	}
	if err != nil {
		return Block{}, err
	}
	return Block{block.Link, block.Data}, nil
}

// section includes its length.
func (r *Reader) section() ([]byte, error) {
	// Every section is longer than this, so the peek cannot wait for a later one.
	start, err := r.in.Peek(binary.MaxVarintLen32)
	if len(start) == 0 {
		return nil, err
	} else if err != nil {
		return nil, unexpected(err)
	}
	size, width := sectionSize(start)
	if width == 0 || size > MaxSectionSize {
		return nil, fmt.Errorf("%w: a section has a bad length, or one over %d bytes", ErrMalformed, MaxSectionSize)
	}
	whole, err := r.take(width + int(size))
	return whole, unexpected(err)
}

func (r *Reader) take(size int) ([]byte, error) {
	if size > readBufferSize {
		r.large = slices.Grow(r.large[:0], size)[:size]
		_, err := io.ReadFull(r.in, r.large)
		return r.large, err
	}
	buffered, err := r.in.Peek(size)
	if err != nil {
		return nil, err
	}
	_, err = r.in.Discard(size)
	return buffered, err
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
