package assemble

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/postings"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/system/work"
)

// wideTime bounds the wait for earlier carriers, without which a wide list is only shorter.
const wideTime = 3 * time.Second

var errShared = errors.New("two files share events")

// Carry makes the guide that a draft is to carry, with at least the draft's redactions made. It may cover less than was asked, and says what.
func (a *Assembler) Carry(ctx context.Context, draft *model.Segment) (*segment.GuideDraft, model.Carried, error) {
	c := *draft.Carried
	listed, count, err := a.listBetween(ctx, c.WideAfter, draft.After)
	if err != nil {
		return nil, c, err
	}
	var run []control.ListedSegment
	for _, s := range listed {
		switch {
		case s.Last <= c.After || s.Last > c.Last:
		case len(s.Lost) > 0 || s.Gone != 0: // its events may yet return
			run = nil
		default:
			run = append(run, s)
		}
	}
	if len(run) == 0 || run[len(run)-1].Last != c.Last || count.Made < draft.Redactions {
		return nil, c, errors.New("the leader does not list its segments")
	}
	guides, locators, err := a.ownGuides(ctx, run, count)
	if err != nil {
		return nil, c, err
	}
	c.After = run[0].After
	earlier := a.widen(ctx, &c, listed)
	slot := work.Enter(work.Upkeep)
	defer func() { slot.Leave() }()
	merged, err := segment.Merge(&c, guides, locators, earlier, func() { slot = slot.Renew() })
	return merged, c, err
}

// listBetween also returns the redactions as they were before any of the segments was listed.
func (a *Assembler) listBetween(ctx context.Context, after, last model.Seq) (listed []control.ListedSegment, count model.Redactions, _ error) {
	for after < last {
		page, err := control.CallOrGiveUp(ctx, a.Control, control.ListSegments, new(after))
		if err != nil || len(page.Segments) == 0 {
			return listed, count, err
		}
		if listed == nil || page.Segments[0].After != after { // the earlier ones have expired
			listed, count = nil, page.Bounds.Redactions
		}
		listed = append(listed, page.Segments...)
		after = listed[len(listed)-1].Last
	}
	return listed, count, nil
}

func (a *Assembler) ownGuides(ctx context.Context, run []control.ListedSegment, count model.Redactions) ([]segment.WholeGuide, []segment.Locator, error) {
	redacted, err := a.Redacted(ctx, count)
	if err != nil {
		return nil, nil, err
	}
	guides, locators := make([]segment.WholeGuide, len(run)), make([]segment.Locator, len(run))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(walkReads)
	var remaking sync.Mutex // it takes memory
	for i, s := range run {
		reads.Go(func() (err error) {
			locators[i] = segment.ReadLocator(&s.Segment, a.spans(ctx, &s.Segment, s.Stores))
			guides[i], err = segment.ReadWholeGuide(s.Guide, a.spans(ctx, &s.Segment, s.Stores))
			if err != nil || redacted != nil && s.Redactions < count.Made && guides[i].Lists(redacted.hasKey) {
				remaking.Lock()
				defer remaking.Unlock()
				guides[i], err = a.remakeGuide(ctx, s, redacted)
			} else if guides[i].After < s.After {
				err = errShared
			}
			return err
		})
	}
	return guides, locators, reads.Wait()
}

// remakeGuide is for a segment whose own guide is damaged, or has what is redacted.
func (a *Assembler) remakeGuide(ctx context.Context, s control.ListedSegment, redacted *Redacted) (segment.WholeGuide, error) {
	index, err := a.Index(ctx, &s.Segment, s.Stores)
	if err != nil {
		return segment.WholeGuide{}, err
	} else if len(index.Blocks) > 0 && index.Blocks[0].First <= s.After {
		return segment.WholeGuide{}, errShared
	}
	var writer segment.Writer
	for _, plan := range splitSegment(s.After, &control.OrderReply{Segment: &s.Segment, Stores: map[model.ExtentID][]model.NodeID{s.ID: s.Stores}}, index) {
		each, err := a.fetchBlock(ctx, plan, model.Selection{Detail: model.WithoutProofs})
		if err == nil {
			work.Do(work.Upkeep, func() {
				err = each(redacted.Before(func(ev segment.Event) error { writer.Add(ev); return nil }))
			})
		}
		if err != nil {
			return segment.WholeGuide{}, err
		}
	}
	file := writer.Finish()
	index, _ = segment.ParseIndex(file) // it has just been written
	return segment.ReadWholeGuide(index.Own, func(span segment.Span) ([]byte, error) { return slices.Clone(span.In(file, 0)), nil })
}

// widen reads a slice of the accounts from the carriers before, for as far back as they follow each other, and notes how far that is.
func (a *Assembler) widen(ctx context.Context, c *model.Carried, listed []control.ListedSegment) (earlier []*postings.Reader) {
	ctx, cancel := context.WithTimeout(ctx, wideTime)
	defer cancel()
	reached := c.After
	for _, s := range slices.Backward(listed) {
		if s.Carried == nil || s.Carried.Last != reached || reached <= c.WideAfter {
			continue
		}
		first, last := c.Slice.Keys()
		accounts, err := segment.ReadAccounts(s.Carried.Place, first, last, a.spans(ctx, &s.Segment, s.Stores))
		if err != nil {
			break
		}
		earlier, reached = append(earlier, accounts), s.Carried.After
	}
	c.WideAfter = reached
	return earlier
}

func (a *Assembler) spans(ctx context.Context, s *model.Segment, stores []model.NodeID) func(segment.Span) ([]byte, error) {
	return func(span segment.Span) ([]byte, error) {
		return a.ReadSegment(ctx, s, stores, span.Offset, span.Length)
	}
}
