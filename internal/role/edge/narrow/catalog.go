package narrow

import (
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A row is listed again after rowLife, and its failures are forgotten.
const rowLife = time.Minute

// row is a segment as the leader has listed it.
type row struct {
	control.ListedSegment
	*listing
	unreadable, carriedUnreadable bool
	outdated                      atomic.Bool // a read has failed
}

type listing struct {
	bounds control.Bounds
	at     time.Time
}

func (r *row) guided() bool {
	return r.Guide.Exists() && len(r.Lost) == 0 && r.Gone == 0 && !r.unreadable
}

func (r *row) carries() bool {
	return r.Carried != nil && r.Carried.Place.Exists() && r.Gone == 0 && !r.carriedUnreadable
}

// rows follow each other.
type rows []*row

// above leaves out those that have no event above a seq.
func (rs rows) above(after model.Seq) rows {
	return rs[sort.Search(len(rs), func(i int) bool { return rs[i].Last > after }):]
}

// through leaves out those that have no event up to a seq.
func (rs rows) through(last model.Seq) rows {
	return rs[:sort.Search(len(rs), func(i int) bool { return rs[i].After >= last })]
}

// catalog is the parts of the leader's list of segments that replays have lately needed. It is safe for concurrent use.
type catalog struct {
	leader  *control.Client
	loading *semaphore.Weighted
	known   atomic.Pointer[snapshot]

	mu       sync.Mutex
	failures map[partHome]failure
}

// partHome is where a part was looked for.
type partHome struct {
	file              model.ExtentID
	archived, carried bool
}

type failure struct {
	at    time.Time
	again bool // after it was listed anew, so it has not merely moved
}

// noteFailure has the row listed again.
func (c *catalog) noteFailure(p part) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if at := (partHome{p.ID, p.Archived, p.carried}); !p.outdated.Swap(true) {
		c.failures[at] = failure{time.Now(), time.Since(c.failures[at].at) < rowLife}
	}
}

func (c *catalog) rowsOf(page *control.SegmentList) rows {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.failures, func(_ partHome, f failure) bool { return time.Since(f.at) > rowLife })
	listed, fresh := &listing{page.Bounds, time.Now()}, make(rows, len(page.Segments))
	for i, s := range page.Segments {
		fresh[i] = &row{
			ListedSegment: s, listing: listed,
			unreadable: c.failures[partHome{s.ID, s.Archived, false}].again, carriedUnreadable: c.failures[partHome{s.ID, s.Archived, true}].again,
		}
	}
	return fresh
}

// snapshot has rows in order, with gaps.
type snapshot struct {
	rows rows
	at   time.Time
}

// list returns up to so many rows that continue from after. None was listed before the last erasure, whose redactions it might lack.
func (c *catalog) list(ctx context.Context, after model.Seq, count int, heard model.Redactions) (listed rows, err error) {
	beatReply, _ := c.leader.LastReply()
	for len(listed) < count && after < beatReply.Bounds.Rewritten {
		more := c.current(after, count-len(listed), heard)
		if len(more) == 0 {
			if more, err = c.load(ctx, after, count-len(listed), heard); len(more) == 0 {
				break
			}
		}
		listed, after = append(listed, more...), more[len(more)-1].Last
	}
	return listed, err
}

func (c *catalog) current(after model.Seq, count int, heard model.Redactions) rows {
	known, oldest := c.all().above(after), time.Now().Add(-rowLife)
	for i, r := range known {
		if i == count || r.After > after || after < r.bounds.Trimmed || r.outdated.Load() || r.at.Before(oldest) || r.bounds.Redactions.Erased < heard.Erased {
			return known[:i]
		}
		after = r.Last
	}
	return known
}

func (c *catalog) all() rows {
	if known := c.known.Load(); known != nil {
		return known.rows
	}
	return nil
}

func (c *catalog) load(ctx context.Context, after model.Seq, count int, heard model.Redactions) (rows, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := c.loading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.loading.Release(1)
	if meanwhile := c.current(after, count, heard); len(meanwhile) > 0 {
		return meanwhile, nil
	}
	page, err := control.Call(ctx, c.leader, control.ListSegments, &after)
	if err != nil || len(page.Segments) == 0 {
		return nil, err
	}
	fresh, known := c.rowsOf(page), c.all().above(page.Bounds.Trimmed)
	c.known.Store(&snapshot{slices.Concat(known.through(fresh[0].After), fresh, known.above(fresh[len(fresh)-1].Last)), time.Now()})
	return c.current(after, count, heard), nil
}

// expire forgets the rows once none is current, and reports whether it just has.
func (c *catalog) expire(now time.Time) bool {
	known := c.known.Load()
	return known != nil && now.Sub(known.at) > 2*rowLife && c.known.CompareAndSwap(known, nil)
}
