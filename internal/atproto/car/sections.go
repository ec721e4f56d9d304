package car

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"driftwood.example/driftwood/internal/atproto/cid"
)

// Section is a block as it stands in a CAR. Its hash has not been checked.
type Section struct {
	Link  cid.Link
	Data  []byte
	Whole []byte // the length, the link and the data
}

// Sections splits a CAR, and hashes nothing. It appends the blocks to dst, after an error those before it.
// The header includes its length.
func Sections(dst []Section, data []byte) (header []byte, blocks []Section, err error) {
	_, rest, err := cutSection(data)
	header = data[:len(data)-len(rest)]
	// A sound block has a whole CID. Shorter ones would take many times their size in the list.
	for room := len(rest) / cid.BinarySize; err == nil && len(rest) > 0; room-- {
		if room < 0 {
			return header, dst, fmt.Errorf("%w: its blocks are too short for their CIDs", ErrMalformed)
		}
		var block Section
		if rest, err = block.cut(rest); err == nil {
			dst = append(dst, block)
		}
	}
	return header, dst, err
}

var errNoCID = fmt.Errorf("%w: a block has no valid CID", ErrMalformed)

// cut reads the block that data starts with.
func (s *Section) cut(data []byte) (rest []byte, err error) {
	section, rest, err := cutSection(data)
	if err != nil {
		return nil, err
	}
	link, block, ok := cid.Cut(section)
	if !ok {
		return nil, errNoCID
	}
	s.Link, s.Data, s.Whole = link, block, data[:len(data)-len(rest)]
	return rest, nil
}

func (s *Section) check(sum cid.CID) error {
	if digest, ok := s.Link.Digest(); !ok || digest != sum {
		return fmt.Errorf("%w: %s", ErrHash, s.Link)
	}
	return nil
}

// AppendSectionHead appends what stands before the digest of a CBOR block of the given size.
func AppendSectionHead(dst []byte, size int) []byte {
	return append(binary.AppendUvarint(dst, uint64(cid.BinarySize+size)), cid.Prefix...)
}

// Find returns the first of the blocks that has a link.
func Find(blocks []Section, link cid.Link) (Section, bool) {
	for _, b := range blocks {
		if b.Link[len(b.Link)-1] == link[len(link)-1] && bytes.Equal(b.Link, link) {
			return b, true
		}
	}
	return Section{}, false
}
