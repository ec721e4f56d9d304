package records

import (
	"math"
	"time"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Sieve tells which rows still count. It is not safe for concurrent use.
type Sieve struct {
	Keeping *model.Keeping
	// Redacted has the number of each account's last redaction.
	Redacted map[string]uint64
	Deaths   *DeathSearch // may be nil
	// AsOf is the tip of a snapshot. A record that was only replaced after that stays, or the snapshot would lack it.
	// Whether a sync replaced it or dropped it shows only in that sync's Entry.
	AsOf int64

	collection string
	scope      *model.Scope
}

// Keeps reports whether a row of a file is neither redacted nor left from an earlier scope.
func (s *Sieve) Keeps(f *model.KeptFile, r *jetstream.Row) bool {
	return (r.Kind == jetstream.AccountRow || s.Redacted[string(r.DID)] <= f.Redactions) && s.inScope(r)
}

// Takedown gives what stands for a row that is not kept, if that was a redacted account's delete or sync.
// A backfill that ends before the account's own takedown would otherwise leave its client with deleted records.
func (s *Sieve) Takedown(f *model.KeptFile, r *jetstream.Row) (_ jetstream.Row, needed bool) {
	if r.Kind != jetstream.DeleteRow && r.Kind != jetstream.SyncRow || !s.inScope(r) {
		return jetstream.Row{}, false
	}
	body := jetstream.AccountBody(string(r.DID), false, "takendown", max(f.Events.Last, 1), time.UnixMicro(r.Seq))
	return jetstream.Row{Seq: r.Seq, Micros: r.Micros, Kind: jetstream.AccountRow, DID: r.DID, Payload: body}, true
}

func (s *Sieve) inScope(r *jetstream.Row) bool {
	if len(r.Collection) == 0 {
		return true
	}
	if string(r.Collection) != s.collection {
		s.collection = string(r.Collection)
		s.scope = s.Keeping.FirstScope(s.collection)
	}
	return s.scope != nil && s.scope.Reaches(r.Seq)
}

// Counts reports whether a backfill has a row that is kept.
func (s *Sieve) Counts(r *jetstream.Row) bool {
	return s.inScope(r) && !IsStub(r) && !IsSpare(r) && (s.Deaths == nil || !r.HasRecord() || !s.died(r))
}

func (s *Sieve) died(r *jetstream.Row) bool {
	return s.Deaths.end(r, s.born(r), s.AsOf) || s.unprovedAt(r) <= s.AsOf
}

// born is the seq after which deaths apply to a row in scope. An import is newer than all that came before its scope began.
func (s *Sieve) born(r *jetstream.Row) int64 { return max(r.Seq, s.scope.Since) }

// unprovedAt gives the seq of the first unproved death that hides a row, or math.MaxInt64.
func (s *Sieve) unprovedAt(r *jetstream.Row) int64 {
	if rooted := r.Seq > max(model.FirstLogRow, s.Keeping.Upgraded); rooted || !s.Deaths.open(r.DID) { // the sequencer knows the tree that it is of
		return math.MaxInt64
	}
	return s.Deaths.next(s.Deaths.account, unproved, s.born(r))
}
