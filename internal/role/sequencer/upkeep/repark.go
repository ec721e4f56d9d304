package upkeep

import (
	"cmp"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	// One step moves at most so many parked commits, and stops once it has read so many bytes.
	reparkCommits, reparkBytes = 2048, 32 << 20
	// reparkPayload keeps the records small, since an edge reads a whole one for each commit that is released.
	reparkPayload = 128 << 10
)

// Records reads and writes the payloads of extents.
type Records interface {
	Read(at model.Location) (model.Payload, error)
	// Write makes the payloads durable in a new extent.
	Write(e model.Extent, payloads []model.Payload) ([]model.Location, error)
}

// repark copies parked commits out of the extents that an erasure waits for. Where that
// fails, as for lack of room, it waits until they are released or their time is up.
func (l *Leader) repark() error {
	l.mu.Lock()
	through := l.erasure.extents
	l.mu.Unlock()
	var extents []model.ExtentID
	_, parked := l.State.Unsettled()
	for _, e := range parked {
		if e.ID <= through {
			extents = append(extents, e.ID)
		}
	}
	stores := l.Stores().NewExtent(0, nil, nil)
	if len(extents) == 0 || stores == nil || !l.State.Summary().View.Reached(model.Version5) {
		return nil
	}
	slices.Sort(extents)

	l.writing.Lock()
	defer l.writing.Unlock()
	// The extent comes first. A redaction that the list then misses is a later one, and so covers it.
	opened, err := l.Commit(&state.Command{OpenExtent: &state.OpenExtent{Stores: stores}})
	if err != nil {
		return err
	}
	wanted, err := l.State.ToRepark(extents, reparkCommits)
	if err != nil {
		return err
	}
	moves, payloads, unread := l.gather(wanted)
	if len(moves) == 0 {
		return unread
	}
	locations, err := l.Records.Write(opened.Extent, payloads)
	if err != nil {
		return fmt.Errorf("moving parked commits: %w", err)
	}
	record := -1
	for i := range moves {
		if moves[i].To.Index == 0 {
			record++
		}
		moves[i].To.Location = locations[record]
	}
	_, err = l.Commit(&state.Command{Repark: moves})
	return cmp.Or(err, unread)
}

// gather packs the events that can be read into payloads, and gives each move its index there.
func (l *Leader) gather(wanted []state.Repark) (moves []state.Repark, payloads []model.Payload, unread error) {
	sources, failed := map[model.Location]model.Payload{}, map[model.ExtentID]bool{}
	read, index := 0, uint32(0)
	for _, move := range wanted {
		at := move.From.Location
		if sources[at] == nil && (read >= reparkBytes || failed[at.Extent]) {
			continue
		}
		var err error
		if sources[at] == nil {
			sources[at], err = l.Records.Read(at)
			read += int(at.Length)
		}
		event, rest := sources[at], sources[at]
		for i := uint32(0); i <= move.From.Index && err == nil; i++ {
			event = rest
			_, rest, err = event.Skip()
		}
		if err != nil {
			failed[at.Extent], unread = true, fmt.Errorf("moving the parked commits in extent %d: %w", at.Extent, err)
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
	return moves, payloads, unread
}
