package model

// History is the life of a log from one jump of the seq to the next. Copies of a state share it until each has jumped.
type History struct {
	// ID is drawn at random. It is 0 before Version6.
	ID uint64 `cbor:",omitempty"`
	// Seq is the first that it could give. Jumps go by a proved time, so a later history has a higher one.
	Seq Seq `cbor:",omitempty"`
}

// After reports whether h is none of those that have led to own.
func (h History) After(own History) bool {
	return h.Seq > own.Seq || h.Seq == own.Seq && h.ID != own.ID && h.ID != 0 && own.ID != 0
}
