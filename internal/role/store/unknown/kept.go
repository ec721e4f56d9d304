package unknown

import (
	"cmp"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// redactKept is segment.Redacted for a file of kept records. Its rows have no seqs of the feed, so an account loses all of them.
func redactKept(
	size uint32, origin model.ExtentID, read func(segment.Span) ([]byte, error), r segment.Redactor,
) (file []byte, changed bool, err error) {
	if file, err = read(segment.Span{Length: min(size, records.PrefixSize)}); err != nil || records.HeadSize(file) == 0 {
		return nil, false, cmp.Or(err, segment.ErrCorrupt)
	}
	if file, err = read(segment.Span{Length: size}); err != nil {
		return nil, false, err
	}
	file, changed, err = records.Without(file, origin, func(did string) bool {
		key := model.ShardKey(did)
		if !r.MayCover(key) {
			return false
		}
		piece := model.StoredEvent{Before: []byte(event.PieceMark), After: (&event.Piece{Part: event.Rows, DID: did}).Append(nil), ShardKey: key}
		covered, err := segment.Redact(r, &segment.Event{Seq: 1, StoredEvent: piece})
		return covered || err != nil
	})
	if err != nil {
		err = segment.ErrCorrupt
	}
	return file, changed, err
}
