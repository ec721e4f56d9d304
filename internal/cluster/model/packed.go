package model

import "driftwood.example/driftwood/internal/cluster/codec"

// usualClaimBytes is a little more than a commit's claim takes.
const usualClaimBytes = 208

// Claims are packed, since every sequencer decodes one for each event.
type Claims []Claim

// MarshalBinary implements encoding.BinaryMarshaler.
func (cs Claims) MarshalBinary() ([]byte, error) {
	p := codec.Packing(make([]byte, 0, 1+len(cs)*usualClaimBytes))
	cs.pack(&p)
	return p.Packed(), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (cs *Claims) UnmarshalBinary(data []byte) error {
	p := codec.Unpacking(data)
	cs.pack(&p)
	return p.End()
}

func (cs *Claims) pack(p *codec.Packer) {
	codec.Length(p, cs)
	for i := range *cs {
		c := &(*cs)[i]
		codec.Number(p, &c.Kind)
		p.Text(&c.DID)
		codec.Number(p, &c.Host)
		codec.Number(p, &c.Assignment)
		codec.Number(p, &c.Epoch)
		codec.Number(p, &c.HostSeq)
		p.Fixed(c.Key[:])
		c.Head.Pack(p)
		codec.Number(p, &c.Since)
		p.Fixed(c.PrevData[:])
		codec.Number(p, &c.Time)
		c.Status.Pack(p)
		p.Text(&c.Reason)
	}
}

// Pack writes or reads the head.
func (h *Head) Pack(p *codec.Packer) {
	codec.Number(p, &h.Rev)
	p.Fixed(h.Commit[:])
	p.Fixed(h.Root[:])
}

// Pack writes or reads the status.
func (s *Status) Pack(p *codec.Packer) {
	p.Flags(&s.Inactive)
	p.Text(&s.Reason)
}
