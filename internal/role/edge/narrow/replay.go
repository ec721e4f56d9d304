// Package narrow replays history for a consumer that wants little of it. It asks the segments' guides where its
// events are, and reads and renders only those, into blocks that are the consumer's own. The consumer still applies its filter.
//
// It only ever saves time: whatever it cannot read, it leaves to the shared scan, which alone says that events are lost or expired.
package narrow

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/render"
)

const (
	// Events newer than recent are left to the scan, since a crowd that returns shares that.
	recent = time.Minute
	// A consumer near the head looks after so many events whether it has fallen behind.
	headStride = 1 << 14
	// A round makes about so many bytes. A replay earns larger ones by taking them.
	leastRound, mostRound = 256 << 10, 8 << 20
	// A round has so many tries. Two show that a part cannot be read, and the last uses no carried guide.
	tries = 5
)

// Config is what replays need.
type Config struct {
	// Stores never waits for the bucket.
	Stores, Archive *assemble.Assembler
	Bytes           int64 // of memory
	// Redactions are those that the edge has heard of.
	Redactions func() model.Redactions
	Rendered   func(form render.Form, events int)
}

// Replays is what an edge's narrow replays share. It is safe for concurrent use.
type Replays struct {
	config  Config
	catalog *catalog
	// One that hangs holds up only its own readers.
	stores, archive *source
	// Carried guides serve every replay, so the many own ones must not push them out.
	own, carried *shelf[model.ExtentID, *segment.Guide]
	// held is what replays have made and not sent. One that stalls loses that, and makes it again.
	held   *shelf[*Replay, *round]
	making atomic.Int64
}

// New returns them with nothing read. Call Tend regularly.
func New(config Config) *Replays {
	list := &catalog{leader: config.Stores.Control, loading: semaphore.NewWeighted(1), failures: map[partHome]failure{}}
	turns, bucketRoom := config.Bytes/4, min(config.Bytes/4, int64(config.Archive.BucketReads())*leastBucketRead)
	return &Replays{
		config: config, catalog: list,
		stores:  newSource(config.Stores, list, turns, min(config.Bytes/8, 8<<20), leastStoreRead, nil),
		archive: newSource(config.Archive, list, turns, bucketRoom, leastBucketRead, newPace(config.Archive.Detours)),
		own:     newShelf[model.ExtentID, *segment.Guide](config.Bytes / 8), carried: newShelf[model.ExtentID, *segment.Guide](config.Bytes / 4),
		held: newShelf[*Replay, *round](config.Bytes / 2),
	}
}

// Tend frees the memory once no replay has needed it for a while.
func (rs *Replays) Tend(now time.Time) {
	if rs.catalog.expire(now) {
		rs.own.clear()
		rs.carried.clear()
	}
}

// Replay is one consumer's. It is not safe for concurrent use.
type Replay struct {
	*Replays
	ctx       context.Context
	selection model.Selection

	filter *filter.Filter
	// scanUntil ends the events that are left to the scan.
	scanUntil model.Seq
	size      int64 // of the last round; 0 before the first
}

// Begin returns a replay, which ends with ctx.
func (rs *Replays) Begin(ctx context.Context, selection model.Selection) *Replay {
	return &Replay{Replays: rs, ctx: ctx, selection: selection}
}

// Get returns the block that is wanted, with at least the events that the filter wants, or else reports that the
// scan must. Unless it may wait, it returns nil in place of any I/O.
func (r *Replay) Get(want render.Want) (_ *block.Block, scan bool) {
	if want.Filter == nil {
		return nil, true
	} else if want.Filter != r.filter {
		r.filter, r.scanUntil = want.Filter, 0
		if !want.Filter.Narrow() {
			r.scanUntil = math.MaxInt64
		}
	}
	if want.After < r.scanUntil {
		return nil, true
	}
	last := r.lastRound(want)
	if b := last.find(want); b != nil || !want.Wait {
		return b, b == nil && last == nil
	}
	r.held.remove(r)
	next := r.next(want, last.spent())
	if next == nil {
		return nil, true
	}
	r.held.put(r, next)
	return next.find(want), false
}

// lastRound returns nil if that is gone, or no longer holds.
func (r *Replay) lastRound(want render.Want) *round {
	if r.size == 0 {
		return nil
	}
	last, held := r.held.get(r)
	if !held || last.filter != want.Filter || last.redactions != r.config.Redactions() || want.After < last.leg.After {
		return nil
	}
	return last
}

// next waits for a turn and makes the next round, or else says how far to scan.
func (r *Replay) next(want render.Want, last *round) *round {
	r.scanUntil = want.After + 1
	first := r.firstRow(want.After)
	if first == nil {
		return nil
	}
	r.scanUntil = first.Last
	r.making.Add(1)
	defer r.making.Add(-1)
	r.resize(last != nil)
	turns := r.sourceOf(first).turns
	if !first.guided() || turns.Acquire(r.ctx, r.size) != nil {
		return nil
	}
	defer turns.Release(r.size)
	for try := 0; try < tries && r.ctx.Err() == nil; try++ {
		s, err := r.search()
		if err != nil {
			break
		}
		var l *leg
		if try == 0 && last != nil && last.redactions == s.redactions && want.After < last.leg.Last {
			l = last.leg.from(want.After)
		} else if l, err = s.plan(want.After, first.Archived, try < tries-1); err == nil && l.scan {
			r.scanUntil = l.Last
			break
		}
		var made *round
		if err == nil {
			made, err = s.make(l, want.Form)
		}
		if err == nil {
			r.scanUntil = 0
			return made
		} else if !errors.Is(err, errRow) {
			break
		}
	}
	return nil
}

// firstRow returns the segment that continues from after, if it is known and not too recent.
func (r *Replay) firstRow(after model.Seq) *row {
	leader := r.catalog.leader
	beatReply, _ := leader.LastReply()
	if after >= beatReply.Bounds.Rewritten {
		r.scanUntil = after + headStride
		return nil
	}
	rows, _ := r.catalog.list(r.ctx, after, 1, r.config.Redactions()) // the scan meets any fault
	switch {
	case len(rows) == 0:
		return nil
	case rows[0].FirstMicros > beatReply.Time.Add(-recent).UnixMicro():
		r.scanUntil = rows[0].Last
		return nil
	}
	return rows[0]
}

func (r *Replay) resize(tookLast bool) {
	if r.size == 0 {
		context.AfterFunc(r.ctx, func() { r.held.remove(r) })
	} else if !tookLast {
		r.size = 0
	}
	share := r.held.room / 2 / max(r.making.Load(), int64(r.held.len()))
	r.size = max(min(2*r.size, share, mostRound), min(leastRound, r.held.room/8))
}
