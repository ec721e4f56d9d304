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
	// Rev is the lowest among them, and LastRev the highest. Either may be from before a reset, and cannot be read again then.
	Rev, LastRev tid.TID `cbor:",omitempty"`
	// Foreign is set if the directory named another host for some, and BadKey if all failed with that key.
	Foreign bool    `cbor:",omitempty"`
	BadKey  sig.Key `cbor:",omitzero"`
	// Ends is the seq of the last status among them that needs no DID document, if there is one. It is stored from Version7 on.
	Ends int64 `cbor:",omitempty"`
	// Refused is set if the sequencer has heard of them as refusals.
	Refused bool `cbor:",omitempty"`
	// Shelved is set if all their frames are stored. It needs Version9.
	Shelved bool `cbor:",omitempty"`
	// Recall numbers the sequencer's wish to have them back now, until their reader has heard of it. It needs Version9.
	Recall uint64 `cbor:",omitempty"`
}

// Has reports a seq within the run.
func (s *SetAside) Has(seq int64) bool { return !s.Empty() && s.From <= seq && seq <= s.Through }

// Empty reports that nothing is set aside.
func (s *SetAside) Empty() bool { return s.From == 0 }

// HoldsBack reports whether a later status is to wait for these events. Their commits could not go out behind it.
// A deletion or a takedown does not wait, since it ends the passing on of content.
func (s *SetAside) HoldsBack(status string) bool {
	return s.LastRev != 0 && !s.Foreign && s.BadKey == sig.Key{} && status == "deactivated"
}

// Add widens the run to cover another of the same account.
func (s *SetAside) Add(more SetAside) {
	if s.Empty() {
		*s = more
		return
	}
	switch {
	case more.Epoch > s.Epoch:
		s.Epoch, s.From, s.Through, s.Ends = more.Epoch, more.From, more.Through, more.Ends
	case more.Epoch == s.Epoch:
		s.From, s.Through, s.Ends = min(s.From, more.From), max(s.Through, more.Through), max(s.Ends, more.Ends)
	}
	if s.Rev == 0 || more.Rev != 0 && more.Rev < s.Rev {
		s.Rev = more.Rev
	}
	s.LastRev, s.Recall = max(s.LastRev, more.LastRev), max(s.Recall, more.Recall)
	if s.BadKey != more.BadKey {
		s.BadKey = sig.Key{}
	}
	s.Foreign, s.Refused, s.Shelved = s.Foreign || more.Foreign, s.Refused && more.Refused, s.Shelved && more.Shelved
}

// Extend is Add for a stream whose seqs may have gone on through the epochs since an oldest: most begin at an event that was missed, and not at a reset.
func (s *SetAside) Extend(more SetAside, oldest uint32) {
	earlier, later := s, &more
	if more.Epoch < s.Epoch {
		earlier, later = later, earlier
	}
	if !s.Empty() && earlier.Epoch >= oldest && earlier.Through < later.Through {
		earlier.Epoch = later.Epoch
	}
	s.Add(more)
}

// Overtaken is where a commit or an activation lies that the sequencer has refused for a change in the directory. That may change back.
// It is empty for any other refusal.
func (r RefusedClaim) Overtaken(c *Claim) SetAside {
	wanted := c.Kind == ClaimCommit || c.Kind == ClaimSync || c.Activated() != 0
	if !wanted || c.HostSeq <= 0 || r.Verdict != WrongHost && r.Key == (sig.Key{}) {
		return SetAside{}
	}
	return SetAside{
		DID: c.DID, Epoch: c.Epoch, From: c.HostSeq, Through: c.HostSeq, Rev: c.Head.Rev, LastRev: c.Head.Rev,
		Foreign: r.Verdict == WrongHost, BadKey: r.Key, Refused: true, Shelved: r.Shelved,
	}
}

// AsideChange replaces what a host has set aside for one account.
type AsideChange struct {
	Host       HostID
	Assignment uint32
	SetAside
	// Recalled is the highest Recall that the reader has heard of.
	Recalled uint64 `cbor:",omitempty"`
}
