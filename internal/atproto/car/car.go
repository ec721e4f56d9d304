// Package car reads and writes CAR files, the archives that carry blocks.
// No block leaves this package before its hash has matched its name.
package car

import (
	"encoding/binary"
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
)

var (
	// ErrMalformed means that the bytes are not a CAR of version 1 with a commit
	// as its first root.
	ErrMalformed = errors.New("malformed CAR")
	// ErrHash means that a block is not what its CID says, or that the CID uses a
	// hash other than SHA-256.
	ErrHash = errors.New("block does not match its CID")
)

// Block is a block whose hash has been checked.
type Block struct {
	Link cid.Link
	Data []byte
}

// Single returns a CAR that holds one CBOR block, which is also its root.
func Single(block []byte) []byte {
	root := cid.Sum(block)
	header := cbor.AppendText(cbor.AppendMap(nil, 2), "roots")
	header = cbor.AppendCID(cbor.AppendArray(header, 1), &root)
	header = cbor.AppendInt(cbor.AppendText(header, "version"), 1)

	out := append(binary.AppendUvarint(nil, uint64(len(header))), header...)
	return append(append(AppendSectionHead(out, len(block)), root[:]...), block...)
}

// sectionSize reads the length that precedes the header and each block. The
// width is 0 if b ends first or the length is not in its shortest form.
func sectionSize(b []byte) (size uint64, width int) {
	size, width = binary.Uvarint(b)
	if width <= 0 || b[width-1] == 0 {
		return 0, 0
	}
	return size, width
}

// parseHeader returns the first root of a CAR. One that is passed on must be plain: consumers' readers refuse an unknown field, or a root that is no link.
func parseHeader(data []byte, plain bool) (cid.CID, error) {
	section, _, err := cutSection(data)
	if err != nil {
		return cid.CID{}, err
	}
	header, rest, err := cbor.Cut(section)
	if err != nil || len(rest) > 0 {
		return cid.CID{}, fmt.Errorf("%w: the header is not CBOR", ErrMalformed)
	}
	var roots, version cbor.Value
	for name, value := range header.Fields() {
		switch {
		case string(name) == "roots" && roots == nil:
			roots = value
		case string(name) == "version" && version == nil:
			version = value
		case string(name) == "roots" || string(name) == "version":
			return cid.CID{}, fmt.Errorf("%w: the header repeats %s", ErrMalformed, name)
		case plain:
			return cid.CID{}, fmt.Errorf("%w: the header has an unknown field", ErrMalformed)
		}
	}
	if number, _ := version.Int(); number != 1 {
		return cid.CID{}, fmt.Errorf("%w: the version is not 1", ErrMalformed)
	}
	var first cid.Link
	for root := range roots.Items() {
		link, isLink := root.Link()
		if first == nil {
			first = link
		}
		if !plain {
			break
		}
		if !isLink {
			return cid.CID{}, fmt.Errorf("%w: a root is not a link", ErrMalformed)
		}
	}
	root, ok := first.CID()
	if !ok {
		return cid.CID{}, fmt.Errorf("%w: the first root is not a link to a CBOR block", ErrMalformed)
	}
	return root, nil
}
