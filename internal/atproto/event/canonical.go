package event

import (
	"bytes"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cbor"
)

// These match a #commit as AppendCanonical and most hosts write it, which is several times quicker than reading any map.

const commitHeader = "\xa2\x61t\x67#commit\x62op\x01"

// scanCommit returns nil for any frame but a valid #commit with its fields in that order.
func scanCommit(frame []byte) *Event {
	if !bytes.HasPrefix(frame, []byte(commitHeader+"\xac")) || len(frame) > MaxFrameSize {
		return nil
	}
	var together struct {
		Event
		usual [1]Op
	}
	ev, s := &together.Event, cbor.NewScanner(frame)
	ev.Kind, ev.Ops = Commit, scanOps(&s, together.usual[:0])
	next := func(key string) cbor.Value {
		s.Expect(key)
		return s.Value()
	}
	var f fields
	f.rev, f.seq, f.did, f.time, _ = next("\x63rev"), next("\x63seq"), next("\x64repo"), next("\x64time"), next("\x65blobs")
	f.since, f.blocks, f.commit, _ = next("\x65since"), next("\x66blocks"), next("\x66commit"), next("\x66rebase")
	f.tooBig, f.prevData = next("\x66tooBig"), next("\x68prevData")
	if !s.Done() || ev.readCommon(&f) != nil || ev.readCommit(&f) != nil {
		return nil
	}
	for i := range ev.Ops {
		if ev.Ops[i].check(true, true, ev.Ops[:i]) != nil {
			return nil
		}
	}
	return ev
}

// scanOps reads a frame from its start to the end of its ops, which it appends.
func scanOps(s *cbor.Scanner, ops []Op) []Op {
	s.Expect(commitHeader)
	if !s.Accept("\xab") {
		s.Expect("\xac")
	}
	s.Expect("\x63ops")
	left := s.Array()
	if left > MaxOps {
		s.Fail()
	}
	for ops = slices.Grow(ops, min(left, MaxOps)); left > 0 && !s.Failed(); left-- {
		var op Op
		hasPrev := !s.Accept("\xa3")
		if hasPrev {
			s.Expect("\xa4")
		}
		s.Expect("\x63cid")
		if !s.Accept(cbor.Null) {
			op.CID = s.Link()
		}
		s.Expect("\x64path")
		op.Path = s.Text()
		if hasPrev {
			s.Expect("\x64prev")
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
	s.Expect("\x65blobs\x80\x65since")
	if !s.Accept(cbor.Null) {
		s.Text()
	}
	s.Expect("\x66blocks")
	return did, time
}
