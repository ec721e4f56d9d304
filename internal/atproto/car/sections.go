package car

import (
	"bytes"
	"encoding/binary"

	"driftwood.example/driftwood/internal/atproto/cid"
)

// Section is a block as it stands in a CAR. Its hash has not been checked.
type Section struct {
	Link  cid.Link
	Data  []byte
	Whole []byte // the length, the link and the data
}

// Sections splits a CAR that an Archive has accepted before, and hashes nothing.
// It appends the blocks to dst. The header includes its length.
func Sections(dst []Section, data []byte) (header []byte, blocks []Section, ok bool) {
	_, rest, err := cutSection(data)
	if err != nil {
		return nil, dst, false
	}
	header = data[:len(data)-len(rest)]
	for data = rest; len(data) > 0; data = rest {
		var section []byte
		if section, rest, err = cutSection(data); err != nil {
			return nil, dst, false
		}
		link, block, ok := cid.Cut(section)
		if !ok {
			return nil, dst, false
		}
		dst = append(dst, Section{Link: link, Data: block, Whole: data[:len(data)-len(rest)]})
	}
	return header, dst, true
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
