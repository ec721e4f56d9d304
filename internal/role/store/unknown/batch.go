package unknown

import (
	"hash/crc32"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// EraseInBatch overwrites the events that a redactor covers, and keeps the batch's length and checksum. If that fails, none of it may be kept.
func EraseInBatch(batch model.Payload, r segment.Redactor) (changed, ok bool) {
	const laterSeq = 1<<53 - 1 // a batch does not say its seqs
	former, freeEnd := extent.Checksum(batch), 0
	for first := batch; len(first) > 0; {
		key, rest, err := first.Skip()
		if err != nil {
			return false, false
		}
		if ev := (segment.Event{Seq: laterSeq}); r.MayCover(key) {
			if ev.StoredEvent, _, err = first.Next(); err != nil {
				return false, false
			}
			if covered, err := segment.Redact(r, &ev); err != nil {
				return false, false
			} else if covered {
				did, _, err := ev.Account()
				if err != nil || len(first.Erase(did, event.IsPiece(ev.Before))) < crc32.Size {
					return false, false
				}
				freeEnd = len(batch) - len(rest)
			}
		}
		first = rest
	}
	if freeEnd > 0 {
		extent.RestoreChecksum(batch, freeEnd, former)
	}
	return freeEnd > 0, true
}
