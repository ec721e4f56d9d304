package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	// One step moves at most so many parked commits, and stops once it has read so many bytes.
	reparkCommits, reparkBytes = 2048, 32 << 20
	// reparkPayload keeps the records small, since an edge reads a whole one for each commit that is released.
	reparkPayload = 128 << 10
	// goneTime is for how long every store must have denied the commits that are left in an extent.
	goneTime = 10 * time.Second
)

// Records reads and writes the payloads of extents.
type Records interface {
	Read(at model.Location) (model.Payload, error)
	// Write makes the payloads durable in a new extent.
	Write(e model.Extent, payloads []model.Payload) ([]model.Location, error)
}

// reparkForErasure copies parked commits out of the extents that an erasure waits for. Where that fails,
// as for lack of room, it waits until they are released or their time is up, unless their bytes are gone.
func (l *Leader) reparkForErasure() error {
	l.mu.Lock()
	through := l.erasure.extents
	l.mu.Unlock()
	_, gone, err := l.repark(l.State.Pinned(through), l.toReparkApart)
	return cmp.Or(l.letGoneGo(gone), err)
}

// reparkForRoom copies them out of the extents whose room is wanted, which each release would keep for longer. It returns those for
// which that is no help: all if nothing can be moved, and the leader's own, which hold nothing else and so have the first claim to room.
func (l *Leader) reparkForRoom() (wanted []model.ExtentID) {
	var own, others []*model.Extent
	l.writing.Lock()
	maps.DeleteFunc(l.written, func(id model.ExtentID, _ bool) bool { _, live := l.State.Extent(id); return !live })
	written := maps.Clone(l.written)
	l.writing.Unlock()
	for _, id := range slices.Backward(l.State.Pinned(l.State.Summary().LastExtent)) {
		if e, _ := l.State.Extent(id); written[id] {
			own = append(own, &e)
		} else {
			others = append(others, &e)
		}
	}
	stores := l.Stores()
	movable := slices.DeleteFunc(stores.Excess(slices.Concat(own, others)), func(id model.ExtentID) bool { return written[id] })
	slices.Reverse(movable)
	if moved, _, err := l.repark(movable, l.toReparkApart); len(movable) > 0 && !moved {
		l.Log.Debug("parked commits cannot be moved", "error", err)
		_, parked := l.State.Unsettled()
		return stores.Excess(l.State.ShelvesLast(parked))
	}
	return l.spareSmallShelves(stores.Excess(l.State.ShelvesLast(own)))
}

// spareSmallShelves moves their frames out of extents that are to be let go, so that the largest shelves pay for the room.
// It returns the extents that need no further step.
func (l *Leader) spareSmallShelves(excess []model.ExtentID) []model.ExtentID {
	if len(excess) == 0 {
		return nil
	}
	rising := slices.Sorted(slices.Values(excess))
	spared, _ := l.State.ToSpare(rising, math.MaxInt) // without them, all are let go
	if len(spared) == 0 {
		return excess
	} else if moved, _, _ := l.repark(rising, l.State.ToSpare); !moved {
		return excess
	}
	waits := map[model.ExtentID]bool{}
	for _, move := range spared {
		waits[move.From.Location.Extent] = true
	}
	return slices.DeleteFunc(excess, func(id model.ExtentID) bool { return waits[id] })
}

// toReparkApart leaves frames that are set aside for a later step, so that they do not share the claim to room of parked commits.
func (l *Leader) toReparkApart(extents []model.ExtentID, limit int) ([]state.Repark, error) {
	moves, err := l.State.ToRepark(extents, limit)
	if parked := slices.DeleteFunc(slices.Clone(moves), func(move state.Repark) bool { return move.Seq != 0 }); len(parked) > 0 {
		moves = parked
	}
	return moves, err
}

// gatherShelved copies frames that are set aside out of the extents that only they would keep. Those that stay are let go as parked commits are.
func (l *Leader) gatherShelved() {
	if _, _, err := l.repark(l.State.DueForShelves(), l.State.ToShelves); err != nil {
		l.Log.Debug("frames that are set aside cannot be moved", "error", err)
	}
}

