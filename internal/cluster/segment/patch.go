package segment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/postings"
)

// ErrNoPatch means that a file is to be written from its events: it has no guide, its notices would not be rare,
// or a collection that the guide only names may have lost its last event.
var ErrNoPatch = errors.New("the segment cannot be patched")

// Patch takes the place of all calls of Add. It gives the writer the events of a whole file, as a redactor leaves them.
// Only the blocks that may change are decoded, and the others keep their bytes. It calls changed with each event of the former,
// and pause after each block. After an error the writer is of no use.
func (w *Writer) Patch(file []byte, r Redactor, changed func(Event), pause func()) error {
	x, err := parseWhole(file)
	if err != nil {
		return err
	} else if !x.Own.Exists() || w.Unguided {
		return ErrNoPatch
	}
	guide, _ := ReadWholeGuide(x.Own, func(span Span) ([]byte, error) { return span.In(file, 0), nil }) // parseWhole has read it
	keys := x.Keys.In(file, 0)
	matching, _ := x.Matching(keys, r.MayCover) // and those
	var notices []Event
	thinned := map[string]bool{} // the topics that lose events
	mostNotices := fewEvents + len(keys)/keySize/rareShare
	w.start()
	for i, b := range x.Blocks {
		if _, matches := slices.BinarySearch(matching, i); !matches {
			err = w.copyBlock(b, file, keys[:keySize*b.Count], x.Locator.In(file, 0))
		} else {
			err = b.Decode(b.Records.In(file, 0), b.Proofs.In(file, 0), nil, func(ev Event) error {
				was := ev
				redacted, err := Redact(r, &ev)
				if redacted {
					notices = append(notices, ev.clone())
					w.about.load(&was)
					for _, name := range w.about.topics {
						thinned[string(name)] = true
					}
				}
				w.add(ev)
				changed(ev)
				return err
			})
			w.endBlock()
		}
		if err != nil {
			return err
		} else if len(notices) > mostNotices {
			return ErrNoPatch
		}
		keys = keys[keySize*b.Count:]
		pause()
	}
	if slices.ContainsFunc(guide.Topics, func(t Topic) bool { return t.Unguided && thinned[t.Name] && w.lister.topics[t.Name] == nil }) {
		return ErrNoPatch
	}
	w.own, err = guide.patch(notices)
	return err
}

// WalkMatching is Walk for the blocks that hold an event whose shard key is wanted. It tests the checksums of all.
func WalkMatching(file []byte, wanted func(shardKey uint32) bool, visit func(Event) error) error {
	err := Check(file)
	if err != nil {
		return err
	}
	x, _ := ParseIndex(file) // Check has read it, and the keys
	matching, _ := x.Matching(x.Keys.In(file, 0), wanted)
	for i := 0; i < len(matching) && err == nil; i++ {
		b := x.Blocks[matching[i]]
		err = b.Decode(b.Records.In(file, 0), b.Proofs.In(file, 0), nil, visit)
	}
	return err
}

func (ev *Event) clone() Event {
	clone := *ev
	clone.Before, clone.After = bytes.Clone(ev.Before), bytes.Clone(ev.After)
	return clone
}

func (w *Writer) copyBlock(b Block, file, keys, locator []byte) error {
	records := &w.encoder.records
	for len(w.starts)*pageEvents < (len(w.keys)+len(keys))/keySize {
		was := binary.LittleEndian.Uint32(locator[entrySize*len(w.starts):])
		w.starts = append(w.starts, was-b.Records.Offset+uint32(len(records.data)))
	}
	records.data, w.proofs = append(records.data, b.Records.In(file, 0)...), append(w.proofs, b.Proofs.In(file, 0)...)
	w.keys, w.blocks = append(w.keys, keys...), append(w.blocks, b)
	return b.check(file)
}

// patch returns the guide as it is once some events, which are in order, have taken the places of others.
// Their accounts stay the same, and they have no subjects.
func (g WholeGuide) patch(notices []Event) (*GuideDraft, error) {
	d, added := newDraft(g.SeqRange), map[string][]Event{}
	var a about
	for _, ev := range notices {
		if a.load(&ev); len(a.subjects) > 0 || len(a.topics) > 1 {
			return nil, ErrNoPatch
		}
		for _, name := range a.topics {
			added[string(name)] = append(added[string(name)], ev)
		}
	}
	stays := func(seq model.Seq) bool {
		_, replaced := slices.BinarySearchFunc(notices, Event{Seq: seq}, bySeq)
		return !replaced
	}
	topics := slices.Clone(g.Topics)
	for _, name := range slices.Sorted(maps.Keys(added)) {
		if !slices.ContainsFunc(topics, func(t Topic) bool { return t.Name == name }) {
			topics = append(topics, Topic{Name: name})
		}
	}
	mentioned := map[uint32]bool{} // of the topics' keys
	for _, t := range topics {
		mentioned[model.ShardKey(t.Name)] = false
	}
	err := errors.Join(
		d.accounts.Merge([]*postings.Reader{g.read(g.Accounts)}, func(postings.Posting) bool { return true }, func() {}),
		d.mentions.Merge([]*postings.Reader{g.read(g.Mentions)}, func(p postings.Posting) bool {
			if known, isTopic := mentioned[p.Key]; isTopic && !known {
				mentioned[p.Key] = stays(p.At)
			}
			return stays(p.At)
		}, func() {}))
	copier := new(Encoder)
	for i := 0; i < len(topics) && err == nil; i++ {
		t := &topicDraft{Topic: topics[i]}
		t.Copies, t.copies, err = copier.recopy(t.Copies.Span().In(g.data, 0), stays, added[t.Name])
		// The name of a collection is content too, and goes with its last event.
		if t.Listed = t.Listed && mentioned[model.ShardKey(t.Name)]; t.Unguided || t.Listed || len(t.Copies) > 0 {
			d.topics[t.Name] = t
		}
	}
	return d, err
}

func bySeq(a, b Event) int { return cmp.Compare(a.Seq, b.Seq) }

// recopy writes a topic's copies again: those that stay, and some new ones.
func (e *Encoder) recopy(pages []byte, stays func(model.Seq) bool, events []Event) (_ Pages, _ []byte, err error) {
	if len(pages) > 0 {
		err = DecodePages(pages, stays, func(ev Event) error {
			events = append(events, ev.clone())
			return nil
		})
	}
	slices.SortFunc(events, bySeq)
	e.records.data, e.records.pages, e.records.alone = nil, nil, true
	for _, ev := range events {
		e.add(ev)
		e.records.endIfFull()
	}
	e.records.end()
	return e.records.pages, e.records.data, err
}
