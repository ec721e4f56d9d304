package accounts

import (
	"cmp"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/legacy"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// This file joins the rows and rules of Version5 and before, which package legacy has, to those of today.

// Frozen gives today's commands to the rules of Version5 and before.
type Frozen struct {
	*legacy.Machine
	current *Machine
}

// Frozen returns the rules for a cluster that has yet to reach Version6.
func (m *Machine) Frozen() Frozen {
	return Frozen{legacy.New(m.Table, m.hosts, m.storage, m.verdicts, m.arrivals), m}
}

func (f Frozen) InstallIdentities(ids *Identities) {
	f.current.noteProgress(ids)
	for i := range ids.Changes {
		c := ids.change(i)
		f.Install(legacy.Change{
			DID: c.DID, Identity: c.Identity, Create: c.Create, FromFeed: c.FromFeed, Repeats: c.repeats, WasAway: c.wasAway,
			Import: ids.Import != nil, Since: c.since, Refused: ids.Refused,
		})
	}
}

func (f Frozen) TakeDownWithHost(t *HostTakedown) int {
	return f.Machine.TakeDownWithHost(t.DIDs, t.Host, t.Undo)
}

func (f Frozen) Mend(page *Mending) {
	f.Machine.Mend(page.DIDs)
	f.Totals.HomesMended = f.Totals.HomesMended || page.Last
}

// converted is a row of Version5 or before. It is stored in the new form when it next changes.
func converted(old *legacy.Row) account {
	a := account{
		Identity: old.Identity, Resolved: old.Resolved,
		Place: filing{Home: old.Home, Held: old.Held, Uncounted: old.Uncounted, Due: old.Mark != 0},
		Ban:   ban{TakenDown: old.TakenDown, WithHost: old.WithHost, Hosts: old.DownWith},
		Told: told{
			Head: old.Head, Listed: old.Listed, Status: old.Announced, StatusSeq: old.StatusSeq, Paused: old.Paused,
			Broken: old.OwesSync, OldIdentity: old.OwesIdentity, Unheard: old.Unheard,
		},
		Seen:   seen{Status: old.HostStatus, StatusUnknown: old.Unasked, Question: old.Mark, LastCommit: sighting(old.LastCommit), LastNotice: sighting(old.LastNotice)},
		Parked: parking{Count: old.Parked, Rev: old.ParkedRev, From: old.ParkedFrom, Mislaid: mislaid(old.Mislaid)},
		Move:   move{Former: old.Former, Since: old.Returned, Returned: old.Returned != 0, Dated: old.Returned&1 != 0},
		Note:   note{Text: old.Trouble, At: old.TroubleAt},
	}
	if a.Told.Head.Rev == 0 && a.Told.Listed.Rev != 0 && a.Told.StatusSeq == 0 {
		a.Seen.Status = old.Listed.Status
		a.Told.Status = cmp.Or(old.Announced, old.Listed.Status)
		if old.Held {
			a.Told.Status = model.Throttled
		}
	}
	if a.listable() {
		a.Place.Arrival = unnumbered
	}
	switch {
	case !old.Missed:
	case a.barred() || old.Home == 0:
		a.Seen.Question = max(old.Mark, 1)
	default:
		a.Seen.HeadHidden = true
	}
	if old.Returned != 0 {
		a.Move.Left = 1 // it was not recorded
	}
	if old.Refused {
		a.Seen.Refused = max(old.Unheard, 1)
	}
	if old.Rewound {
		a.Seen.Course = rewound
	}
	if strings.HasPrefix(old.Trouble, legacy.MovedTo) {
		a.Move.Settling, a.Move.Since = true, cmp.Or(old.Returned, revAt(time.Unix(old.TroubleAt, 0)))
		a.Seen.Hint = hintOfActivity(a.Seen.Status)
	} else if old.Parked > 0 {
		a.Seen.Hint = hintOfActivity(a.Seen.Status)
	}
	return a
}

// BeginArrivals comes with the move to Version6. The store must be up to date.
// A new relay may have millions of identities by then, which no reader of its list should wait for.
func (m *Machine) BeginArrivals() {
	m.Check(m.DB.Scan(ledger.Homes.Key(), nil, func(_, _ []byte) (bool, error) {
		m.Totals.Unnumbered = true
		return false, nil
	}))
	_, err := m.scan("", func(_ string, a *account) bool {
		m.Totals.Unnumbered = m.Totals.Unnumbered || a.listable()
		return !m.Totals.Unnumbered
	})
	m.Check(err)
}
