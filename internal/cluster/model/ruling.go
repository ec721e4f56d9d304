package model

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"

	"driftwood.example/driftwood/internal/atproto/tid"
)

// Ruling is an operator's takedown, ban or redaction, or the reversal of one. The stores and
// the archive keep copies, so that a state which has gone back learns of those that came later.
type Ruling struct {
	Stamp    RulingStamp
	Kind     RulingKind
	Subjects []string  // DIDs, hosts, domains or ranges of addresses
	Host     string    `cbor:",omitempty"` // if the operator named a host, whose accounts these are
	Undo     bool      `cbor:",omitempty"`
	Revs     []tid.TID `cbor:",omitempty"` // of a redaction: the last that was relayed of each subject
}

// RulingKind is stored, so each keeps its number.
type RulingKind uint8

const (
	RuledTakedown RulingKind = iota + 1
	RuledHostTakedown
	RuledRedaction
	RuledHostBan
	RuledDomainBan
	RuledConsumerBan
)

// RulingStamp names a ruling, and orders those of all histories without a clock, since each jump raises the head.
type RulingStamp struct {
	Head   Seq
	Number uint64
}

// Compare puts the earlier first.
func (s RulingStamp) Compare(other RulingStamp) int {
	return cmp.Or(cmp.Compare(s.Head, other.Head), cmp.Compare(s.Number, other.Number))
}

// Key sorts as the stamps do.
func (s RulingStamp) Key() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(s.Head)), s.Number)
}

// Reverses reports whether this later ruling undoes an earlier one, for the subjects that they share.
func (r *Ruling) Reverses(earlier *Ruling) bool {
	if r.Kind == RuledHostTakedown && r.Undo { // it leaves alone what went down in any other way
		return earlier.Kind == r.Kind && earlier.Host == r.Host && !earlier.Undo
	}
	return r.Undo != earlier.Undo && max(r.Kind, RuledRedaction) == max(earlier.Kind, RuledRedaction)
}

// RulingSet sums up some rulings. Two sets that are equal have the same ones.
type RulingSet struct {
	Last          RulingStamp
	Count, Digest uint64
}

// Add takes one that the set does not have.
func (s *RulingSet) Add(stamp RulingStamp) {
	sum := fnv.New64a()
	_, _ = sum.Write(stamp.Key()) // it never fails
	if s.Count, s.Digest = s.Count+1, s.Digest+sum.Sum64(); stamp.Compare(s.Last) > 0 {
		s.Last = stamp
	}
}

// RulingPage is about how many subjects one call or command carries.
const RulingPage = 5000

// FirstRulings returns a page of them.
func FirstRulings(rulings []Ruling) []Ruling {
	subjects := 0
	for i := range rulings {
		if subjects += len(rulings[i].Subjects); subjects >= RulingPage {
			return rulings[:i+1]
		}
	}
	return rulings
}
