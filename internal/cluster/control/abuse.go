package control

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// TakeDownHost bans a host, takes its cursor away, and takes a page of its accounts down.
var TakeDownHost = rpc.Method[HostTakedown, TakenDown]{Name: "sequencer.TakeDownHost"}

// DropThrough passes over a host's events up to a seq.
var DropThrough = rpc.Method[Drop, None]{Name: "sequencer.DropThrough"}

// Drop names the last event of a backlog. From is the host's position when the search for that began.
type Drop struct {
	Host    string
	From    model.StreamPosition
	Through int64
	Digest  uint64
	// SoFar is as in model.DroppedSpan.
	SoFar bool `cbor:",omitempty"`
	// Oldest is as in model.Floor.
	Oldest model.Mark `cbor:",omitzero"`
	// Micros is the time on the newest event that the host has shown, if there is one. It needs Version9.
	Micros int64 `cbor:",omitempty"`
	// Reset says that the host has another event where the last one was read, so all of its stream is the backlog. It needs Version9.
	Reset bool `cbor:",omitempty"`
}

// HostTakedown asks for the page after a DID. Undo restores the accounts, and lifts the ban with the last page.
type HostTakedown struct {
	Host, After string
	Undo        bool
	// DIDs, if set, went down with the host at another relay, and are all that changes.
	DIDs []string `cbor:",omitempty"`
}

// TakenDown counts the accounts that changed. Next is empty after the last page.
type TakenDown struct {
	Accounts int
	Next     string
}

// The policy's lists are bounded, since each is stored and sent whole.
const MaxDomainLimits, MaxConsumerBans = 500, 1000

// TrafficWindow is the period that Leaders describes, and RefusalMemory how long a host is found by a reason for refusal.
const TrafficWindow, RefusalMemory = 5 * time.Minute, time.Hour

// Leaders are the ten hosts that sent the most of each kind, largest first.
type Leaders struct {
	NewAccounts, Events, Bytes []Leader
	Total                      model.Traffic
	// Span is the time that they cover, which is less than the window under a new leader.
	Span time.Duration `cbor:",omitempty"`
}

// Leader is a host and its count.
type Leader struct {
	Host  string
	Count int64
}

// LiveRate is the mean traffic each second, with backlogs left out. It is zero until it is known.
type LiveRate struct {
	Events, Bytes float64
	// WaitsForRoom is set while a host does, which keeps the rate from being measured.
	WaitsForRoom bool `cbor:",omitempty"`
}

// LastRefusal is the newer of the reader's and the stored one.
func (h *HostInfo) LastRefusal() model.Refusal {
	if h.Refused.At.After(h.Report.LastRefusal.At) {
		return h.Refused
	}
	return h.Report.LastRefusal
}
