package model

// Detail is how much of each commit a frame holds.
type Detail uint8

const (
	// WithProofs is the whole frame, as subscribeRepos serves it.
	WithProofs Detail = iota
	// WithoutProofs is a valid frame whose CAR may hold only the commit and its records.
	WithoutProofs
)

// Includes reports whether frames of detail d serve a reader that needs other.
func (d Detail) Includes(other Detail) bool { return d == WithProofs || other == WithoutProofs }

// Selection is the part of the log that a reader needs, or that a block holds.
// The zero value is all of it.
type Selection struct {
	Cover  Cover
	Detail Detail
}

// Includes reports whether s holds all that other does.
func (s Selection) Includes(other Selection) bool {
	return s.Detail.Includes(other.Detail) && s.Cover.Includes(other.Cover)
}
