package model

// Jump is a range of seqs that this log passed over: Next is the first after After.
// Another relay, or a part of this one's past that was lost, may have issued them.
type Jump struct{ After, Next Seq }

// Strands reports whether a consumer that has read up to a cursor has seen events
// that this log lacks. The seq just below Next only asks for what follows the jump.
func (j Jump) Strands(cursor Seq) bool { return cursor > j.After && cursor < j.Next-1 }
