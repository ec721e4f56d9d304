package car

import (
	"bufio"
	"cmp"
	"crypto/sha256"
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

// MaxHeldSize is above the largest tree node. A larger section can only be a record, and is hashed as it passes.
const MaxHeldSize = 640 << 10

// Reader streams the blocks of a CAR.
type Reader struct {
	Root cid.CID
	// Unheld, if it is set, is given the data of each block that is over MaxHeldSize, before that is checked.
	Unheld io.Writer

	in    *bufio.Reader
	large []byte // holds a section that does not fit in the buffer
}

// NewReader reads the header.
func NewReader(in io.Reader) (*Reader, error) {
	r := &Reader{in: bufio.NewReaderSize(in, readBufferSize)}
	size, err := r.nextSize()
	if size > MaxHeldSize {
		return nil, fmt.Errorf("%w: the header is over %d bytes", ErrMalformed, MaxHeldSize)
	}
	var section []byte
	if err == nil {
		section, err = r.take(size)
	}
	if err != nil {
		return nil, unexpected(err)
	}
	if r.Root, err = parseHeader(section, false); err != nil {
		return nil, err
	}
	return r, nil
}

// Next returns a block, which is valid until the next call, and has no Data if it is over MaxHeldSize.
// It returns io.EOF at an end between blocks, and io.ErrUnexpectedEOF at one inside a block.
func (r *Reader) Next() (Block, error) {
	size, err := r.nextSize()
	if err != nil {
		return Block{}, err
	}
	if size > MaxHeldSize {
		return r.pass(size)
	}
	var block Section
	whole, err := r.take(size)
	if err == nil {
		_, err = block.cut(whole)
	}
	if err == nil {
		err = block.check(cid.Sum(block.Data))
	}
	if err != nil {
		return Block{}, unexpected(err)
	}
	return Block{block.Link, block.Data}, nil
}

// pass checks a section without holding it.
func (r *Reader) pass(size int) (Block, error) {
	start, err := r.in.Peek(readBufferSize)
	if err != nil {
		return Block{}, unexpected(err)
	}
	_, width := sectionSize(start)
	link, _, ok := cid.Cut(start[width:])
	if !ok {
		return Block{}, errNoCID
	}
	block, hash := Section{Link: slices.Clone(link)}, sha256.New()
	skipped, _ := r.in.Discard(width + len(link)) // they are in the buffer
	if _, err := io.CopyN(io.MultiWriter(hash, cmp.Or(r.Unheld, io.Discard)), r.in, int64(size-skipped)); err != nil {
		return Block{}, unexpected(err)
	}
	return Block{Link: block.Link}, block.check(cid.CID(hash.Sum(nil)))
}

// nextSize is that of the next section, with its length.
func (r *Reader) nextSize() (int, error) {
	// Every section is longer than this, so the peek cannot wait for a later one.
	start, err := r.in.Peek(binary.MaxVarintLen32)
	if len(start) == 0 {
		return 0, err
	} else if err != nil {
		return 0, unexpected(err)
	}
	size, width := sectionSize(start)
	if width == 0 || size > MaxSectionSize {
		return 0, fmt.Errorf("%w: a section has a bad length, or one over %d bytes", ErrMalformed, MaxSectionSize)
	}
	return width + int(size), nil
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
