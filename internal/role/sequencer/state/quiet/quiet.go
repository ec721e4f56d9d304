// Package quiet remembers, for consumers whose clients do not, how far their filters have had no message.
// To forget a span is safe: a cursor that needed it is refused.
package quiet

import (
	"cmp"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// Beyond these, the spans that have not grown for longest are forgotten.
const (
	maxFilters       = 100_000
	maxSpansOfFilter = 16
)

// Machine is the part of the state that holds the spans.
type Machine struct {
	ledger *ledger.Ledger
	// A filter's spans rise in both From and Through, so none lies within another.
	spans map[model.FilterID][]model.QuietSpan
}

// New returns a Machine that must be loaded before use.
func New(l *ledger.Ledger) *Machine { return &Machine{ledger: l} }

// Load reads the spans from the store.
func (m *Machine) Load() error {
	m.spans = map[model.FilterID][]model.QuietSpan{}
	return ledger.EachRow(m.ledger.DB.Reader, ledger.QuietSpans.Key(), nil, func(filter []byte, spans *[]model.QuietSpan) bool {
		m.spans[model.FilterID(filter)] = *spans
		return true
	})
}

// Note adds spans, and forgets the filters whose spans have all expired.
func (m *Machine) Note(spans []model.QuietSpan) {
	for _, span := range spans {
		m.set(span.Filter, with(m.spans[span.Filter], span))
	}
	lowest := m.ledger.Totals.Trimmed
	if excess := len(m.spans) - maxFilters; excess > 0 {
		ends := make([]model.Seq, 0, len(m.spans))
		for spans := range maps.Values(m.spans) {
			ends = append(ends, end(spans))
		}
		slices.Sort(ends)
		lowest = max(lowest, ends[excess-1]+1)
	}
	for filter, spans := range m.spans {
		if end(spans) < lowest {
			m.set(filter, nil)
		}
	}
}

func end(spans []model.QuietSpan) model.Seq { return spans[len(spans)-1].Through }

func includes(outer, inner model.QuietSpan) bool {
	return outer.From <= inner.From && outer.Through >= inner.Through
}

func with(spans []model.QuietSpan, added model.QuietSpan) []model.QuietSpan {
	if slices.ContainsFunc(spans, func(s model.QuietSpan) bool { return includes(s, added) }) {
		return spans
	}
	spans = append(slices.DeleteFunc(spans, func(s model.QuietSpan) bool { return includes(added, s) }), added)
	slices.SortFunc(spans, func(a, b model.QuietSpan) int { return cmp.Compare(a.From, b.From) })
	return spans[max(0, len(spans)-maxSpansOfFilter):]
}

func (m *Machine) set(filter model.FilterID, spans []model.QuietSpan) {
	key := ledger.QuietSpans.ByName(string(filter[:]))
	if spans == nil {
		delete(m.spans, filter)
		m.ledger.Write.Blind.Delete(key)
		return
	}
	m.spans[filter] = spans
	m.ledger.Write.Blind.Set(key, codec.Marshal(spans))
}

// Through is the seq up to which a time cursor is known to be owed nothing under a filter, or 0. It is safe for concurrent use.
func (m *Machine) Through(filter model.FilterID, cursor int64) (through model.Seq) {
	m.ledger.Mu.RLock()
	defer m.ledger.Mu.RUnlock()
	for _, span := range m.spans[filter] {
		if span.From <= cursor {
			through = span.Through
		}
	}
	return through
}

// Fitting keeps the spans that lengthen a known one, or fit in half the room. It is for those of
// brief visits, of which anyone can make enough to push all others out. It is safe for concurrent use.
func (m *Machine) Fitting(spans []model.QuietSpan) []model.QuietSpan {
	m.ledger.Mu.RLock()
	defer m.ledger.Mu.RUnlock()
	filters, grown := len(m.spans), map[model.FilterID][]model.QuietSpan{}
	return slices.DeleteFunc(spans, func(span model.QuietSpan) bool {
		before, seen := grown[span.Filter]
		if !seen {
			before = slices.DeleteFunc(slices.Clone(m.spans[span.Filter]), func(s model.QuietSpan) bool { return s.Through < m.ledger.Totals.Trimmed })
		}
		after := with(slices.Clone(before), span)
		if len(after) > max(len(before), maxSpansOfFilter/2) || len(before) == 0 && filters >= maxFilters/2 {
			return true
		}
		filters, grown[span.Filter] = filters+1-min(len(before), 1), after
		return false
	})
}
