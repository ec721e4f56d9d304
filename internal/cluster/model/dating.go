package model

import "driftwood.example/driftwood/internal/atproto/event"

// OpSpacing is the least number of microseconds between two ops. Consumers resume at the time of their last op, or at
// that plus one. As no op has the latter, a cursor that is an op's time can only come from a consumer that has that op.
const OpSpacing = 2

// SpacedFrom is the first seq whose ops are OpSpacing apart, or 0 before Version6.
type SpacedFrom Seq

// Step is the time between the ops of an event, in microseconds.
func (first SpacedFrom) Step(seq Seq) int64 {
	if first == 0 || seq < Seq(first) {
		return 1
	}
	return OpSpacing
}

// Dating is what the times of events need beyond their order records.
type Dating struct {
	SpacedFrom SpacedFrom `cbor:",omitempty"`

	// The events of Version1 recorded no time. They are spread evenly over the time before the upgrade, which sets these.
	Last    Seq   // the head at the upgrade
	End     int64 // its time, in Unix microseconds
	Spacing int64 // in microseconds, and enough for any commit's ops
	// Gaps are where the seq jumped, in order. They take no time.
	Gaps []Jump `cbor:",omitempty"`
}

// CountFrom is how many seqs, from one on, take time.
func (d Dating) CountFrom(seq Seq) int64 {
	count := d.Last + 1 - seq
	for _, gap := range d.Gaps {
		count -= max(gap.Next-max(gap.After+1, seq), 0)
	}
	return count
}

// Micros is the time of an event of Version1, or 0 before the upgrade.
func (d Dating) Micros(seq Seq) int64 { return d.End - d.CountFrom(seq)*d.Spacing }

// EndMicros is above the time of every op of an event of Version1, or 0 before the upgrade.
func (d Dating) EndMicros(seq Seq) int64 {
	if d.End == 0 {
		return 0
	}
	return d.Micros(seq) + event.MaxOps
}
