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
	clockSlack = time.Minute
	maxDoubts  = 16
)

// Doubt is such a span, in Unix seconds.
type Doubt struct {
	_           struct{} `cbor:",toarray"`
	From, Until int64
}

// DateDoubt gives DirectoryKept an end, which it lacks before Version6.
func (l *Ledger) DateDoubt() {
	t := &l.Totals
	if t.DirectoryKept == 0 || !l.Reached(model.Version6) {
		return
	}
	doubt := Doubt{From: t.DirectoryKept, Until: l.At.Add(cacheLife).Unix()}
	// An identity from before the oldest has had its lifetime.
	doubts := slices.DeleteFunc(slices.Clone(t.Doubts), func(d Doubt) bool { return d.Until < l.At.Add(-model.IdentityLifetime).Unix() })
	for last := len(doubts) - 1; last >= 0 && (doubts[last].Until >= doubt.From || last+1 >= maxDoubts); last-- {
		doubt, doubts = Doubt{From: min(doubt.From, doubts[last].From), Until: max(doubt.Until, doubts[last].Until+1)}, doubts[:last]
	}
	t.Doubts, t.DirectoryKept = append(doubts, doubt), 0
}

// InDoubt reports whether what the directory said at a moment may be something that it has lost.
func (t *Totals) InDoubt(resolved time.Time) bool {
	at, latest := resolved.Unix(), resolved.Add(clockSlack).Unix()
	return t.DirectoryKept != 0 && latest > t.DirectoryKept ||
		slices.ContainsFunc(t.Doubts, func(d Doubt) bool { return latest > d.From && at < d.Until })
}

// Watermark changes with each new doubt. It is 0 if there is none.
func (t *Totals) Watermark() int64 {
	if t.DirectoryKept != 0 || len(t.Doubts) == 0 {
		return t.DirectoryKept
	}
	return t.Doubts[len(t.Doubts)-1].Until
}
