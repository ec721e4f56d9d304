package backfill

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

const (
	// A page ends early after pageTime, if it has any account.
	pageTime = 5 * time.Second
	// laterPageLag is the age of the oldest event that a page after the first may leave out.
	laterPageLag = 4 * time.Second
	// memberBytes is what a listing takes for each account.
	memberBytes = 32
	maxListings = 256
)

// MembersCursor is where a listing of members goes on. Listing tells the pages before it from all others, and is 0 at the beginning and at the end.
type MembersCursor struct {
	Seq     int64
	Listing uint32
	// Restored is as model.Keeping had it for those pages. It needs Version8.
	Restored int64
}

// MemberPage is one of a listing.
type MemberPage struct {
	DIDs    []string
	Next    MembersCursor
	Lacking jetstream.Lacking
}

// listing has the accounts that its pages up to a seq gave, and that had not left by its tip. No other has a record from there up to barren.
type listing struct {
	collection           string
	id                   uint32
	epoch, broken        uint64
	given                map[uint64]int64 // by hash: the seq of a row that makes it a member
	through, barren, tip int64
}

// listings are those that rest between two pages, oldest first. It is safe for concurrent use.
type listings struct {
	most int // accounts

	mu      sync.Mutex
	resting []*listing
}

func newListings(memory int64) *listings { return &listings{most: int(memory / memberBytes)} }

// take gives a new one, unless one rests at or before a place, and the files still have every death since its tip.
func (ls *listings) take(collection string, k *model.Keeping, at MembersCursor) *listing {
	epoch := k.Scope(collection).Epoch
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for i, l := range ls.resting {
		if l.collection == collection && l.id == at.Listing && l.epoch == epoch && l.through <= at.Seq {
			ls.resting = slices.Delete(ls.resting, i, i+1)
			if l.broken == k.Broken && l.tip >= k.Clean {
				return l
			}
			break
		}
	}
	return &listing{collection: collection, id: at.Listing, epoch: epoch, broken: k.Broken, given: map[uint64]int64{}}
}

// Rescans reports whether Members is likely to read all rows before a place again, since no listing rests there.
func (s *Server) Rescans(collection string, at MembersCursor) bool {
	s.listings.mu.Lock()
	defer s.listings.mu.Unlock()
	return !slices.ContainsFunc(s.listings.resting, func(l *listing) bool {
		return l.collection == collection && l.id == at.Listing && l.through == at.Seq
	})
}

func (ls *listings) put(l *listing) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.resting = append(ls.resting, l)
	from := len(ls.resting) - 1
	for room := ls.most - len(l.given); from > max(0, len(ls.resting)-maxListings) && len(ls.resting[from-1].given) <= room; from-- {
		room -= len(ls.resting[from-1].given)
	}
	ls.resting = slices.Delete(ls.resting, 0, from)
}

// Members returns up to limit accounts that have a record in a collection, in the order in which they joined it.
// A node that does not have the listing reads the earlier rows again, and keeps how far it has come if the client leaves.
// A cursor from before the collection was imported again, or from before a restore, only brings repeats.
func (s *Server) Members(ctx context.Context, collection string, at MembersCursor, limit int) (*MemberPage, error) {
	name := &records.Name{Selection: records.Selection{Collections: model.Patterns{collection}}, Joins: true}
	var lag time.Duration
	if at.Seq > 0 { // the first page has waited for the feed, and a later one must not cost a second each
		lag = laterPageLag
	}
	state, err := s.recent(ctx, &name.Selection, 0, lag)
	if err != nil {
		return nil, err
	}
	name.Epoch, name.Tip = state.Epoch, state.Through
	restored := state.Restored()
	if !state.Scope(collection).Resumes(at.Seq) || state.Undid(at.Seq) || at.Restored != restored {
		at = MembersCursor{}
	}
	l := s.listings.take(collection, &state.Keeping, at)
	defer s.listings.put(l)
	if err := persist(ctx, func() error { return s.forgetLeavers(ctx, l, state) }); err != nil {
		return nil, err
	}
	note := func(did []byte, seq int64) {
		key := maphash.Bytes(s.seed, did)
		l.through = seq
		if len(l.given) < s.listings.most || l.given[key] != 0 {
			l.given[key] = seq
		}
	}
	if err := s.scan(ctx, name, model.SeqRange{After: l.through, Last: min(at.Seq, name.Tip)}, func(r *jetstream.Row) bool { note(r.DID, r.Seq); return true }, nil); err != nil {
		return nil, err
	}
	l.through = at.Seq
	var dids []string
	var next MembersCursor
	began, page := time.Now(), map[string]int64{}
	err = s.scanToNow(ctx, name, max(at.Seq, l.barren), func(r *jetstream.Row) bool {
		_, given := l.given[maphash.Bytes(s.seed, r.DID)]
		switch isNew := !given && page[string(r.DID)] == 0; {
		case isNew && len(dids) == limit, !isNew && len(dids) > 0 && time.Since(began) > pageTime:
			next = MembersCursor{at.Seq, rand.Uint32() | 1, restored}
		case isNew:
			dids, at.Seq, page[string(r.DID)] = append(dids, string(r.DID)), r.Seq, r.Seq
		case len(dids) == 0:
			l.barren = min(r.Seq, name.Tip) // a later row may be of one that has left
		}
		return next.Listing == 0
	})
	for i := 0; i < len(dids) && err == nil && next.Listing != 0; i++ {
		note([]byte(dids[i]), page[dids[i]])
		l.id = next.Listing // since the client may never get this page
	}
	return &MemberPage{dids, next, s.lacking(ctx, name, state, nil)}, err
}

// scanToNow goes on past the tip, since a scan leaves out what was deleted while it ran, and so must see what took its place.
// Those records count even if they are dead in turn, which lets it end.
func (s *Server) scanToNow(ctx context.Context, name *records.Name, after int64, visit func(*jetstream.Row) bool) error {
	more := true
	err := s.scan(ctx, name, model.SeqRange{After: after, Last: name.Tip}, func(r *jetstream.Row) bool { more = visit(r); return more }, nil)
	if err != nil || !more {
		return err
	}
	after = max(after, name.Tip)
	return persist(ctx, func() error {
		now, err := s.list(ctx, model.SeqRange{})
		if err != nil {
			return err
		}
		return s.walk(ctx, model.SeqRange{After: after, Last: now.Through}, name.Selection.MayWant, func(r *jetstream.Row) {
			if more && r.HasRecord() && name.Selection.Collections.Cover(string(r.Collection)) {
				more, after = visit(r), r.Seq
			}
		})
	})
}