// repark takes one step with some extents, in rising order. If it can move nothing, it returns those whose parked commits no store has.
func (l *Leader) repark(extents []model.ExtentID, list func([]model.ExtentID, int) ([]state.Repark, error)) (moved bool, gone []model.ExtentID, _ error) {
	stores := l.Stores().NewExtent(0, nil, nil)
	if len(extents) == 0 || stores == nil {
		return false, nil, nil
	}

	l.writing.Lock()
	defer l.writing.Unlock()
	// The extent comes first. A redaction that the list then misses is a later one, and so covers it.
	opened, err := l.Commit(&state.Command{OpenExtent: &state.OpenExtent{Stores: stores}})
	if err != nil {
		return false, nil, err
	}
	wanted, err := list(extents, reparkCommits)
	if err != nil {
		return false, nil, err
	}
	moves, payloads, gone, unread := l.gather(wanted)
	if len(moves) == 0 {
		return false, gone, unread
	}
	if l.written == nil {
		l.written = map[model.ExtentID]bool{}
	}
	l.written[opened.Extent.ID] = true
	locations, err := l.Records.Write(opened.Extent, payloads)
	if err != nil {
		return false, nil, fmt.Errorf("moving parked commits: %w", err)
	}
	record := -1
	for i := range moves {
		if moves[i].To.Index == 0 {
			record++
		}
		moves[i].To.Location = locations[record]
	}
	_, err = l.Commit(&state.Command{Repark: moves})
	return err == nil, nil, cmp.Or(err, unread)
}

// letGoneGo drops the extents whose parked commits no store has, as after a restore. Their hosts are then read again.
func (l *Leader) letGoneGo(gone []model.ExtentID) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	earlier := l.goneSince
	l.goneSince = map[model.ExtentID]time.Time{}
	if len(gone) == 0 {
		return nil
	} else if _, err := l.FilesKnown(context.Background(), nil); err != nil {
		return err
	}
	gone = slices.DeleteFunc(gone, func(id model.ExtentID) bool {
		l.goneSince[id] = cmp.Or(earlier[id], l.Now())
		return l.Now().Sub(l.goneSince[id]) < goneTime
	})
	if len(gone) == 0 {
		return nil
	}
	_, err := l.Commit(&state.Command{Tick: &state.Tick{Retention: l.Retention(), LetGo: gone}})
	return err
}

// gather packs the events that can be read into payloads, and gives each move its index there.
// It also names the extents in which every read that failed found the record gone.
func (l *Leader) gather(wanted []state.Repark) (moves []state.Repark, payloads []model.Payload, gone []model.ExtentID, unread error) {
	sources, onlyGone := map[model.Location]model.Payload{}, map[model.ExtentID]bool{}
	read, index := 0, uint32(0)
	for _, move := range wanted {
		at := move.From.Location
		source, tried := sources[at]
		if denied, failed := onlyGone[at.Extent]; source == nil && (tried || read >= reparkBytes || failed && !denied) {
			continue
		}
		var err error
		if !tried {
			source, err = l.Records.Read(at)
			sources[at], read = source, read+len(source)
		}
		event, rest := source, source
		for i := uint32(0); i <= move.From.Index && err == nil; i++ {
			event = rest
			_, rest, err = event.Skip()
		}
		if err != nil {
			isGone := errors.Is(err, extent.ErrGone) && !errors.Is(err, extent.ErrUnreadable) // a disk can be mended
			onlyGone[at.Extent], unread = isGone, fmt.Errorf("moving the parked commits in extent %d: %w", at.Extent, err)
			continue
		}
		if len(payloads) == 0 || len(payloads[len(payloads)-1]) >= reparkPayload {
			payloads, index = append(payloads, nil), 0
		}
		payloads[len(payloads)-1] = append(payloads[len(payloads)-1], event[:len(event)-len(rest)]...)
		move.To = move.From
		move.To.Index, index = index, index+1
		moves = append(moves, move)
	}
	maps.DeleteFunc(onlyGone, func(_ model.ExtentID, denied bool) bool { return !denied })
	return moves, payloads, slices.Sorted(maps.Keys(onlyGone)), unread
}
