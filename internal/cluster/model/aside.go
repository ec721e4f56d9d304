package model

import (
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// SetAside is where in a host's stream one account has events that the cursor has passed unclaimed,
// since the directory did not bear them out. They are read again once it does.
type SetAside struct {
	DID   string
	Epoch uint32 `cbor:",omitempty"`
	// From and Through are the host's seqs of the first and the last. With a From of 0 there are none.
	From, Through int64 `cbor:",omitempty"`
	// Rev is the lowest among them, and LastRev the highest. Either may be of an earlier epoch, which cannot be read again.
	Rev, LastRev tid.TID `cbor:",omitempty"`
	// Foreign is set if the directory named another host for some, and BadKey if all failed with that key.
	Foreign bool    `cbor:",omitempty"`
	BadKey  sig.Key `cbor:",omitzero"`
	// Refused is set if the sequencer has heard of them as refusals.
	Refused bool `cbor:",omitempty"`
}

// Empty reports that nothing is set aside.
func (s *SetAside) Empty() bool { return s.From == 0 }

// Add widens the run to cover another of the same account.
func (s *SetAside) Add(more SetAside) {
	if s.Empty() {
		*s = more
		return
	}
	switch {
	case more.Epoch > s.Epoch:
		s.Epoch, s.From, s.Through = more.Epoch, more.From, more.Through
	case more.Epoch == s.Epoch:
		s.From, s.Through = min(s.From, more.From), max(s.Through, more.Through)
	}
	if s.Rev == 0 || more.Rev != 0 && more.Rev < s.Rev {
		s.Rev = more.Rev
	}
	s.LastRev = max(s.LastRev, more.LastRev)
	if s.BadKey != more.BadKey {
		s.BadKey = sig.Key{}
	}
	s.Foreign, s.Refused = s.Foreign || more.Foreign, s.Refused && more.Refused
}

// AsideChange replaces what a host has set aside for one account.
type AsideChange struct {
	Host       HostID
	Assignment uint32
	SetAside
}
