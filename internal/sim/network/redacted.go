package network

import (
	"time"

	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// planRedactions returns when each of this part's accounts that is to be redacted stops writing.
// The relay takes them down, so they do not end as their hosts have them.
func (n *Network) planRedactions() map[uint32]time.Duration {
	silentFrom := map[uint32]time.Duration{}
	for i, at := range n.scenario.Redactions {
		account := layout.Redacted(n.scenario, i)
		if host := n.store.Plan.Home(account); n.store.Hosts[host] != nil {
			silentFrom[account] = at - scenario.RedactionLead
			n.store.AddFault(record.Fault{Account: account, Kind: "redaction"})
			n.store.Edit(host, account, func(s *accounts.Session) { s.Unreachable = true })
		}
	}
	return silentFrom
}
