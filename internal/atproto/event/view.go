package event

import (
	"slices"

	"driftwood.example/driftwood/internal/atproto/cbor"
)

// View is a frame that this relay wrote, read without copying or allocating. It
// points into the frame, and can be loaded again to reuse its memory.
type View struct {
	Kind Kind
	// These are text, and empty where the frame has none.
	DID, Time, Rev, Handle, Status []byte

	Active bool
	Blocks []byte // has the records of the ops
	Ops    []Op
}

// Load reads a canonical frame.
func (v *View) Load(frame []byte) error {
	if v.loadCommit(frame) || v.loadNotice(frame) {
		return nil
	}
	return v.loadAny(frame)
}

func (v *View) loadCommit(frame []byte) (isCommit bool) {
	s := cbor.NewScanner(frame)
	*v = View{Kind: Commit, Ops: scanOps(&s, v.Ops[:0])}
	s.Expect("\x63rev")
	v.Rev = s.Text()
	s.Expect("\x63seq")
	if s.Failed() {
		return false
	}
	_, after, _ := cbor.Cut(frame[s.Offset():]) // nothing is left after a fault
	s = cbor.NewScanner(after)
	v.DID, v.Time = scanToBlocks(&s)
	v.Blocks = s.Bytes()
	return !s.Failed() && !slices.ContainsFunc(v.Ops, func(op Op) bool { return op.Action == 0 || !ValidPath(op.Path) })
}

// loadNotice scans an #identity or an #account. Those pass every filter of collections, so they are most of a narrow replay.
func (v *View) loadNotice(frame []byte) (isNotice bool) {
	s := cbor.NewScanner(frame)
	*v = View{Kind: Identity, Ops: v.Ops[:0]}
	var hasText bool
	if s.Accept("\xa2\x61t\x69#identity\x62op\x01") {
		if hasText = !s.Accept("\xa3"); hasText {
			s.Expect("\xa4")
		}
	} else {
		s.Expect("\xa2\x61t\x68#account\x62op\x01")
		if v.Kind, hasText = Account, !s.Accept("\xa4"); hasText {
			s.Expect("\xa5")
		}
	}
	s.Expect("\x63did")
	v.DID = s.Text()
	s.Expect("\x63seq")
	s.Value()
	s.Expect("\x64time")
	v.Time = s.Text()
	if v.Kind == Account {
		if v.Active = s.Accept("\x66active\xf5"); !v.Active {
			s.Expect("\x66active\xf4")
		}
		if hasText {
			s.Expect("\x66status")
			v.Status = s.Text()
		}
	} else if hasText {
		s.Expect("\x66handle")
		v.Handle = s.Text()
	}
	return s.Done()
}

func (v *View) loadAny(frame []byte) error {
	kind, body, err := cutFrame(frame)
	if err != nil {
		return err
	}
	f := readFields(kind, body)
	if f.records != nil {
		f.blocks = f.records
	}
	v.Kind = kind
	v.DID, _ = f.did.Text()
	v.Time, _ = f.time.Text()
	v.Rev, _ = f.rev.Text()
	v.Handle, _ = f.handle.Text()
	v.Status, _ = f.status.Text()
	v.Active, _ = f.active.Bool()
	v.Blocks, _ = f.blocks.Bytes()
	v.Ops, err = readOps(v.Ops[:0], f.ops)
	return err
}
