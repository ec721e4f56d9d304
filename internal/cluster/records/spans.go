package records

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// A name ends at so many spans, or bytes of their topics, so that its URL passes a proxy. It also ends once its rows have SpanBytes.
	maxSpans, maxTopicBytes = 512, 1024
	// SpanBytes and one more span are the most that a name or a step of a lookup reads.
	SpanBytes = 2 << 20
)

// Span is the rows of one topic within some seqs. An index gives them, and they are all of one account.
type Span struct {
	Topic string
	model.SeqRange
	// Bytes is about their size. A name leaves it out.
	Bytes int64
}

// Spans are in order, and do not overlap.
type Spans []Span

// Sort puts them in order.
func (s Spans) Sort() {
	slices.SortFunc(s, func(a, b Span) int { return cmp.Compare(a.After, b.After) })
}

// Within returns those that have any of some seqs.
func (s Spans) Within(seqs model.SeqRange) Spans {
	s = s[sort.Search(len(s), func(i int) bool { return s[i].Last > seqs.After }):]
	return s[:sort.Search(len(s), func(i int) bool { return s[i].After >= seqs.Last })]
}

// Have takes the seq of a row. No other has the same, so its topic need not be known.
func (s Spans) Have(seq int64) bool {
	i, _ := slices.BinarySearchFunc(s, seq, func(span Span, seq int64) int { return cmp.Compare(span.Last, seq) })
	return i < len(s) && s[i].After < seq
}

// CutSpans divides them among names. It joins those of one event's ops.
func CutSpans(spans Spans) (names []Spans) {
	var name Spans
	var bytes int64
	topics, topicBytes := map[string]bool{}, 0
	for _, span := range spans {
		if len(name) == maxSpans || bytes >= SpanBytes || topicBytes >= maxTopicBytes {
			names, name, bytes, topicBytes = append(names, name), nil, 0, 0
			clear(topics)
		}
		bytes += span.Bytes
		if !topics[span.Topic] {
			topics[span.Topic], topicBytes = true, topicBytes+len(span.Topic)
		}
		if last := len(name) - 1; last >= 0 && name[last].Topic == span.Topic && name[last].Last+gapBefore(span) >= span.After {
			name[last].Last = span.Last
		} else {
			name = append(name, Span{Topic: span.Topic, SeqRange: span.SeqRange})
		}
	}
	if len(name) > 0 {
		names = append(names, name)
	}
	return names
}

// gapBefore counts the seqs that no row can have.
func gapBefore(s Span) int64 {
	if s.Last < model.FirstLogRow {
		return 0
	}
	return model.OpSpacing - 1
}

// fields has each topic where it first occurs, and its number later.
func (s *Spans) fields(p *codec.Packer) {
	var topics []string
	var last int64
	codec.Length(p, s)
	for i := range *s {
		span := &(*s)[i]
		number, gap, length := int64(slices.Index(topics, span.Topic)+1), span.After-last, span.Last-span.After
		codec.Number(p, &number)
		if number <= 0 || number > int64(len(topics)) {
			p.Text(&span.Topic)
			topics = append(topics, span.Topic)
		} else {
			span.Topic = topics[number-1]
		}
		codec.Number(p, &gap)
		codec.Number(p, &length)
		span.After, span.Last = last+gap, last+gap+length
		last = span.Last
	}
}

func (s Spans) pack() []byte {
	if len(s) == 0 {
		return nil
	}
	p := codec.Packing(nil)
	s = slices.Clone(s)
	s.fields(&p)
	return p.Packed()
}

// unpackSpans gives none unless a name can have them.
func unpackSpans(packed []byte) (s Spans) {
	if len(packed) > maxSpans*3*8+maxTopicBytes+math.MaxUint8 {
		return nil
	}
	p := codec.Unpacking(packed)
	s.fields(&p)
	for i, span := range s {
		if span.After < 0 || span.Last <= span.After || i > 0 && span.After < s[i-1].Last {
			return nil
		}
	}
	if p.End() != nil || len(s) > maxSpans {
		return nil
	}
	return s
}

// Holding returns, in order, the pages that can have rows of some spans. With statuses it adds those that can have
// what stands for a redacted row among them. Until the file's erasure, that is still the row itself.
func (d *Directory) Holding(spans Spans, statuses, unerased bool) (pages []Page) {
	var topics []string
	for _, span := range spans {
		if !slices.Contains(topics, span.Topic) {
			topics = append(topics, span.Topic)
		}
	}
	take := func(among []Page, has func(Span) bool) {
		for _, p := range among {
			if slices.ContainsFunc(spans.Within(model.SeqRange{After: p.First - 1, Last: p.Last}), has) {
				pages = append(pages, p)
			}
		}
	}
	for _, topic := range topics {
		among := d.ofTopic(topic)
		if len(among) == 0 {
			among = d.ofTopic(mixedTopic)
		}
		if statuses && unerased && topic == AccountTopic {
			among = d.Pages
		} else if !d.overlaps {
			among = among[sort.Search(len(among), func(i int) bool { return among[i].Last > spans[0].After }):]
			among = among[:sort.Search(len(among), func(i int) bool { return among[i].First > spans[len(spans)-1].Last })]
		}
		take(among, func(s Span) bool { return s.Topic == topic })
	}
	if statuses {
		take(d.ofTopic(AccountTopic), func(Span) bool { return true })
	}
	slices.SortFunc(pages, func(a, b Page) int { return cmp.Compare(a.Offset, b.Offset) })
	return slices.CompactFunc(pages, func(a, b Page) bool { return a.Offset == b.Offset })
}

func (d *Directory) ofTopic(topic string) []Page {
	pages := d.Pages[sort.Search(len(d.Pages), func(i int) bool { return d.Pages[i].Topic >= topic }):]
	return pages[:sort.Search(len(pages), func(i int) bool { return pages[i].Topic > topic })]
}
