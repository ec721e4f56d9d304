package model

import (
	"cmp"

	"driftwood.example/driftwood/internal/atproto/event"
)

// Told is an account as consumers know it, and the host that speaks for it.
type Told struct {
	Home   HostID
	Head   Head
	Listed Listed
	Active bool
}

// Basis is the head of which a piece must be true. Until the feed has one, it is only the rev that listRepos
// shows: the account's first commit builds on that, or else a #sync follows.
func (s Told) Basis() Head { return cmp.Or(s.Head, Head{Rev: s.Listed.Rev}) }

// Piece asks for a seq for one part of a repository entry. Index 0 is the entry's sync, and the others have its records.
type Piece struct {
	DID   string
	Entry uint64 // drawn at random by the sender, and never 0
	Index uint32
	// Basis is the head of which every row is true.
	Basis Head
	Rows  uint8 `cbor:",omitempty"`
	Last  bool  `cbor:",omitempty"`
	// Of is set if the rows are of another head, which the host names and the feed cannot reach. It needs Version7.
	Of *Head `cbor:",omitempty"`
	// Patch is set if the entry is no whole export. It needs Version7.
	Patch Patch `cbor:",omitempty"`
	// Whole says that a patch has every record of the signed tree. It needs Version9.
	Whole bool `cbor:",omitempty"`
}

// Patch is what consumers get while the host gives no whole export. A higher one may follow a lower, and only a Whole one can end the debt.
type Patch uint8

const (
	// SomeUnsalvaged are the records of an export that lacks some, while the kept files cannot be searched for those.
	SomeUnsalvaged Patch = iota + 1
	// SomeKept are the records that the relay kept before the account became inactive.
	SomeKept
	// SomeExported are those of an export that has its whole tree, but not every record.
	SomeExported
	// SomeAnew are the same where consumers may have records that were deleted, or are those of a host that has gone back.
	SomeAnew
)

// OnlyAdds reports whether no sync opens the entry, at which consumers would drop records that it cannot give.
func (p Patch) OnlyAdds() bool { return p != 0 && p != SomeAnew }

// HasPiece reports whether the batch is one.
func (b *Batch) HasPiece() bool { return b.Piece.Entry != 0 }

// Debt says how far consumers have been sent the records that an account owes them.
type Debt struct {
	// Cause is the seq of the last event that called for them.
	Cause Seq
	// Entry is the one under way, or 0, and Next is the index of its next piece.
	Entry uint64
	Next  uint32
	// Returned says that the account has become active again, and that no change of its tree has been missed since. The rest need Version7.
	Returned bool `cbor:",omitempty"`
	// Missed says that the tree has changed in ways that consumers have not had.
	Missed bool `cbor:",omitempty"`
	// Patched is the last that consumers have had for this cause.
	Patched Patch `cbor:",omitempty"`
	// Headless says that the only cause is that no head is known, without which kept records have nothing of the account.
	Headless bool `cbor:",omitempty"`
	// Delivered says that the log has had all the records of the account's head, and only the kept files may lack some. It needs Version8.
	Delivered bool `cbor:",omitempty"`
	// Import is the epoch of an import whose failure is the only cause. Older scopes lack nothing, until an entry opens. It needs Version9.
	Import uint64 `cbor:",omitempty"`
}

// Owed is false for the zero Debt.
func (d Debt) Owed() bool { return d.Cause != 0 }

// Debtor is an account's debt, and the Basis of what was Told.
type Debtor struct {
	Debt
	Head Head
}

// AppendPiece adds a piece of a repository entry.
func (p Payload) AppendPiece(piece *event.Piece) Payload {
	start := len(p)
	p = piece.Append(append(append(p, make([]byte, payloadHeader)...), event.PieceMark...))
	return p.head(start, len(event.PieceMark), piece.DID)
}

// HasEntries reports whether a #sync at a seq was followed by whatever repository entry it called for. Those begin with Version6 too.
func (first SpacedFrom) HasEntries(seq Seq) bool { return first != 0 && seq >= Seq(first) }
