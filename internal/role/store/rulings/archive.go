package rulings

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

// Only the holder of the lease writes to the common branch, so that a copy or a trial passes no ruling to its original.
// During a contest each relay writes to its own branch what the common one lacks.

const (
	// batchTime gathers the rulings for which no command waits, such as strangers' crawls, into one object.
	// It also lets a store find that another has written a command's.
	batchTime = 5 * time.Second
	// relistInterval replaces an object that has vanished, and rereadInterval one that is damaged.
	relistInterval, rereadInterval = 10 * time.Minute, 24 * time.Hour
	idlePoll, savePoll             = 100 * time.Millisecond, 10 * time.Millisecond
)

// target is where a store's rulings belong.
type target struct {
	branch uint64
	writes bool // or else the branch is only read
}

// archived is the outcome of the exchanges with the archive.
type archived struct {
	target  target
	set     model.RulingSet // that the file had at the last success
	at      time.Time
	crowded bool // the branch has objects to merge
	failure error
	failing time.Time // since when
}

func (k *Keeper) lastArchived() archived {
	if last := k.archived.Load(); last != nil {
		return *last
	}
	return archived{}
}

// holdings are the stamps in each object that a store has read or written.
type holdings map[object][]model.RulingStamp

func (h holdings) note(o object, rulings []model.Ruling) {
	stamps := make([]model.RulingStamp, len(rulings))
	for i := range rulings {
		stamps[i] = rulings[i].Stamp
	}
	h[o] = stamps
}

// unwritten returns those of some rulings that no object has on which a target can rely.
func (h holdings) unwritten(rulings []model.Ruling, to target) (left []model.Ruling) {
	written := map[model.RulingStamp]bool{}
	for o, stamps := range h {
		if !o.IsMutable() && (o.Branch == to.branch || o.Branch == 0) {
			for _, stamp := range stamps {
				written[stamp] = true
			}
		}
	}
	for i := range rulings {
		if !written[rulings[i].Stamp] {
			left = append(left, rulings[i])
		}
	}
	return left
}

// followArchive returns a step that keeps the file and the archive alike. It also reads a bucket that takes no lease.
func (k *Keeper) followArchive() step {
	var held holdings
	var heldFor target
	var heldSince time.Time
	var upToDate time.Time // when the file last had nothing new
	return func(ctx context.Context) (time.Duration, error) {
		reply, led := k.Control.LastReply()
		to := target{branch: reply.Archive.Branch}
		// Without a contest the lease comes first, since only that tells an old disk of this history and its branch.
		contests := to.branch != 0 && reply.Archive.Contested
		to.writes = led && (contests && k.Archive.Access().ID != 0 || !contests && k.Archive.Lease.IsHeld())
		last := k.lastArchived()
		if _, kept := k.File.Line(to.branch); kept == last.set {
			upToDate = time.Now()
		}
		if !k.isDue(last, to, upToDate) {
			return idlePoll, nil
		}
		if to != heldFor || time.Since(heldSince) >= rereadInterval {
			held, heldFor, heldSince = holdings{}, to, time.Now()
		}
		taken := []uint64{to.branch}
		if last.at.IsZero() { // an operator may have had the relay start without them
			taken = append(taken, 0, reply.Archive.Inherited)
		}
		began := time.Now()
		next, err := k.exchange(ctx, held, to, taken)
		if err == nil {
			upToDate = time.Now()
		} else {
			next = last
			next.failure, next.failing = err, cmp.Or(last.failing, began)
		}
		k.archived.Store(&next)
		return 0, err
	}
}

func (k *Keeper) isDue(last archived, to target, upToDate time.Time) bool {
	_, kept := k.File.Line(to.branch)
	switch {
	case !to.writes && !k.Archive.Lease.IsOutOfReach():
		return false
	case to != last.target:
		return true
	case kept != last.set:
		return k.waiting.Load() > 0 || time.Since(upToDate) >= batchTime
	}
	return time.Since(last.at) >= relistInterval
}

// exchange gives the file what some branches have, and the target what the file has.
func (k *Keeper) exchange(ctx context.Context, held holdings, to target, taken []uint64) (archived, error) {
	err := withListing(ctx, k.Archive, func(objects []object) error { return k.takeObjects(ctx, held, objects, to, taken) })
	if err != nil {
		return archived{}, err
	}
	own, kept := k.File.Line(to.branch)
	if to.writes {
		err = k.addObjects(ctx, held, to.branch, held.unwritten(own, to), kept.Last)
	}
	crowded := to.writes && mergeable(slices.Collect(maps.Keys(held)), to.branch) != nil
	return archived{target: to, set: kept, at: time.Now(), crowded: crowded}, err
}

