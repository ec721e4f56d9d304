package records

import (
	"cmp"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Unended has, by account, the seqs of the pieces that no end of an entry has followed. Their rows may repeat spare ones.
type Unended map[string]model.SeqRange

// Note takes deaths in order.
func (u Unended) Note(death *jetstream.Row) {
	switch {
	case death.Kind != pieceRow:
	case isLast(death):
		delete(u, string(death.DID))
	case len(death.Rkey) > 0:
		seqs, known := u[string(death.DID)]
		if !known { // a piece's rows are numbered on from its first
			seqs.After = death.Seq - jetstream.MaxBlockRows*model.OpSpacing
		}
		seqs.Last = death.Seq
		u[string(death.DID)] = seqs
	}
}

// Seqs covers all of them, in order and with no overlap.
func (u Unended) Seqs() (joined []model.SeqRange) {
	for _, seqs := range slices.SortedFunc(maps.Values(u), func(a, b model.SeqRange) int { return cmp.Compare(a.After, b.After) }) {
		if last := len(joined) - 1; last >= 0 && seqs.After <= joined[last].Last {
			joined[last].Last = max(joined[last].Last, seqs.Last)
		} else {
			joined = append(joined, seqs)
		}
	}
	return joined
}

// Replaces reports whether a row is a record of one of the accounts, after which no older row of its path is needed.
func (u Unended) Replaces(r *jetstream.Row) bool {
	_, known := u[string(r.DID)]
	return known && r.HasRecord() && len(r.Payload) > 0 && !IsMark(r)
}
