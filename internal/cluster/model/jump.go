package model

// MaxJumps are listed. Every start of a lone node makes one, and each heartbeat's reply has them all.
const MaxJumps = 256

// Jump is a range of seqs that this log passed over: Next is the first after After.
// Another relay, or a part of this one's past that was lost, may have issued them.
type Jump struct {
	After, Next Seq
	// FromMicros is just above the time of the last op before the jump, and UntilMicros is
	// when it was made. Both are 0 in Version1.
	FromMicros  int64 `cbor:",omitempty"`
	UntilMicros int64 `cbor:",omitempty"`
	// Back is set if the relay is known to have gone back to an earlier state before it. It needs Version7.
	Back bool `cbor:",omitempty"`
}

// Strands reports whether a consumer that has read up to a cursor has seen events
// that this log lacks. The seq just below Next only asks for what follows the jump.
func (j Jump) Strands(cursor Seq) bool { return cursor > j.After && cursor < j.Next-1 }

// StrandsTime is Strands for a cursor that is a time. One that was read off a clock
// while the relay was down cannot be told from one that a lost event gave.
// A time before the log's first event is never stranded.
func (j Jump) StrandsTime(micros int64) bool {
	return j.FromMicros > 0 && micros > j.FromMicros && micros < j.UntilMicros
}
