package model

import "time"

// StreamProgress is how far ingest has come in a host's stream. Repair uses it
// to tell a backlog from a gap.
type StreamProgress struct {
	Epoch uint32
	// Read is the highest host seq read in this epoch, and Settled the highest up
	// to which every event has a receipt.
	Read, Settled int64
	Connected     bool
	// IdleSince is when the reader began to wait on an empty socket; zero if it
	// is not waiting.
	IdleSince time.Time
}