// takeObjects brings the holdings up to a listing, and gives the file the rulings of the taken branches.
func (k *Keeper) takeObjects(ctx context.Context, held holdings, listed []object, to target, taken []uint64) error {
	var unread []object
	wanted := map[object]bool{}
	for _, o := range listed {
		wanted[o] = o.Branch == 0 || slices.Contains(taken, o.Branch)
		if _, known := held[o]; wanted[o] && !known {
			unread = append(unread, o)
		}
	}
	maps.DeleteFunc(held, func(o object, _ []model.RulingStamp) bool { return !wanted[o] })
	found, err := readObjects(ctx, k.Archive, unread)
	if err != nil {
		return err
	}
	var common, own []model.Ruling
	for i, o := range unread {
		if found[i].damage != nil {
			k.Log.Warn("an object of rulings is damaged, so what this store has is saved again", "problem", found[i].damage)
		}
		if o.Branch != 0 {
			own = append(own, found[i].rulings...)
		} else if slices.Contains(taken, 0) {
			common = append(common, found[i].rulings...)
		}
	}
	if err := errors.Join(k.File.Add(0, common), k.File.Add(to.branch, own)); err != nil {
		return err
	}
	for i, o := range unread {
		held.note(o, found[i].rulings)
	}
	return nil
}

func (k *Keeper) addObjects(ctx context.Context, held holdings, branch uint64, rulings []model.Ruling, last model.RulingStamp) error {
	for len(rulings) > 0 {
		written, count, err := writeObject(ctx, k.Archive, branch, rulings, fullObject)
		if err != nil {
			return err
		}
		held.note(written, rulings[:count])
		rulings = rulings[count:]
	}
	if branch == 0 {
		if err := k.closeObjects(ctx, held); err != nil {
			return err
		}
	}
	if noted, _, err := k.Archive.LastRuling(ctx, branch); err == nil && noted == last {
		return nil
	}
	return k.Archive.NoteLastRuling(ctx, branch, last)
}

// Save answers control.SaveRulings.
func (k *Keeper) Save(ctx context.Context, r *control.SaveRequest) (*control.SaveReply, error) {
	ctx, cancel := context.WithTimeout(ctx, control.SaveTime)
	defer cancel()
	for k.kept().Last.Compare(r.Last) < 0 {
		if !wait.Sleep(ctx, savePoll) {
			return nil, ctx.Err()
		}
	}
	if !r.Archived || k.Archive == nil {
		return &control.SaveReply{}, nil
	}
	k.waiting.Add(1)
	defer k.waiting.Add(-1)
	for {
		last := k.lastArchived()
		if last.target.writes && last.target.branch == r.Branch && last.set.Last.Compare(r.Last) >= 0 {
			return &control.SaveReply{Archived: true}, nil
		}
		if problem := k.lastingProblem(); problem != "" { // or each of a long list of takedowns would wait
			return &control.SaveReply{Problem: problem}, nil
		}
		if !wait.Sleep(ctx, savePoll) {
			problem := cmp.Or(last.failure, k.Archive.Lease.Fault(), errors.New("it is slow to answer"))
			return &control.SaveReply{Problem: problem.Error()}, nil
		}
	}
}

func (k *Keeper) lastingProblem() string {
	switch last, access := k.lastArchived(), k.Archive.Access(); {
	case last.failure != nil && time.Since(last.failing) > control.SaveTime:
		return last.failure.Error()
	case access.Lasting && !access.Pending:
		return access.Problem
	case k.Archive.Lease.IsOutOfReach():
		return "the stores cannot get and put their lease"
	}
	return ""
}

// Warning is "" unless the archive lacks some of the rulings, and will not have them soon.
func (k *Keeper) Warning() string {
	kept, last := k.kept(), k.lastArchived()
	untried := last.at.IsZero() && last.failure == nil
	if k.Archive == nil || last.set == kept || untried || k.lastingProblem() == "" {
		return ""
	}
	return "the bucket lacks the newest takedowns, bans or hosts, so a restore without the stores would undo them: " + k.lastingProblem()
}
