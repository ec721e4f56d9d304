package assemble

import (
	"context"
	"errors"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/postings"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// With more than maxSightings in a run, hardly a segment is without one.
const maxSightings = 256

var errEverywhere = errors.New("the accounts are all over the guide")

// Sightings returns the seqs at which a segment's carried guide lists accounts that are redacted and not yet erased.
func (a *Assembler) Sightings(ctx context.Context, s *model.Segment, stores []model.NodeID, redactions model.Redactions) (seqs []model.Seq, _ error) {
	redacted, err := a.Redacted(ctx, redactions)
	if err != nil || redacted == nil {
		return nil, err
	}
	read, keys := a.spans(ctx, s, stores), redacted.Keys()
	head, err := read(segment.HeadOf(s.Carried.Place))
	if err != nil {
		return nil, err
	}
	guide, err := segment.ParseGuide(head, s.Carried.Place)
	if err != nil || guide.SeqRange != s.Carried.SeqRange {
		return nil, segment.ErrCorrupt
	}
	for _, part := range guide.Accounts.Find(keys) {
		data, err := read(segment.SpanOf(part))
		if err == nil {
			err = part.Search(data, keys, func(p postings.Posting) { seqs = append(seqs, p.At) })
		}
		if err != nil {
			return nil, err
		} else if len(seqs) > maxSightings {
			return nil, errEverywhere
		}
	}
	return seqs, nil
}

// Unerased is a segment.Redactor for the state's own files. Some of the redactions must be left to erase.
func (a *Assembler) Unerased(ctx context.Context, redactions model.Redactions) (segment.Redactor, error) {
	redacted, err := a.Redacted(ctx, redactions)
	if err == nil && redacted == nil {
		err = errors.New("every redaction is erased")
	}
	return redactor{redacted}, err
}
