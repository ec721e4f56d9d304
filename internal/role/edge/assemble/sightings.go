package assemble

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/postings"
	"driftwood.example/driftwood/internal/cluster/segment"
)

const (
	// With more than maxSightings in a run, hardly a segment is without one.
	maxSightings = 256
	// parallelLookups hide the round trips to a bucket.
	parallelLookups = 64
)

// Sightings returns the seqs at which carried guides list accounts that are redacted and not yet erased. It leaves out
// a guide that gives no answer, or has many. One that the wide lists of later carriers speak for is not read.
func (a *Assembler) Sightings(ctx context.Context, carriers []model.Segment, stores map[model.ExtentID][]model.NodeID, redactions model.Redactions) (found []control.Sightings) {
	redacted, err := a.Redacted(ctx, redactions)
	if err != nil {
		return nil
	}
	var keys []uint32
	if redacted != nil {
		keys = redacted.Keys()
	}
	return sightings(carriers, keys, func(s *model.Segment) func(segment.Span) ([]byte, error) { return a.spans(ctx, s, stores[s.ID]) })
}

// answer is all that a table lists of some keys in a range, if it is known.
type answer struct {
	model.SeqRange
	known bool
	seqs  []model.Seq
}

func sightings(carriers []model.Segment, keys []uint32, spans func(*model.Segment) func(segment.Span) ([]byte, error)) (found []control.Sightings) {
	bySlice := maps.Collect(model.BySlice(keys))
	lookUpAll := func(ask func(i int, s *model.Segment) answer) []answer {
		answers := make([]answer, len(carriers))
		var lookups errgroup.Group
		lookups.SetLimit(parallelLookups)
		for i := range carriers {
			lookups.Go(func() error { answers[i] = ask(i, &carriers[i]); return nil })
		}
		_ = lookups.Wait() // none fails
		return answers
	}
	wide := lookUpAll(func(_ int, s *model.Segment) answer {
		if own := bySlice[s.Carried.Slice]; own != nil && len(bySlice) < model.KeySlices { // else they spare no read
			return lookUp(s.Carried, true, own, spans(s))
		}
		return answer{}
	})
	for i, all := range lookUpAll(func(i int, s *model.Segment) answer {
		joined := answer{SeqRange: s.Carried.SeqRange, known: true}
		for slice := range bySlice {
			j := i
			for j < len(carriers) && (carriers[j].Carried.Slice != slice || !wide[j].known) {
				j++
			}
			if j == len(carriers) || !wide[j].Includes(joined.SeqRange) {
				return lookUp(s.Carried, false, keys, spans(s))
			}
			joined.seqs = append(joined.seqs, wide[j].seqs...)
		}
		joined.seqs = slices.DeleteFunc(joined.seqs, func(seq model.Seq) bool { return seq <= joined.After || seq > joined.Last })
		return joined
	}) {
		if all.known {
			found = append(found, control.Sightings{Carrier: carriers[i].Name(), Seqs: all.seqs})
		}
	}
	return found
}

// lookUp asks a carried guide's table of accounts, or its wide list.
func lookUp(c *model.Carried, wide bool, keys []uint32, read func(segment.Span) ([]byte, error)) answer {
	head, err := read(segment.HeadOf(c.Place))
	if err != nil {
		return answer{}
	}
	guide, err := segment.ParseGuide(head, c.Place)
	if err != nil || guide.SeqRange != c.SeqRange {
		return answer{}
	}
	found, table := answer{SeqRange: c.SeqRange, known: true}, guide.Accounts
	if wide {
		found.After, table = c.WideAfter, guide.Wide
	}
	for _, part := range table.Find(keys) {
		data, err := read(segment.SpanOf(part))
		if err == nil {
			err = part.Search(data, keys, func(p postings.Posting) { found.seqs = append(found.seqs, p.At) })
		}
		if err != nil || len(found.seqs) > maxSightings {
			return answer{}
		}
	}
	return found
}

// Unerased is a segment.Redactor for the state's own files. Some of the redactions must be left to erase.
func (a *Assembler) Unerased(ctx context.Context, redactions model.Redactions) (segment.Redactor, error) {
	redacted, err := a.Redacted(ctx, redactions)
	if err == nil && redacted == nil {
		err = errors.New("every redaction is erased")
	}
	return redactor{redacted}, err
}
