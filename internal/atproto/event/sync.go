package event

import (
	"bytes"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/car"
)

// BecomeSync turns a verified #commit into a #sync of the same rev. Its ops and their records stay, in
// two fields that the protocol's consumers ignore, so that the records feed can still give them.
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
	ev.BecomeSync()
	frame, slot := ev.AppendCanonical(nil, time.Time{})
	return frame[:slot], frame[slot:]
}
