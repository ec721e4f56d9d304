package legacy

import (
	"strings"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Row is an account as it was stored.
type Row struct {
	Identity model.Identity
	Resolved int64 // Unix seconds
	// Home is the host that counts the account, and under which it is marked;
	// 0 until that host has spoken for it.
	Home   model.HostID
	Head   model.Head
	Listed model.Listed
	// Unheard is a recent rev from before its chain began: a refused commit's, and later the since of its first.
	Unheard tid.TID
	// LastCommit and LastNotice are the host's newest events of each sort.
	LastCommit, LastNotice sighting
	HostStatus             model.Status
	Announced              model.Status // what consumers were last told
	StatusSeq              model.Seq
	TakenDown              bool
	Rewound                bool
	Missed                 bool         // commits may have gone by while it was inactive
	Refused                bool         // its host's last commit was
	Uncounted              bool         // it is deleted, and left out of Home's count
	Held                   bool         // it turned up while Home had its limit of accounts
	OwesSync               bool         // consumers may lack something, so its chain goes on with a #sync
	OwesIdentity           bool         // its identity has changed since its last #identity
	WithHost               bool         // it was taken down with its whole host
	DownWith               []string     // the names of those hosts, from Version5 on
	Unasked                bool         // it was restored with its host, and consumers have yet to hear that it is active
	Former                 model.HostID // its last home
	Returned               tid.TID      // when it came back to a former home, until a later commit
	Mark                   uint64
	Parked                 uint32
	Mislaid                mislaid
	Paused                 bool // it is announced as inactive with no reason on its host's own event, and so is not absent
	ParkedRev              tid.TID
	ParkedFrom             tid.TID // no parked commit has a lower since
	Trouble                string
	TroubleAt              int64 // Unix seconds
}

// sighting places an event in a host's stream.
type sighting struct {
	Host  model.HostID
	Epoch uint32
	Seq   int64
	Time  int64
}

func (a *Row) hasHead() bool { return !a.Head.Commit.IsZero() }

// relayed reports whether consumers have heard of the account.
func (a *Row) relayed() bool { return a.hasHead() || a.StatusSeq != 0 || a.LastNotice.Host != 0 }

// status is what consumers should have been told, but for a rewind.
func (a *Row) status() model.Status {
	return (&model.Account{Identity: a.Identity, HostStatus: a.HostStatus, TakenDown: a.TakenDown}).Status()
}

// The rows that change with every event are packed. The others are CBOR.

func (a *Row) appendTo(dst []byte) []byte {
	p := codec.Packing(dst)
	a.pack(&p)
	return p.Packed()
}

func (a *Row) Decode(value []byte) error {
	p := codec.Unpacking(value)
	a.pack(&p)
	return p.End()
}

func (a *Row) pack(p *codec.Packer) {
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
	listed, unheard, named := a.Listed.Rev != 0, a.Unheard != 0, len(a.DownWith) > 0
	hasMislaid, moved := a.Mislaid != mislaid{}, a.Former != 0 || a.Returned != 0
	p.Flags(&a.TakenDown, &a.Rewound, &a.Missed, &a.Refused, &a.Uncounted, &listed, &a.Held, &a.OwesSync, &a.WithHost, &a.OwesIdentity, &unheard, &named, &a.Paused, &hasMislaid, &a.Unasked, &moved)
	if moved {
		codec.Number(p, &a.Former)
		codec.Number(p, &a.Returned)
	}
	if hasMislaid {
		a.Mislaid.pack(p)
	}
	if named {
		names := strings.Join(a.DownWith, " ")
		p.Text(&names)
		a.DownWith = strings.Fields(names)
	}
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
