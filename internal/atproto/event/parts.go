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
	Ops       []Op   // with only their paths and CIDs

	kept []cid.Link // sorted
}

// Load cuts up a frame that AppendCanonical wrote, given what stands before and
// after its seq. It reports false for any frame but a #commit.
func (p *Parts) Load(before, after []byte) (isCommit bool) {
	p.kept, p.Blocks, p.Ops = p.kept[:0], p.Blocks[:0], p.Ops[:0]
	if !p.loadOps(before) {
		return false
	}
	s := cbor.NewScanner(after)
	s.Expect("\x64repo")
	s.Text()
	s.Expect("\x64time")
	s.Text()
	s.Expect("\x65blobs\x80\x65since")
	if !s.Accept(cbor.Null) {
		s.Text()
	}
	s.Expect("\x66blocks")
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

func (p *Parts) loadOps(before []byte) bool {
	s := cbor.NewScanner(before)
	s.Expect("\xa2\x61t\x67#commit\x62op\x01")
	if !s.Accept("\xab") {
		s.Expect("\xac")
	}
	s.Expect("\x63ops")
	for range s.Array() {
		if !s.Accept("\xa3") {
			s.Expect("\xa4")
		}
		s.Expect("\x63cid")
		var link cid.Link
		if !s.Accept(cbor.Null) {
			link = s.Link()
			p.kept = append(p.kept, link)
		}
		s.Expect("\x64path")
		p.Ops = append(p.Ops, Op{Path: s.Text(), CID: link})
		if s.Accept("\x64prev") {
			s.Link()
		}
		s.Expect("\x66action")
		s.Text()
	}
	return !s.Failed()
}

func compareLinks(a, b cid.Link) int { return bytes.Compare(a, b) }

// IsProof reports whether a block belongs to the proof.
func (p *Parts) IsProof(block car.Section) bool {
	_, kept := slices.BinarySearchFunc(p.kept, block.Link, compareLinks)
	return !kept
}
