package event

import "driftwood.example/driftwood/internal/atproto/cbor"

// These two match a #commit as AppendCanonical writes it, which is several times quicker than reading any map.

// scanOps reads a frame from its start to the end of its ops, which it appends.
func scanOps(s *cbor.Scanner, ops []Op) []Op {
	s.Expect("\xa2\x61t\x67#commit\x62op\x01")
	if !s.Accept("\xab") {
		s.Expect("\xac")
	}
	s.Expect("\x63ops")
	for left := s.Array(); left > 0 && !s.Failed(); left-- {
		var op Op
		if !s.Accept("\xa3") {
			s.Expect("\xa4")
		}
		if s.Expect("\x63cid"); !s.Accept(cbor.Null) {
			op.CID = s.Link()
		}
		s.Expect("\x64path")
		if op.Path = s.Text(); s.Accept("\x64prev") {
			op.Prev = s.Link()
		}
		s.Expect("\x66action")
		op.Action = actionNamed(s.Text())
		ops = append(ops, op)
	}
	return ops
}

// scanToBlocks reads from just after the seq to just before the byte string that holds the CAR.
func scanToBlocks(s *cbor.Scanner) (did, time []byte) {
	s.Expect("\x64repo")
	did = s.Text()
	s.Expect("\x64time")
	time = s.Text()
	if s.Expect("\x65blobs\x80\x65since"); !s.Accept(cbor.Null) {
		s.Text()
	}
	s.Expect("\x66blocks")
	return did, time
}
