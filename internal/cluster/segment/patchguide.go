package segment

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/postings"
)

func (ev *Event) clone() Event {
	clone := *ev
	clone.Before, clone.After = bytes.Clone(ev.Before), bytes.Clone(ev.After)
	return clone
}

// patch returns the guide as it is once some events, which are in order, have taken the places of others.
// Their accounts stay the same, and they have no subjects.
func (g WholeGuide) patch(notices []Event) (*GuideDraft, error) {
	d, added := newDraft(g.SeqRange), map[string][]Event{}
	d.head.recordBytes = g.recordBytes
	var a about
	for _, ev := range notices {
		a.load(&ev)
		if len(a.subjects) > 0 || len(a.topics) > 1 {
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
		d.accounts.Merge([]*postings.Reader{g.read(g.Accounts)}, func(*postings.Posting) bool { return true }, func() {}),
		d.mentions.Merge([]*postings.Reader{g.read(g.Mentions)}, func(p *postings.Posting) bool {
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
