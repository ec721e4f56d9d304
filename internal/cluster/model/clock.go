package model

import "time"

// MaxSkew is well within the five minutes by which a rev may lie ahead.
const MaxSkew = time.Minute

// ClocksAgree reports whether two times that were read together can both be right.
func ClocksAgree(a, b time.Time) bool { return a.Round(0).Sub(b.Round(0)).Abs() <= MaxSkew }

// ClockRecord is what the log keeps of the time, so that the next leader knows what the last one had found out.
type ClockRecord struct {
	Micros int64        // when the time was last proved
	Wrong  []WrongClock `cbor:",omitempty"` // by node
}

// WrongClock is a node's clock that disagreed with that time.
type WrongClock struct {
	Node  NodeID
	Ahead time.Duration
}

// Ahead is by how much a node's clock was wrong, or 0.
func (r ClockRecord) Ahead(node NodeID) time.Duration {
	for _, clock := range r.Wrong {
		if clock.Node == node {
			return clock.Ahead
		}
	}
	return 0
}
