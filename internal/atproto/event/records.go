package event

import (
	"bytes"
	"slices"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cbor"
)

// MaxRepeatedBytes bounds the copies of records that one commit writes to several paths.
// Its frame holds each record once, so 1 MB could otherwise become 200 on the records feed.
const MaxRepeatedBytes = MaxCommitBlocks

// A record's JSON may be MaxSwelling times its CBOR, and those of a commit SpareJSONBytes more between them. Text is about
// the same size in both, and a list of flags six times. The reference PDS takes a commit's records as at most 1 MB of JSON.
const MaxSwelling, SpareJSONBytes = 3, 2 << 20

// Repeats reports whether op i writes the record of an earlier one.
func Repeats(ops []Op, i int) bool {
	return ops[i].CID != nil && slices.ContainsFunc(ops[:i], func(earlier Op) bool { return bytes.Equal(earlier.CID, ops[i].CID) })
}

// HiddenBytes is what a commit puts on the records feed that the size of its frame does not show: repeats, and records that swell.
func (ev *Event) HiddenBytes() int {
	if len(ev.Ops) == 0 {
		return 0
	}
	var usual [32]car.Section
	_, blocks, _ := car.Sections(usual[:0], ev.Blocks)
	var repeated, swollen int
	for i, op := range ev.Ops {
		if len(op.CID) == 0 {
			continue
		}
		record, _ := car.Find(blocks, op.CID)
		if Repeats(ev.Ops, i) {
			if repeated += len(record.Data); repeated > MaxRepeatedBytes {
				continue
			}
		}
		swollen += cbor.JSONExcess(record.Data, MaxSwelling)
	}
	return min(repeated, MaxRepeatedBytes) + min(swollen, SpareJSONBytes)
}
