package records

import (
	"bytes"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A spare row may have been deleted unseen, and may be the last copy of a record that was not. No backfill has it.
// It comes back only where a signed tree names it, and leaves once its path has a newer row, or an entry has brought the account's records.

// spareMark before a rev stands for the sync or the unproved death that outdated the row.
var spareMark = []byte("^")

// IsSpare takes a row of a file.
func IsSpare(r *jetstream.Row) bool { return bytes.HasPrefix(r.Rev, spareMark) }

// Spare makes a row IsSpare, and reports whether that has changed it. Given the row's stub it is that too, since no seq has two rows.
func Spare(r, stub *jetstream.Row) (changed bool) {
	kind, micros := jetstream.UpdateRow, r.Micros
	if stub != nil {
		kind, micros = stub.Kind, stub.Micros
	}
	changed = !IsSpare(r) || r.Kind != kind || r.Micros != micros
	r.Kind, r.Micros, r.Rev = kind, micros, slices.Concat(spareMark, Rev(r))
	return changed
}

// Spares reports whether a row that does not count is to stay as a spare one.
func (s *Sieve) Spares(r *jetstream.Row) bool {
	if !r.HasRecord() || len(r.Payload) == 0 || !s.inScope(r) {
		return false
	}
	if s.Deaths == nil || !s.Deaths.open(r.DID) {
		return IsSpare(r)
	}
	d, after := s.Deaths, s.born(r)
	if d.withdraws(d.account, after, d.Pauses) || d.ends(d.deaths.path(d.account, r), after, s.AsOf, model.SeqRange{}) || d.next(d.account, cleared, after) <= s.AsOf {
		return false
	}
	if outdated := min(d.next(d.account, replaced, after), s.unprovedAt(r)); outdated <= s.AsOf {
		after = outdated
	} else if !IsSpare(r) {
		return false
	}
	return d.next(d.account, completed, after) > s.AsOf
}
