package model

import "time"

// Seq is an event's position in the relay's feed.
type Seq = int64

// OrderRecord gives consecutive seqs to consecutive events of one payload.
// Each record starts where the one before it ends, except where an operator
// has made the seq jump.
type OrderRecord struct {
	_     struct{} `cbor:",toarray"`
	First Seq
	Count uint32
	Skip  uint32 // events in the payload before the first one of this record
	// Time is log time: how long the cluster had run when the record was made.
	Time time.Duration
	// The payload is at Location or, for an event that the relay wrote itself, in Inline.
	Location Location
	Inline   Payload
}

// Last is the seq of the record's last event.
func (r OrderRecord) Last() Seq { return r.First + Seq(r.Count) - 1 }
