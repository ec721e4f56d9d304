package crawling

import (
	"fmt"

	"driftwood.example/driftwood/internal/cluster/control"
)

// An outage is one account in outagePart cut off. The example alert rules have the same share.
const outagePart = 4

// CutOff counts the accounts whose hosts are offline, dormant or throttled. A host that only has its limit of accounts still flows.
func (l *Leader) CutOff() (cutOff, all int64) {
	all = l.State.SumHosts().Accounts
	cutOff = all
	for h := range l.State.HostsInTurn(0) {
		if h.Banned || l.reports.status(&h) != control.HostOffline && l.reports.get(&h).Throttle == 0 {
			cutOff -= h.Accounts
		}
	}
	return min(max(cutOff, 0), all), all // accounts come and go during the count
}

// WatchCutOff gives a warning from the second call in a row that finds an outage, since hosts are offline for a moment whenever they change readers.
func (l *Leader) WatchCutOff() (warning func() string) {
	inARow := 0
	return func() string {
		cutOff, all := l.CutOff()
		if all == 0 || cutOff*outagePart < all {
			inARow = 0
			return ""
		}
		if inARow++; inARow == 1 {
			return ""
		}
		text := fmt.Sprintf("the hosts of %d%% of the accounts are offline or throttled: `driftwood hosts list` says why", 100*cutOff/all)
		if inARow == 2 {
			l.Log.Warn(text)
		}
		return text
	}
}
