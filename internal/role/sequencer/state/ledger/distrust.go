package ledger

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// A feed never shows which operations the directory has lost. So once it has gone back, no identity is
// trusted that was resolved after the last operation that it has kept, and before its caches had expired.

const (
	// cacheLife is the longest that a cache in front of the directory may keep a document.
	cacheLife = time.Hour
	// clockSlack allows for the directory's clock and ours.
	clockSlack    = time.Minute
	maxDistrusted = 16
)

// Distrust is such a span, in Unix seconds.
type Distrust struct {
	_           struct{} `cbor:",toarray"`
	From, Until int64
}

// DateDistrust gives DirectoryKept an end, which it lacks before Version6.
func (l *Ledger) DateDistrust() {
	t := &l.Totals
	if t.DirectoryKept == 0 || !l.Reached(model.Version6) {
		return
	}
	span := Distrust{From: t.DirectoryKept, Until: l.At.Add(cacheLife).Unix()}
	// An identity from before the oldest has had its lifetime.
	spans := slices.DeleteFunc(slices.Clone(t.Distrusted), func(d Distrust) bool { return d.Until < l.At.Add(-model.IdentityLifetime).Unix() })
	for last := len(spans) - 1; last >= 0 && (spans[last].Until >= span.From || last+1 >= maxDistrusted); last-- {
		span, spans = Distrust{From: min(span.From, spans[last].From), Until: max(span.Until, spans[last].Until+1)}, spans[:last]
	}
	t.Distrusted, t.DirectoryKept = append(spans, span), 0
}

// Distrusts reports whether what the directory said at a moment may be something that it has lost.
func (t *Totals) Distrusts(resolved time.Time) bool {
	at, latest := resolved.Unix(), resolved.Add(clockSlack).Unix()
	return t.DirectoryKept != 0 && latest > t.DirectoryKept ||
		slices.ContainsFunc(t.Distrusted, func(d Distrust) bool { return latest > d.From && at < d.Until })
}

// Watermark changes with each new span. It is 0 if there is none.
func (t *Totals) Watermark() int64 {
	if t.DirectoryKept != 0 || len(t.Distrusted) == 0 {
		return t.DirectoryKept
	}
	return t.Distrusted[len(t.Distrusted)-1].Until
}
