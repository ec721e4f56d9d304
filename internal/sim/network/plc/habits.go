package plc

import (
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/sim/network/keys"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/record"
)

// What clients report of the public directory.
const (
	exportLimit  = 500
	exportWindow = 5 * time.Minute
	// It publishes a change on its feed this long after lookups show it.
	leastDelay, mostDelay = 5 * time.Millisecond, 102 * time.Millisecond
)

// lookupWindow is the span over which the busiest rate of lookups is taken.
const lookupWindow = 10 * time.Second

// Habits are how the directory differs from the public one. The zero value is that one.
type Habits struct {
	// NoStream leaves out /export/stream, and NoExport the whole feed, as a replica does.
	NoStream, NoExport bool
	// Unlimited lifts the limit on /export.
	Unlimited bool
	// RoundTrip is how far away it is. Half passes before a request is served, and half after.
	RoundTrip time.Duration
}

// Demand is what the directory has been asked at the busiest times.
type Demand struct {
	// Exports is the most requests for /export that one address has had served within the limit's five minutes.
	Exports int64
	// OverLimit counts those that the limit has turned away.
	OverLimit int64
	// Lookups is the most lookups within lookupWindow.
	Lookups int64
}

// serveFromAfar leaves a stream alone, since its changes are delayed one by one.
func (d *Directory) serveFromAfar(w http.ResponseWriter, r *http.Request) {
	if d.habits.RoundTrip == 0 || r.URL.Path == "/export/stream" {
		d.mux.ServeHTTP(w, r)
		return
	}
	answer := httptest.NewRecorder()
	time.Sleep(d.habits.RoundTrip / 2)
	d.mux.ServeHTTP(answer, r)
	time.Sleep(d.habits.RoundTrip / 2)
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	_, _ = answer.Body.WriteTo(w) // It fails only if the client has left.
}

// RegisterOthers publishes accounts that are outside the network and never write, at random moments until ctx ends.
func (d *Directory) RegisterOthers(ctx context.Context, perSecond float64, host string) {
	var publishing sync.WaitGroup
	defer publishing.Wait()
	random := rand.New(rand.NewPCG(d.accounts, 0))
	for account, due := uint32(d.accounts), time.Now(); ; account++ {
		due = due.Add(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)))
		if pace.Until(ctx, due) != nil {
			return
		}
		id := Identity{DID: record.PLCDID(0, account), Key: keys.Key{Account: account}, Host: host}
		publishing.Go(func() { _ = d.Publish(ctx, id) }) // It fails only as ctx ends.
	}
}

func publishDelay(id Identity) time.Duration {
	random := rand.New(rand.NewPCG(uint64(id.Key.Account), uint64(id.Key.Generation)))
	return leastDelay + time.Duration(random.Int64N(int64(mostDelay-leastDelay)))
}

// admitExport counts a request against its address, or turns it away.
func (d *Directory) admitExport(w http.ResponseWriter, r *http.Request) bool {
	if d.habits.Unlimited {
		return true
	}
	client, _, _ := net.SplitHostPort(r.RemoteAddr)
	d.mu.Lock()
	defer d.mu.Unlock()
	recent := slices.DeleteFunc(d.exports[client], func(at time.Time) bool { return time.Since(at) >= exportWindow })
	if len(recent) < exportLimit {
		d.exports[client] = append(recent, time.Now())
		d.demand.Exports = max(d.demand.Exports, int64(len(recent)+1))
		return true
	}
	d.exports[client] = recent
	d.demand.OverLimit++
	w.Header().Set("Retry-After", strconv.Itoa(1+int(time.Until(recent[0].Add(exportWindow)).Seconds())))
	http.Error(w, "too many requests for /export", http.StatusTooManyRequests)
	return false
}

func (d *Directory) countLookup() {
	now := time.Now()
	d.lookedUpAt = append(d.lookedUpAt, now)
	for now.Sub(d.lookedUpAt[0]) >= lookupWindow {
		d.lookedUpAt = d.lookedUpAt[1:]
	}
	d.demand.Lookups = max(d.demand.Lookups, int64(len(d.lookedUpAt)))
}

// Demand returns the peaks so far.
func (d *Directory) Demand() Demand {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.demand
}
