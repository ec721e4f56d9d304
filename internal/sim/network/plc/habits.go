package plc

import (
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// What clients report of the public directory.
const (
	exportLimit  = 500
	exportWindow = 5 * time.Minute
	// It publishes a change on its feed this long after lookups show it.
	leastDelay, mostDelay = 5 * time.Millisecond, 102 * time.Millisecond
)

// Habits are how the directory differs from the public one. The zero value is that one.
type Habits struct {
	// NoStream leaves out /export/stream, and NoExport the whole feed, as a replica does.
	NoStream, NoExport bool
	// Unlimited lifts the limit on /export.
	Unlimited bool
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
		return true
	}
	d.exports[client] = recent
	d.overLimit++
	w.Header().Set("Retry-After", strconv.Itoa(1+int(time.Until(recent[0].Add(exportWindow)).Seconds())))
	http.Error(w, "too many requests for /export", http.StatusTooManyRequests)
	return false
}

// OverLimit counts the requests for /export that the limit has turned away.
func (d *Directory) OverLimit() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.overLimit
}
