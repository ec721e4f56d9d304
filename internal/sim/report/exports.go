package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/sim/record"
)

// So many accounts of each kind are named, if they gave so much, each with so many of its fetches in the text.
const namedAccounts, namedFrom, printedFetches = 3, 10e6, 12

// Exporters are the accounts with one misbehaviour, their own or else their host's, whose repositories were fetched.
type Exporters struct {
	Kind     string     `json:"kind"`
	Accounts int        `json:"accounts"`
	Fetches  int        `json:"fetches"`
	Bytes    int64      `json:"bytes"`
	Largest  []Exporter `json:"largest"`
}

// Exporter is one of them.
type Exporter struct {
	DID     string  `json:"did"`
	Bytes   int64   `json:"bytes"`
	Fetches []Fetch `json:"fetches"`
}

// Fetch is one export, in seconds from the start of the load.
type Fetch struct {
	From  float64 `json:"from"`
	To    float64 `json:"to"`
	Bytes int64   `json:"bytes"`
}

// GroupExports says whose exports were fetched, most bytes first. Start is in Unix microseconds.
func GroupExports(ledger *record.Ledger, start int64) (groups []Exporters) {
	ofAccount, ofHost := map[uint32]string{}, map[uint32]string{}
	for _, fault := range ledger.Faults {
		ofAccount[fault.Account] = fault.Kind
	}
	for _, host := range ledger.Hosts {
		ofHost[host.Index] = host.Fault
	}
	kinds := map[string]map[string]Exporter{}
	for _, e := range ledger.Exports {
		kind := cmp.Or(ofHost[e.Host], "healthy")
		if account, known := ledger.Account(e.DID); known {
			kind = cmp.Or(ofAccount[account], kind)
		}
		if kinds[kind] == nil {
			kinds[kind] = map[string]Exporter{}
		}
		sum, fetch := kinds[kind][e.DID], Fetch{float64(e.From-start) / 1e6, float64(e.To-start) / 1e6, e.Bytes}
		kinds[kind][e.DID] = Exporter{e.DID, sum.Bytes + e.Bytes, append(sum.Fetches, fetch)}
	}
	for kind, accounts := range kinds {
		group := Exporters{Kind: kind, Accounts: len(accounts)}
		for _, a := range slices.SortedFunc(maps.Values(accounts), func(a, b Exporter) int { return cmp.Compare(b.Bytes, a.Bytes) }) {
			group.Fetches, group.Bytes = group.Fetches+len(a.Fetches), group.Bytes+a.Bytes
			if len(group.Largest) < namedAccounts && a.Bytes >= namedFrom {
				group.Largest = append(group.Largest, a)
			}
		}
		groups = append(groups, group)
	}
	slices.SortFunc(groups, func(a, b Exporters) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return groups
}

func (g Exporters) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %.0f MB in %d fetches of %d accounts", g.Kind, megabytes(g.Bytes), g.Fetches, g.Accounts)
	for _, a := range g.Largest {
		fmt.Fprintf(&text, "\n    %s: %.0f MB in %d fetches", a.DID, megabytes(a.Bytes), len(a.Fetches))
		for _, f := range a.Fetches[:min(len(a.Fetches), printedFetches)] {
			fmt.Fprintf(&text, "; %.0f at %.0f-%.0f s", megabytes(f.Bytes), f.From, f.To)
		}
	}
	return text.String()
}
