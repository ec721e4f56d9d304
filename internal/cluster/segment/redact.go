package segment

import (
	"bytes"
	"errors"
	"slices"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// Redactor replaces the events of some accounts. It leaves an event that it has replaced before as it is.
type Redactor interface {
	// MayCover is false for a shard key that none of them has.
	MayCover(shardKey uint32) bool
	Apply(*Event) error
}

// Redact applies a redactor, and reports whether that has changed the event.
func Redact(r Redactor, ev *Event) (changed bool, err error) {
	was := ev.StoredEvent
	err = r.Apply(ev)
	return !bytes.Equal(was.Before, ev.Before) || !bytes.Equal(was.After, ev.After), err
}

// Account returns the DID and, if the event has a commit's records, the rev.
func (ev *Event) Account() (string, tid.TID, error) {
	if event.IsPiece(ev.Before) {
		piece, err := event.ParsePiece(ev.After)
		if err != nil {
			return "", 0, err
		}
		return piece.DID, 0, nil
	}
	after, aside := event.CutAside(ev.Before, ev.After)
	parsed, err := event.Parse(slices.Concat(ev.Before, event.AppendSeq(nil, ev.Seq), after))
	if err != nil {
		return "", 0, err
	} else if parsed.Kind != event.Commit && len(aside) == 0 {
		return parsed.DID, 0, nil
	}
	return parsed.DID, parsed.Rev, nil
}

// Redacted writes a file again, of which only the size is known, if it holds what a redactor covers or a block that
// may and is damaged. The new one lacks the damaged blocks, and is nil if that is all. ErrCorrupt means that it has no index.
func Redacted(size uint32, read func(Span) ([]byte, error), r Redactor) (file []byte, changed bool, err error) {
	x, err := readIndex(size, read)
	if err != nil {
		return nil, false, err
	}
	if changed, err = x.isCovered(read, r); !changed || err != nil {
		return nil, false, err
	}
	var w Writer
	empty := true
	for _, b := range x.Blocks {
		err := b.decode(read, func(ev Event) error {
			err := r.Apply(&ev)
			if err == nil {
				w.Add(ev)
				empty = false
			}
			return err
		})
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, false, err
		}
	}
	if empty {
		return nil, true, nil
	}
	return w.Finish(), true, nil
}

// isCovered takes damage for a match, and so any mention in a carried guide, which the new file lacks.
func (x *Index) isCovered(read func(Span) ([]byte, error), r Redactor) (covered bool, err error) {
	var blocks []int
	keys, err := read(x.Keys)
	if err == nil {
		blocks, err = x.Matching(keys, r.MayCover)
	}
	for i := 0; i < len(blocks) && err == nil && !covered; i++ {
		err = x.Blocks[blocks[i]].decode(read, func(ev Event) error {
			changed, err := Redact(r, &ev)
			covered = covered || changed
			return err
		})
	}
	if err == nil && !covered && x.Carried.Exists() {
		covered, err = Lists(x.Carried, r.MayCover, read)
	}
	if errors.Is(err, ErrCorrupt) {
		return true, nil
	}
	return covered, err
}

// readTries tell a damaged block from a damaged answer.
const readTries = 3

// decode visits a block's events with their proofs.
func (b Block) decode(read func(Span) ([]byte, error), visit func(Event) error) error {
	records, err := readSound(read, b.Records)
	if err != nil {
		return err
	}
	proofs, err := readSound(read, b.Proofs)
	if err != nil {
		return err
	}
	return b.Decode(records, proofs, nil, visit)
}

func readSound(read func(Span) ([]byte, error), span Span) (part []byte, err error) {
	for range readTries {
		if part, err = read(span); err == nil {
			_, err = cutChecksum(part)
		}
		if !errors.Is(err, ErrCorrupt) {
			break
		}
	}
	return part, err
}
