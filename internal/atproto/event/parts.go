package event

import (
	"bytes"
	"slices"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
)

// Parts is a canonical #commit from its seq on, cut around its blocks. It points
// into the frame, and can be loaded again to reuse its memory.
//
// A commit's proof is every block but the signed commit and the records that
// its ops name. Without it the frame is still a valid #commit.
type Parts struct {
	Head      []byte // from the seq to the byte string that holds the CAR
	CARHeader []byte
	Blocks    []car.Section
	Tail      []byte // what follows the CAR
	Ops       []Op

	kept []cid.Link // sorted
}

// Load cuts up a frame that AppendCanonical wrote, given what stands before and
// after its seq. It reports false for any frame but a #commit.
func (p *Parts) Load(before, after []byte) (isCommit bool) {
	s := cbor.NewScanner(before)
	p.kept, p.Blocks, p.Ops = p.kept[:0], p.Blocks[:0], scanOps(&s, p.Ops[:0])
	if s.Failed() {
		return false
	}
	for i := range p.Ops {
		if link := p.Ops[i].CID; link != nil {
			p.kept = append(p.kept, link)
		}
	}
	s = cbor.NewScanner(after)
	scanToBlocks(&s)
	headEnd := s.Offset()
	archive := s.Bytes()
	tailStart := s.Offset()
	s.Expect("\x66commit")
	p.kept = append(p.kept, s.Link())
	if s.Failed() {
		return false
	}
	slices.SortFunc(p.kept, compareLinks)
	p.Head, p.Tail = after[:headEnd], after[tailStart:]
	var err error
	p.CARHeader, p.Blocks, err = car.Sections(p.Blocks, archive)
	return err == nil
}

func compareLinks(a, b cid.Link) int { return bytes.Compare(a, b) }

// IsProof reports whether a block belongs to the proof.
func (p *Parts) IsProof(block car.Section) bool {
	_, kept := slices.BinarySearchFunc(p.kept, block.Link, compareLinks)
	return !kept
}

// AppendWithoutProof appends what follows the seq, less the proof, which it drops from Blocks.
func (p *Parts) AppendWithoutProof(dst []byte) []byte {
	p.Blocks = slices.DeleteFunc(p.Blocks, p.IsProof)
	size := len(p.CARHeader)
	for _, block := range p.Blocks {
		size += len(block.Whole)
	}
	dst = append(cbor.AppendBytesHead(append(dst, p.Head...), size), p.CARHeader...)
	for _, block := range p.Blocks {
		dst = append(dst, block.Whole...)
	}
	return append(dst, p.Tail...)
}
