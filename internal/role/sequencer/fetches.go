package sequencer

import (
	"context"
	"maps"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
)

// fetchSilence is how long a fetch may go unreported before another takes its place.
const fetchSilence = 10 * control.FetchingInterval

// fetches lets an export's download stay where it is when its host moves. Of two for one
// account, the one that is further on wins, so a new leader need not know what the last one did.
type fetches struct {
	mu      sync.Mutex
	leading map[string]reportedFetch // by DID
	swept   time.Time
}

type reportedFetch struct {
	control.Fetch
	at time.Time
}

func (f *fetches) leads(fetch *control.Fetch, now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	silent := func(_ string, r reportedFetch) bool { return now.Sub(r.at) > fetchSilence }
	if f.leading == nil {
		f.leading = map[string]reportedFetch{}
	}
	if now.Sub(f.swept) > fetchSilence {
		maps.DeleteFunc(f.leading, silent)
		f.swept = now
	}
	if other := f.leading[fetch.DID]; other.Reader != fetch.Reader && other.Host == fetch.Host && other.Bytes > fetch.Bytes && !silent("", other) {
		return false
	}
	f.leading[fetch.DID] = reportedFetch{*fetch, now}
	return true
}

func (o *leadership) fetching(_ context.Context, fetch *control.Fetch) (*bool, error) {
	accounts, err := o.state.Accounts([]string{fetch.DID})
	if err != nil {
		return nil, err
	}
	host, known := o.state.Host(fetch.Host)
	needed := known && !host.Banned && accounts[0].Mark != 0 && accounts[0].Identity.Host == fetch.Host
	return new(needed && o.fetches.leads(fetch, time.Now())), nil
}
