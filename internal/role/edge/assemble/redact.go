package assemble

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/block"
)

// Redacted holds the accounts of the redactions above one number, up to another. It only grows.
type Redacted struct {
	above, upTo uint64 // guarded by redactions.loading

	mu      sync.RWMutex
	keys    map[uint32]uint64    // the number of each shard key's last
	through map[string]model.Seq // by DID
	revs    map[string]tid.TID   // commits up to these are covered at any seq; only a Redactor has them
	resent  map[string][]resent
	sorted  []uint32 // the keys, once they have been asked for
}

// resent is what a lost history has redacted of an account. Its host may have sent that again, up to a seq of this one.
type resent struct {
	through model.Seq
	rev     tid.TID
	notices model.Noticed
}

// covers takes in every piece, since the account's records are sent anew if it returns.
func (r resent) covers(ev *segment.Event, rev tid.TID) bool {
	switch {
	case ev.Seq > r.through:
		return false
	case rev != 0:
		return rev <= r.rev
	case event.IsPiece(ev.Before):
		return true
	}
	parsed, err := event.Parse(slices.Concat(ev.Before, event.AppendSeq(nil, ev.Seq), ev.After))
	return err == nil && r.notices.Includes(parsed.Time.UnixMicro())
}

// Redacted returns at least the redactions that are not erased, or nil if all are.
func (a *Assembler) Redacted(ctx context.Context, count model.Redactions) (*Redacted, error) {
	return a.redactions.load(ctx, a.Control, count)
}

// Keys returns the accounts' shard keys in order.
func (s *Redacted) Keys() []uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.sorted) < len(s.keys) {
		s.sorted = slices.Sorted(maps.Keys(s.keys))
	}
	return s.sorted
}

// redactions keeps those that are not yet erased. The others have left nothing to replace.
type redactions struct {
	loading *semaphore.Weighted
	set     *Redacted
}

// load returns a set with at least the redactions that are not erased, or nil if all are.
func (r *redactions) load(ctx context.Context, leader *control.Client, count model.Redactions) (*Redacted, error) {
	if count.Erased == count.Made {
		r.forget(count.Erased)
		return nil, nil
	}
	if err := r.loading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.loading.Release(1)
	if r.set == nil || r.set.above > count.Erased || r.set.upTo < count.Erased {
		r.set = &Redacted{above: count.Erased, upTo: count.Erased, keys: map[uint32]uint64{}, through: map[string]model.Seq{}}
	}
	for r.set.upTo < count.Made {
		page, err := control.Call(ctx, leader, control.ListRedactions, new(r.set.upTo))
		if err == nil && len(*page) == 0 {
			err = errors.New("the leader does not know them yet")
		}
		if err != nil {
			return nil, fmt.Errorf("reading the redactions: %w", err)
		}
		r.set.add(*page)
	}
	return r.set, nil
}

func (r *redactions) forget(erased uint64) {
	if !r.loading.TryAcquire(1) {
		return
	}
	defer r.loading.Release(1)
	if r.set != nil && r.set.upTo <= erased {
		r.set = nil
	}
}

func (s *Redacted) add(page []model.Redaction) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.resent == nil {
		s.resent = map[string][]resent{}
	}
	for _, r := range page {
		for i, did := range r.DIDs {
			through := r.Through
			if r.Notices != nil {
				through, s.resent[did] = min(r.Ruled, through), append(s.resent[did], resent{through, r.Revs[i], r.Notices[i]})
			}
			s.keys[model.ShardKey(did)], s.through[did] = r.Number, max(s.through[did], through)
		}
		s.upTo = r.Number
	}
}

// Voids returns a test of whether a block lacks one of so many redactions. The erased ones are
// no longer known by account, so any block from before those does.
func (a *Assembler) Voids(ctx context.Context, count model.Redactions) (func(*block.Block) bool, error) {
	ctx, cancel := context.WithTimeout(ctx, buildTimeout)
	defer cancel()
	set, err := a.redactions.load(ctx, a.Control, count)
	return func(b *block.Block) bool {
		return b.Redactions < count.Erased ||
			set != nil && slices.ContainsFunc(b.Events, func(ev block.Event) bool { return set.last(ev.ShardKey) > b.Redactions })
	}, err
}

func (s *Redacted) hasKey(key uint32) bool { return s.last(key) > 0 }

func (s *Redacted) last(key uint32) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.keys[key]
}

// Before returns a visit that makes the redactions first.
func (s *Redacted) Before(visit func(segment.Event) error) func(segment.Event) error {
	if s == nil {
		return visit
	}
	return func(ev segment.Event) error {
		if err := s.apply(&ev); err != nil {
			return err
		}
		return visit(ev)
	}
}

// apply replaces a redacted event by a notice of the takedown. The notice depends
// only on the event's account and time, so that it is the same wherever it is made.
func (s *Redacted) apply(ev *segment.Event) error {
	if !s.hasKey(ev.ShardKey) {
		return nil
	}
	did, rev, err := ev.Account()
	if err != nil {
		return fmt.Errorf("finding the account of seq %d: %w", ev.Seq, err)
	}
	s.mu.RLock()
	through, again := s.through[did], s.resent[did]
	s.mu.RUnlock()
	if ev.Seq <= through || rev != 0 && rev <= s.revs[did] || slices.ContainsFunc(again, func(r resent) bool { return r.covers(ev, rev) }) {
		ev.StoredEvent = model.Redacted(did, event.IsPiece(ev.Before), time.UnixMicro(ev.Wall))
	}
	return nil
}
