// Package legacy is frozen: it holds the rules for accounts, and their row, as they were up to Version5.
// It runs only until a cluster reaches Version6, so that an older log has the effect that it had. Mend no bug here.
package legacy

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/table"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// Machine applies the rules. Its caller holds the ledger's lock.
type Machine struct {
	*ledger.Ledger
	table.Opened[Row]
	hosts    *hosts.Machine
	storage  *storage.Machine
	verdicts map[model.Verdict]uint64
	arrivals map[model.HostID]int64
}

// New returns a machine that counts verdicts, and the accounts that each host brings, in the maps given.
func New(t *table.Table, h *hosts.Machine, s *storage.Machine, verdicts map[model.Verdict]uint64, arrivals map[model.HostID]int64) *Machine {
	opened := table.Opened[Row]{Table: t, Decode: (*Row).Decode, AppendTo: (*Row).appendTo}
	return &Machine{Ledger: t.Ledger, Opened: opened, hosts: h, storage: s, verdicts: verdicts, arrivals: arrivals}
}

func (m *Machine) account(did string) open { return open{m.Get(did), did} }

// Finding is model.Finding as the log had it.
type Finding struct {
	Kind   model.FindingKind
	Basis  Basis
	Status model.Status
	Head   model.Head
	Frame  model.Payload
}

// unannounced is a kind of finding that is no longer made.
const unannounced model.FindingKind = 5

// Basis has every field that an entry may hold, though the rules read few.
type Basis struct {
	DID                                                                 string
	Identity                                                            model.Identity
	Head                                                                model.Head
	Relayed                                                             model.Relayed
	Listed                                                              model.Listed
	HostStatus                                                          model.Status
	StatusSeq                                                           model.Seq
	DownWith                                                            []string
	Unheard, ParkedRev                                                  tid.TID
	Mark                                                                uint64
	Parked                                                              uint32
	Trouble                                                             string
	Resolved, TroubleAt                                                 time.Time
	TakenDown, WithHost, Held, Rewound, Refused, OwesSync, OwesIdentity bool
	Rereading, Returned, Moved, Unasked, Miscounted                     bool
}
