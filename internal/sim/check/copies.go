package check

import (
	"fmt"
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// Copies judges what applications hold against what the hosts have.
type Copies struct {
	accounts map[string]copiedAccount // those that a correct relay brings to their host's head
	quiet    []record.Holding         // those to which nothing has happened
}

type copiedAccount struct {
	head record.Head
	// since is the rev after which the feed has its changes. Late says that the host had written before then.
	since      uint64
	late       bool
	oddRecords bool
	// opened says that its first event is a #sync, which all its records must follow.
	opened bool
}

// NewCopies needs only the witnesses' records.
func NewCopies(in Input) *Copies {
	h := newHistory(in, new(Findings))
	byNumber, dids := map[uint32]*copiedAccount{}, map[uint32]string{}
	for _, head := range in.Ledger.Heads {
		if head.Reachable {
			byNumber[head.Account] = &copiedAccount{head: head}
		}
	}
	for _, d := range h.events {
		number, known := in.Ledger.Account(h.dids[d.DID])
		if a := byNumber[number]; known && a != nil && a.since == 0 && d.Rev > 0 {
			dids[number], a.since = h.dids[d.DID], d.Rev
			if a.opened = d.Kind == record.Sync; !a.opened {
				a.since--
			}
		}
	}
	for _, e := range in.Ledger.Events {
		if a := byNumber[e.Account]; a != nil && e.Kind == record.Commit && e.Rev <= a.since {
			a.late = true
		}
	}
	for _, fault := range in.Ledger.Faults {
		if a := byNumber[fault.Account]; a != nil && hasOddRecords(fault) {
			a.oddRecords = true
		}
	}
	c := &Copies{accounts: map[string]copiedAccount{}, quiet: quietAccounts(in)}
	for number, did := range dids {
		c.accounts[did] = *byNumber[number]
	}
	return c
}

func quietAccounts(in Input) (quiet []record.Holding) {
	if !slices.ContainsFunc(in.Scenario.Apps, func(app scenario.App) bool { return app.Backfill }) {
		return nil
	}
	touched, struck, homes := map[uint32]bool{}, map[uint32]bool{}, layout.New(in.Scenario.Network)
	for _, head := range in.Ledger.Heads {
		touched[head.Account] = true
	}
	for _, e := range in.Ledger.Events {
		touched[e.Account] = true
	}
	for _, fault := range in.Ledger.Faults {
		touched[fault.Account] = true
	}
	for _, host := range in.Ledger.Hosts {
		struck[host.Index] = host.Fault != ""
	}
	for account := range uint32(homes.Accounts()) {
		if !touched[account] && !struck[homes.Home(account)] && !homes.IsWeb(account) {
			quiet = append(quiet, record.Holding{DID: record.PLCDID(in.Scenario.Seed, account), Account: account, Host: homes.Home(account)})
		}
	}
	return quiet
}

// hasOddRecords reports whether a fault may have written records that break the data model, which need not hash to their CIDs again.
func hasOddRecords(fault record.Fault) bool { return strings.HasPrefix(fault.Kind, "habit/") }

// Ask returns what must be known of the hosts to judge a copy.
func (c *Copies) Ask(copied *consumer.Copy) (asked []record.Holding) {
	for did, a := range c.accounts {
		asked = append(asked, record.Holding{DID: did, Account: a.head.Account, Host: a.head.Host, Since: a.sinceIn(copied.Accounts[did])})
	}
	return asked
}

// AskAll is Ask for a copy that began with a backfill.
func (c *Copies) AskAll() (asked []record.Holding) {
	for did, a := range c.accounts {
		asked = append(asked, record.Holding{DID: did, Account: a.head.Account, Host: a.head.Host})
	}
	return append(asked, c.quiet...)
}

func (a copiedAccount) sinceIn(held *consumer.Held) uint64 {
	switch {
	case a.opened, held != nil && held.Whole:
		return 0
	case held != nil && held.FirstRev > 0:
		return min(a.since, held.FirstRev-1)
	}
	return a.since
}

// Judge returns a line for each account that a copy has wrong.
func (c *Copies) Judge(app scenario.App, copied *consumer.Copy, holdings []record.Holding) (wrong []string) {
	collections := frame.MatchCollections(app.Collections)
	for _, truth := range holdings {
		a, wrote := c.accounts[truth.DID]
		a.head.Active = a.head.Active || !wrote
		held := copied.Accounts[truth.DID]
		if held == nil {
			held = new(consumer.Held)
		}
		if problem := a.compare(held, &truth, collections); problem != "" {
			wrong = append(wrong, truth.DID+" "+problem)
		}
	}
	return wrong
}

func (a copiedAccount) compare(held *consumer.Held, truth *record.Holding, collections frame.Collections) string {
	switch {
	case held.Hidden == a.head.Active:
		return fmt.Sprintf("is hidden: %t, and active at its host: %t", held.Hidden, a.head.Active)
	case held.Hidden, held.Owed && truth.Hindered:
		return ""
	case held.WrongRecord && !a.oddRecords:
		return "has a record that is not the one its CID names"
	}
	for path, cid := range truth.Records {
		if collections.HoldPath(path) && held.Records[path] != cid {
			return fmt.Sprintf("lacks %s, or has another version of it (replaced: %t, owed: %t)", path, held.Whole, held.Owed)
		}
	}
	for path, cid := range held.Records {
		if !collections.HoldPath(path) || cid != 0 && truth.Records[path] == 0 {
			return fmt.Sprintf("has %s, which its host or its filter does not (replaced: %t, owed: %t)", path, held.Whole, held.Owed)
		}
	}
	for _, path := range truth.Gone {
		if _, deleted := held.Records[path]; !deleted && !a.late && collections.HoldPath(path) {
			return "was not told that " + path + " was deleted"
		}
	}
	return ""
}
