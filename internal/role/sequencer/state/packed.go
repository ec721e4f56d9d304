package state

import "driftwood.example/driftwood/internal/cluster/codec"

// The rows that change with every event are packed. The others are CBOR.

func (a *account) appendTo(dst []byte) []byte {
	p := codec.Packing(dst)
	a.pack(&p)
	return p.Packed()
}

func (a *account) decode(value []byte) error {
	p := codec.Unpacking(value)
	a.pack(&p)
	return p.End()
}

func (a *account) pack(p *codec.Packer) {
	p.Text(&a.Identity.Host)
	p.Fixed(a.Identity.Key[:])
	codec.Number(p, &a.Resolved)
	codec.Number(p, new(int64)) // a place that no release has used
	codec.Number(p, &a.Home)
	a.Head.Pack(p)
	a.LastCommit.pack(p)
	a.LastNotice.pack(p)
	a.HostStatus.Pack(p)
	a.Announced.Pack(p)
	codec.Number(p, &a.StatusSeq)
	listed, unheard := a.Listed.Rev != 0, a.Unheard != 0
	p.Flags(&a.TakenDown, &a.Rewound, &a.Missed, &a.Refused, &a.Uncounted, &listed, &a.Held, &a.OwesSync, &a.WithHost, &a.OwesIdentity, &unheard)
	if unheard {
		codec.Number(p, &a.Unheard)
	}
	if listed {
		codec.Number(p, &a.Listed.Rev)
		p.Fixed(a.Listed.Commit[:])
		a.Listed.Status.Pack(p)
	}
	codec.Number(p, &a.Mark)
	codec.Number(p, &a.Parked)
	codec.Number(p, &a.ParkedRev)
	codec.Number(p, &a.ParkedFrom)
	p.Text(&a.Trouble)
	codec.Number(p, &a.TroubleAt)
}

func (s *sighting) pack(p *codec.Packer) {
	codec.Number(p, &s.Host)
	codec.Number(p, &s.Epoch)
	codec.Number(p, &s.Seq)
	codec.Number(p, &s.Time)
}
