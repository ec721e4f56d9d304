package event

import (
	"bytes"
	"slices"

	"driftwood.example/driftwood/internal/atproto/car"
)

// MaxRepeatedBytes bounds the copies of records that one commit writes to several paths.
// Its frame holds each record once, so 1 MB could otherwise become 200 on the records feed.
const MaxRepeatedBytes = MaxCommitBlocks

// Repeats reports whether op i writes the record of an earlier one.
func Repeats(ops []Op, i int) bool {
	return ops[i].CID != nil && slices.ContainsFunc(ops[:i], func(earlier Op) bool { return bytes.Equal(earlier.CID, ops[i].CID) })
}

// RepeatedBytes is how much more the records feed carries of a commit's records than its frame does.
func (ev *Event) RepeatedBytes() (total int) {
	var blocks []car.Section
	for i, op := range ev.Ops {
		if !Repeats(ev.Ops, i) {
			continue
		}
		if blocks == nil {
			_, blocks, _ = car.Sections([]car.Section{}, ev.Blocks)
		}
		record, _ := car.Find(blocks, op.CID)
		total += len(record.Data)
	}
	return min(total, MaxRepeatedBytes)
}
