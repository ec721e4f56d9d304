package model

import (
	"errors"
	"reflect"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
)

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

// Accounts are packed, since sweeps read every one each hour.
type Accounts []Account

// MarshalBinary implements encoding.BinaryMarshaler. Each account begins with what is unusual of it, as CBOR.
func (as Accounts) MarshalBinary() ([]byte, error) {
	p := codec.Packing(make([]byte, 0, 256*len(as)))
	codec.Length(&p, &as)
	var rest Account
	for _, a := range as {
		var unusual string
		if rest = a.withoutUsual(); !reflect.ValueOf(&rest).Elem().IsZero() {
			unusual = string(codec.Marshal(&rest))
		}
		p.Text(&unusual)
		a.packUsual(&p)
	}
	return p.Packed(), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (as *Accounts) UnmarshalBinary(data []byte) (err error) {
	p := codec.Unpacking(data)
	codec.Length(&p, as)
	for i := 0; i < len(*as) && err == nil; i++ {
		var unusual string
		p.Text(&unusual)
		if unusual != "" {
			err = codec.Unmarshal([]byte(unusual), &(*as)[i])
		}
		(*as)[i].packUsual(&p)
	}
	return errors.Join(err, p.End())
}

func (a *Account) withoutUsual() Account {
	rest := *a
	rest.DID, rest.Identity, rest.Resolved, rest.Head, rest.Relayed = "", Identity{}, time.Time{}, Head{}, Relayed{}
	rest.Listed, rest.HostStatus, rest.StatusSeq, rest.Silence = Listed{}, Status{}, 0, Silence{}
	return rest
}

func (a *Account) packUsual(p *codec.Packer) {
	resolved, relayed, listed := !a.Resolved.IsZero(), a.Head != Head{} || a.Relayed != Relayed{}, a.Listed != Listed{}
	dated := a.Silence != Silence{}
	p.Flags(&resolved, &relayed, &listed, &dated)
	p.Text(&a.DID)
	p.Text(&a.Identity.Host)
	p.Fixed(a.Identity.Key[:])
	a.HostStatus.Pack(p)
	codec.Number(p, &a.StatusSeq)
	if resolved {
		seconds := a.Resolved.Unix() // as it is stored
		codec.Number(p, &seconds)
		a.Resolved = time.Unix(seconds, 0).UTC()
	}
	if relayed {
		a.Head.Pack(p)
		codec.Number(p, &a.Relayed.Host)
		codec.Number(p, &a.Relayed.Epoch)
		codec.Number(p, &a.Relayed.Seq)
		codec.Number(p, &a.Relayed.Rev)
	}
	if listed {
		codec.Number(p, &a.Listed.Rev)
		p.Fixed(a.Listed.Commit[:])
		a.Listed.Status.Pack(p)
	}
	if dated {
		a.Silence.Pack(p)
	}
}

// Pack writes or reads it.
func (s *Silence) Pack(p *codec.Packer) {
	codec.Number(p, &s.Since)
	codec.Number(p, &s.Earlier.After)
	codec.Number(p, &s.Earlier.Last)
}
