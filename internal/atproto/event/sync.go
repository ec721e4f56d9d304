package event

import (
	"bytes"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cbor"
)

// BecomeSync turns a verified #commit into a #sync of the same rev. Its ops and their records stay,
// so that the records feed can still give them. Its canonical frame has two more fields for them.
func (ev *Event) BecomeSync() {
	header, blocks, _ := car.Sections(nil, ev.Blocks)
	sync := Event{Kind: Sync, Seq: ev.Seq, DID: ev.DID, Time: ev.Time, Rev: ev.Rev, Ops: ev.Ops, Records: slices.Clone(header)}
	for _, block := range blocks {
		if bytes.Equal(block.Link, ev.Commit.Link()) {
			sync.Blocks = car.Single(block.Data)
		}
		if slices.ContainsFunc(ev.Ops, func(op Op) bool { return bytes.Equal(op.CID, block.Link) }) {
			sync.Records = append(sync.Records, block.Whole...)
		}
	}
	*ev = sync
}

// CommitAsSync is BecomeSync for what stands before and after the seq in a canonical #commit.
func CommitAsSync(before, after []byte) (_, _ []byte) {
	ev, _ := Parse(slices.Concat(before, AppendSeq(nil, 1), after)) // it passed before it was stored
	if ev.Kind == Account {                                         // it has been erased
		return before, after
	}
	ev.BecomeSync()
	frame, slot := ev.AppendCanonical(nil, time.Time{})
	return frame[:slot], frame[slot:]
}

// AsPlainSync is CommitAsSync, and also takes a #sync that was a commit. The frame has the lexicon's fields alone. Any ops
// and records follow it as a map of their own, the aside, which is stored with the frame and never sent with it.
func AsPlainSync(before, after []byte) (_, _ []byte) {
	stored := slices.Concat(before, AppendSeq(nil, 1), after)
	ev, err := Parse(stored)
	if err != nil { // it passed as a commit, whose signed block may be too large for a #sync
		return before, after
	}
	if ev.Kind == Commit {
		ev.BecomeSync()
	} else if view := new(View); view.Load(stored) == nil {
		ev.Ops, ev.Records = view.Ops, view.Blocks
	}
	plain := *ev
	plain.Ops = nil
	frame, slot := plain.AppendCanonical(nil, time.Time{})
	if len(ev.Ops) > 0 {
		frame = cbor.AppendBytes(cbor.AppendText(ev.appendOps(cbor.AppendMap(frame, 2)), "records"), ev.Records)
	}
	return frame[:slot], frame[slot:]
}

// plainSync begins a canonical #sync of five fields.
var plainSync = cbor.AppendMap(appendHeader(nil, Sync), 5)

// CutAside splits what follows the seq in a stored event into the rest of its frame, and any aside.
func CutAside(before, after []byte) (_, aside []byte) {
	if !bytes.HasPrefix(before, plainSync) {
		return after, nil
	}
	s := cbor.NewScanner(after)
	s.Expect("\x64time")
	s.Text()
	s.Expect("\x66blocks")
	s.Bytes()
	if s.Failed() {
		return after, nil
	}
	return after[:s.Offset()], after[s.Offset():]
}

// AddAside gives a view the ops and records of its frame's aside, which may be empty.
func (v *View) AddAside(aside []byte) (err error) {
	if len(aside) > 0 {
		f := readFields(Sync, aside)
		v.Blocks, _ = f.records.Bytes()
		v.Ops, err = readOps(v.Ops[:0], f.ops)
	}
	return err
}
