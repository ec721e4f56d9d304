package crawling

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"driftwood.example/driftwood/internal/cluster/control"
)

// fetchSilence is how long a fetch may go unreported before another takes its place.
const fetchSilence = 10 * control.FetchingInterval

// fetches lets an export's download stay where it is when its host moves. Of two for one
// account, the one that is further on wins, so a new leader need not know what the last one did.
type fetches struct {
	leading *lru.Cache[string, reportedFetch] // by DID
}

type reportedFetch struct {
	control.Fetch
	at time.Time
}

func newFetches() fetches {
	leading, _ := lru.New[string, reportedFetch](1 << 14) // the size is positive
	return fetches{leading}
}

func (f fetches) leads(fetch *control.Fetch, now time.Time) bool {
	other, _ := f.leading.Peek(fetch.DID)
	if other.Reader != fetch.Reader && other.Bytes > fetch.Bytes && now.Sub(other.at) <= fetchSilence {
		return false
	}
	f.leading.Add(fetch.DID, reportedFetch{*fetch, now})
	return true
}

// Fetching answers control.Fetching.
func (l *Leader) Fetching(_ context.Context, fetch *control.Fetch) (*bool, error) {
	accounts, err := l.State.Accounts([]string{fetch.DID})
	if err != nil {
		return nil, err
	}
	host, known := l.State.Host(fetch.Host)
	needed := known && !host.Banned && accounts[0].Mark != 0 && accounts[0].Identity.Host == fetch.Host
	return new(needed && l.fetches.leads(fetch, time.Now())), nil
}
