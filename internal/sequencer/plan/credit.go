package plan

const (
	// creditFloor still drains an hour's backlog at the target load in three hours.
	creditFloor   = 2000
	creditCeiling = 1_000_000
	// An edge with a crowd of consumers would be seconds behind before it could say so.
	crowd = 32
)

// Credit is how many late events a second the whole cluster may read; 0 is no limit.
type Credit float64

// Traffic is what the nodes have lately reported.
type Traffic struct {
	Rate      float64 // events sequenced a second
	Lagging   bool    // some edge is
	Draining  bool    // some ingest node uses all its credit
	Consumers int     // on the edge that has most
}

// Next shrinks the credit quickly while consumers lag, and lets it grow back
// slowly. Before a crowd it grows only while it is used, so a drain starts gently.
func (c Credit) Next(t Traffic) Credit {
	switch {
	case t.Lagging && (c == 0 || t.Rate < float64(c)):
		return Credit(max(creditFloor, 0.7*t.Rate))
	case t.Lagging:
		return max(creditFloor, 0.7*c)
	case t.Consumers >= crowd && (c == 0 || !t.Draining):
		return max(creditFloor, 0.9*c)
	case t.Consumers >= crowd:
		return min(1.05*c, creditCeiling)
	case c > creditCeiling:
		return 0
	}
	return 1.1 * c
}
