package model

import "cmp"

// Shares has the nodes that carry less than their equal part of the work, and how much of it. It is never modified.
type Shares map[NodeID]float64

// Of returns a node's share, which is above 0 and at most 1.
func (s Shares) Of(id NodeID) float64 { return cmp.Or(s[id], 1) }

// Weak reports that a node's share has fallen by more than one step. Every event would wait for it if it led.
func (s Shares) Weak(id NodeID) bool { return s.Of(id) < 0.6 }
