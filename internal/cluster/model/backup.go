package model

// SavedBackup is one that the relay has put in its bucket.
type SavedBackup struct {
	// Micros is when it was begun, in Unix microseconds, and names it.
	Micros int64
	// Erased is how many redactions were erased by then.
	Erased uint64 `cbor:",omitempty"`
	Bytes  int64  `cbor:",omitempty"`
}
