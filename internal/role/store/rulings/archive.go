package rulings

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/system/wait"
)

// Only the holder of the lease writes the common object, so that a copy or a trial passes no ruling to its original.
// During a contest each relay writes that of its own branch, which only a state from that branch reads.

const (
	// recheckInterval mends the object after a slow store has written fewer over it.
	recheckInterval = 10 * time.Minute
	// The object is written whole, so a store rests for so many times as long as that took, unless a command waits.
	restFactor         = 10
	idlePoll, savePoll = 100 * time.Millisecond, 10 * time.Millisecond
)

// archived is the outcome of the tries at the object.
type archived struct {
	branch        uint64
	set           model.RulingSet // that the file had at the last success
	written       bool            // or else it was only read
	at, restUntil time.Time
	failure       error
	failing       time.Time // since when
}

func (k *Keeper) lastArchived() archived {
	if last := k.archived.Load(); last != nil {
		return *last
	}
	return archived{}
}

// followArchive also reads a bucket that takes no lease.
func (k *Keeper) followArchive(ctx context.Context) (time.Duration, error) {
	_, kept := k.File.All()
	reply, led := k.Control.LastReply()
	last, branch := k.lastArchived(), reply.Archive.Branch
	writes := led && (branch != 0 && k.Archive.Access().ID != 0 || branch == 0 && k.Archive.Lease.IsHeld())
	due := kept != last.set || branch != last.branch || time.Since(last.at) >= recheckInterval || writes && !last.written
	if !due || !writes && !k.Archive.Lease.IsOutOfReach() || time.Now().Before(last.restUntil) && k.waiting.Load() == 0 {
		return idlePoll, nil
	}
	var others []uint64
	if last.at.IsZero() { // an operator may have had the relay start without them
		others = model.Without([]uint64{0, reply.Archive.Inherited}, branch)
	}
	began := time.Now()
	kept, err := k.exchange(ctx, branch, others, writes)
	if err == nil {
		last = archived{branch: branch, set: kept, written: writes, at: began, restUntil: time.Now().Add(min(restFactor*time.Since(began), time.Minute))}
	} else if last.failure == nil {
		last.failing = began
	}
	last.failure = err
	k.archived.Store(&last)
	return 0, err
}

// objectsOf is two for the common branch, since an operator may go back to the sixth release on the same archive.
func objectsOf(branch uint64) []archive.RulingsObject {
	if branch == 0 {
		return []archive.RulingsObject{archive.RulingsOf(0), archive.SixthRulings}
	}
	return []archive.RulingsObject{archive.RulingsOf(branch)}
}

func objectFor(branch uint64, r *model.Ruling) archive.RulingsObject {
	if branch == 0 && !r.NeedsVersion7() {
		return archive.SixthRulings
	}
	return archive.RulingsOf(branch)
}

// exchange gives the file what some branches have, and the own branch what the file has.
func (k *Keeper) exchange(ctx context.Context, branch uint64, others []uint64, writes bool) (model.RulingSet, error) {
	inherited, err := k.readBranches(ctx, others...)
	if err != nil {
		return model.RulingSet{}, err
	}
	found, err := k.readBranches(ctx, branch)
	if err == nil {
		err = k.File.Add(append(inherited, found...))
	}
	own, kept := k.File.All()
	unwritten := lacking(slices.SortedFunc(slices.Values(found), byStamp), own)
	for _, object := range objectsOf(branch) {
		belongs := func(r model.Ruling) bool { return objectFor(branch, &r) == object }
		if err == nil && writes && slices.ContainsFunc(unwritten, belongs) {
			part := slices.DeleteFunc(slices.Clone(own), func(r model.Ruling) bool { return !belongs(r) })
			err = k.Archive.WriteRulings(ctx, object, appendRulings(slices.Clone(header), part))
		}
	}
	return kept, err
}

func (k *Keeper) readBranches(ctx context.Context, branches ...uint64) (all []model.Ruling, _ error) {
	for _, branch := range slices.Compact(branches) {
		for _, object := range objectsOf(branch) {
			found, err := k.readArchive(ctx, object)
			if all = append(all, found...); err != nil {
				return all, err
			}
		}
	}
	return all, nil
}

// readArchive believes damage only if it is the same twice, and the bucket still shows its marker.
func (k *Keeper) readArchive(ctx context.Context, object archive.RulingsObject) ([]model.Ruling, error) {
	data, err := k.Archive.ReadRulings(ctx, object)
	if err != nil || data == nil {
		return nil, err
	}
	rulings, _, err := decode(data)
	if errors.Is(err, errDamaged) {
		if again, _ := k.Archive.ReadRulings(ctx, object); bytes.Equal(data, again) {
			err = k.Archive.Answers(ctx)
		}
	}
	return rulings, err
}

// Save answers control.SaveRulings.
func (k *Keeper) Save(ctx context.Context, r *control.SaveRequest) (*control.SaveReply, error) {
	ctx, cancel := context.WithTimeout(ctx, control.SaveTime)
	defer cancel()
	for _, kept := k.File.All(); kept.Last.Compare(r.Last) < 0; _, kept = k.File.All() {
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
		if last.written && last.branch == r.Branch && last.set.Last.Compare(r.Last) >= 0 {
			return &control.SaveReply{Archived: true}, nil
		} else if problem := k.lastingProblem(); problem != "" { // or each of a long list of takedowns would wait
			return &control.SaveReply{Problem: problem}, nil
		} else if !wait.Sleep(ctx, savePoll) {
			return &control.SaveReply{Problem: cmp.Or(last.failure, k.Archive.Lease.Fault(), errors.New("it is slow to answer")).Error()}, nil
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
	_, kept := k.File.All()
	if last := k.lastArchived(); k.Archive == nil || last.set == kept || last.at.IsZero() && last.failure == nil || k.lastingProblem() == "" {
		return ""
	}
	return "the bucket lacks the newest takedowns, bans or hosts, so a restore without the stores would undo them: " + k.lastingProblem()
}
