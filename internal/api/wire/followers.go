package wire

// Follower is one that may hold copies of the log.
type Follower struct {
	// Keys are the names of those through which it follows, and then of its own.
	Keys []string `json:"keys"`
	// Address is empty for a key that no follower has used since the leader took office.
	Address string `json:"address"`
	// Erased is how many redactions it has confirmed.
	Erased uint64 `json:"erased"`
	// LeaseSeconds is the most for which it can serve without another word.
	LeaseSeconds float64 `json:"leaseSeconds"`
}

// Followers lists them.
type Followers struct {
	Followers []Follower `json:"followers"`
}
