package policy

// The first spotChecksFirst listed accounts of a host are asked about, and then one in spotCheckEvery.
const spotChecksFirst, spotCheckEvery = 100, 20

// SpotChecks says which of the accounts that only a host's list calls active have their status asked for before their records
// are taken. To ask for each would halve the import at a host that limits its calls. The zero value is that of a new reader.
type SpotChecks struct {
	accounts  int
	listWrong bool
}

// Next takes an account, and reports whether to ask about it.
func (s *SpotChecks) Next() bool {
	s.accounts++
	return s.listWrong || s.accounts <= spotChecksFirst || s.accounts%spotCheckEvery == 0
}

// Contradicted takes an answer that differs from the list. Every later account is then asked about.
func (s *SpotChecks) Contradicted() { s.listWrong = true }
