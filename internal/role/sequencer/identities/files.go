package identities

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// A file of identities is a short cut for the import: its rows are true as of a mark in the change feed, and stay
// hidden until the import has read on from there to the relay's own place. journal/identity-files.md has the argument.

const (
	rowsPerPage = 1000
	// loadPatience outlasts an election, and the command's tries.
	loadPatience = 2 * time.Minute
)

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %s", control.ErrUnsafe, fmt.Sprintf(format, args...))
}

var errUnfollowed = refuse("the relay does not follow the directory's change feed just now, and a file of identities needs that")

// ExportIdentities answers control.ExportIdentities.
func (ids *Leader) ExportIdentities(ctx context.Context, place *control.ExportCursor) (*control.ExportedIdentities, error) {
	if place.Moment == 0 {
		return ids.beginExport(ctx)
	} else if !ids.Gate.Current() {
		return nil, errUnfollowed
	}
	var rows []state.IdentityChange
	next, err := ids.State.Portable(place.After, time.Unix(place.Moment, 0), func(did string, identity model.Identity) {
		rows = append(rows, state.IdentityChange{DID: did, Identity: identity})
	})
	part := &control.ExportedIdentities{Count: int64(len(rows))}
	for some := range slices.Chunk(rows, rowsPerPage) {
		page, _ := (&state.Imported{Changes: some, Import: new(state.Import)}).MarshalBinary() // only reading can fail
		part.Pages = append(part.Pages, page)
	}
	if next != "" {
		part.Next = &control.ExportCursor{Moment: place.Moment, After: next}
	}
	return part, err
}

// beginExport takes a mark that covers a moment. A row that has not changed since that moment is thus true as of the mark.
func (ids *Leader) beginExport(ctx context.Context) (*control.ExportedIdentities, error) {
	if err := ids.AwaitClock(ctx); err != nil {
		return nil, err
	} else if !ids.Gate.Current() {
		return nil, errUnfollowed
	}
	moment := ids.Now().Truncate(time.Second).Add(time.Second) // rows are dated in seconds
	wait.Sleep(ctx, moment.Sub(ids.Now()))
	if err := ids.Gate.Pass(ctx, time.Now()); err != nil {
		return nil, err
	}
	if _, err := ids.Commit(ctx, &state.Command{Identities: new(state.Identities)}); err != nil { // it follows what that round trip brought
		return nil, err
	}
	mark, err := ids.Directory.Mark(ctx, ids.State.Summary().DirectoryCursor)
	if err != nil {
		return nil, refuse("the place in the change feed cannot be named: %s", err)
	}
	return &control.ExportedIdentities{Mark: &mark, Next: &control.ExportCursor{Moment: moment.Unix()}}, nil
}

// BeginImport answers control.BeginImport. It changes nothing unless the directory has the mark.
func (ids *Leader) BeginImport(ctx context.Context, mark *model.FeedMark) (*int64, error) {
	errDone := refuse("this relay has imported the identities already, and the change feed keeps them current")
	before := ids.State.Summary()
	switch {
	case before.Import.Done != 0:
		return nil, errDone
	case !ids.Gate.Current():
		return nil, errUnfollowed
	}
	cursor, err := ids.Directory.Locate(ctx, *mark)
	if errors.Is(err, directory.ErrUnmarked) {
		return nil, refuse("%s, at which the file ends: the file is of another directory, or this one trails it or has gone back since", err)
	} else if err != nil {
		return nil, refuse("the file's place in the change feed cannot be found: %s", err)
	}
	if err := ids.AwaitClock(ctx); err != nil {
		return nil, err
	}
	ids.mu.Lock()
	next := state.Import{Cursor: cursor, Round: ids.mirror.Round + 1, Loading: true}
	if ids.mirror.Done != 0 {
		ids.mu.Unlock()
		return nil, errDone
	}
	proposed := ids.setImportLocked(next)
	ids.mu.Unlock()
	if _, err := proposed.Wait(ctx); err != nil {
		return nil, err
	}
	if ids.State.Summary().Watermark() != before.Watermark() {
		return nil, refuse("the directory has just gone back: try again")
	}
	return &next.Round, nil
}

// LoadIdentities answers control.LoadIdentities.
func (ids *Leader) LoadIdentities(ctx context.Context, part *control.LoadedIdentities) (*control.None, error) {
	w := &importer{ids: ids, round: part.Round, loading: true}
	for _, packed := range part.Pages {
		page := new(state.Imported)
		unfit := func(c state.IdentityChange) bool { return !directory.IsPLC(c.DID) || !c.Identity.Exists() }
		if page.UnmarshalBinary(packed) != nil || page.Import.Cursor != "" || slices.ContainsFunc(page.Changes, unfit) {
			return nil, refuse("a page is not one that identities export writes")
		}
		if err := w.store(ctx, page); err != nil {
			return nil, err
		}
	}
	if !part.Last {
		return &control.None{}, w.settle(ctx, 0)
	}
	err := w.step(ctx, 0, func(m *mirror) leading.Proposal {
		return ids.setImportLocked(state.Import{Cursor: m.Cursor, Round: m.Round})
	})
	if errors.Is(err, errImportReplaced) && ids.State.Summary().Import.Round == part.Round { // its answer was lost
		return &control.None{}, nil
	}
	return &control.None{}, err
}

// giveUpFileLocked hides for good the rows of a file that the import has yet to bring up to date.
func (ids *Leader) giveUpFileLocked(why string) {
	if ids.mirror.afterFile() {
		ids.Log.Warn("a file of identities is given up, because " + why)
		ids.setImportLocked(state.Import{Round: ids.mirror.Round + 1}) // a failure ends the term
	}
}
