package model

import "cmp"

// Shares has the nodes that carry less than their equal part of the work, and how much of it. It is never modified.
type Shares map[NodeID]float64

// Of returns a node's share, which is above 0 and at most 1.
func (s Shares) Of(id NodeID) float64 { return cmp.Or(s[id], 1) }
