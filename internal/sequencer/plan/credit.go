package plan

const (
	// creditFloor still drains an hour's backlog at the target load in three hours.
	creditFloor   = 2000
	creditCeiling = 1_000_000
)

// Credit is how many late events a second the whole cluster may read; 0 is no limit.
type Credit float64

// Next shrinks the credit quickly while consumers lag, and lets it grow back
// slowly. Rate is the events a second that were sequenced lately.
func (c Credit) Next(lagging bool, rate float64) Credit {
	switch {
	case lagging && (c == 0 || rate < float64(c)):
		return Credit(max(creditFloor, 0.7*rate))
	case lagging:
		return max(creditFloor, 0.7*c)
	case c > creditCeiling:
		return 0
	}
	return 1.1 * c
}
