package model

import (
	"slices"
	"time"
)

// ExtentID is issued by the sequencer in rising order, from 1, and never twice.
type ExtentID uint64

// Copies is how many stores hold each extent, if the cluster has that many.
const Copies = 3

// Extent is an append-only run of checksummed records with one writer.
type Extent struct {
	ID     ExtentID
	Stores []NodeID // where copies belong
	Whole  []NodeID // the stores known to hold all of a sealed extent
	Sealed bool
	// Length is the end of the last record that the sequencer has accepted.
	// Once the extent is sealed it is final, and bytes beyond it mean nothing.
	Length uint32
	// ReportsDue is the log time by which the stores that it was written to should
	// have reported it whole. It is 0 once a copy is known to need making.
	ReportsDue time.Duration
	// Limit is the size at which the writer is to leave it, if that is below the usual one. Only the writer is told.
	Limit uint32 `cbor:",omitempty"`
	// Kept is set if it holds kept records. Shed are the stores that gave up their copies before Version8, and decide nothing.
	Kept bool     `cbor:",omitempty"`
	Shed []NodeID `cbor:",omitempty"`
}

// PlacedOn reports whether a store has a copy, or should have one.
func (e *Extent) PlacedOn(store NodeID) bool {
	return slices.Contains(e.Stores, store) || slices.Contains(e.Whole, store)
}

// Holders lists the stores that have a copy or should have one, whole copies first.
func (e *Extent) Holders() []NodeID {
	holders := slices.Clone(e.Whole)
	for _, store := range e.Stores {
		if !slices.Contains(holders, store) {
			holders = append(holders, store)
		}
	}
	return holders
}

// Location names one record in an extent.
type Location struct {
	_        struct{} `cbor:",toarray"`
	Extent   ExtentID
	Offset   uint32
	Length   uint32 // with the record's header, so the next record starts at End
	Checksum uint32
}

// End is the offset just past the record.
func (l Location) End() uint32 { return l.Offset + l.Length }
