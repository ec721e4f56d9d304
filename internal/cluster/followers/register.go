// Package followers remembers which followers may hold copies of the log. It does no I/O and reads no clock.
package followers

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// MaxPerKey bounds the followers that one key can bring, with all that follow those.
const MaxPerKey = 256

// ErrTooMany refuses a follower, since one that is not noted could not be named.
var ErrTooMany = rpc.NewError("too many followers use that key")

// Register is a leader's, or a follower's of those behind it. It is safe for concurrent use.
type Register struct {
	since time.Time

	mu    sync.Mutex
	byKey map[string]map[string]entry
}

type entry struct {
	control.Follower
	heard time.Time
}

// NewRegister returns an empty one.
func NewRegister(now time.Time) *Register {
	return &Register{since: now, byKey: map[string]map[string]entry{}}
}

// Note takes followers that have at least one key. An older report of one changes nothing.
func (r *Register) Note(now time.Time, reports []control.Follower) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range reports {
		key, name, heard := f.Keys[0], fmt.Sprint(f.Keys, f.ID, f.Address), now.Add(-f.Age)
		if r.byKey[key] == nil {
			r.byKey[key] = map[string]entry{}
		}
		last, known := r.byKey[key][name]
		if !known && r.expire(key, now) >= MaxPerKey {
			return ErrTooMany
		} else if !heard.Before(last.heard) {
			r.byKey[key][name] = entry{f, heard}
		}
	}
	return nil
}

// expire returns how many of a key's are left.
func (r *Register) expire(key string, now time.Time) int {
	maps.DeleteFunc(r.byKey[key], func(_ string, e entry) bool { return now.Sub(e.heard) > control.FollowerLease })
	return len(r.byKey[key])
}

// List returns those whose lease may still run.
func (r *Register) List(now time.Time) control.FollowerList {
	r.mu.Lock()
	defer r.mu.Unlock()
	list := control.FollowerList{Kept: now.Sub(r.since)}
	for key, entries := range r.byKey {
		r.expire(key, now)
		for _, e := range entries {
			e.Age = now.Sub(e.heard)
			list.Followers = append(list.Followers, e.Follower)
		}
	}
	slices.SortFunc(list.Followers, func(a, b control.Follower) int {
		return cmp.Or(slices.Compare(a.Keys, b.Keys), cmp.Compare(a.Address, b.Address), cmp.Compare(a.ID, b.ID))
	})
	return list
}
