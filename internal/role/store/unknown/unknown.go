// Package unknown erases redacted events from the files that the state does not list, on a store or in
// the archive. It keeps all else in them, since a backup may need that. The leader says which to search.
package unknown

import (
	"context"
	"errors"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// Holder has the files.
type Holder interface {
	// Read returns a range of a segment's file, or segment.ErrCorrupt if that is damaged.
	Read(ctx context.Context, file control.OrphanFile, span segment.Span) ([]byte, error)
	// Replace makes a file durable under another id, unless it is nil, and then deletes the old one. It returns the new one.
	Replace(ctx context.Context, old control.OrphanFile, id model.ExtentID, file []byte) (control.OrphanFile, error)
	// Blank erases in a file that is no segment, or has lost its index.
	Blank(ctx context.Context, file control.OrphanFile, r segment.Redactor) error
}

// Redactors gives what a search looks for.
type Redactors func(context.Context, *control.UnknownSearch) (segment.Redactor, error)

// Eraser works for one holder.
type Eraser struct {
	Store     model.NodeID // 0 for the archive
	Holder    Holder
	Control   *control.Client
	Redactors Redactors
}

// Erase searches files until none is left or the time is up. One that fails holds up no other.
func (e Eraser) Erase(ctx context.Context, limit time.Duration) (failed error) {
	until, outcome := time.Now().Add(limit), &control.UnknownSearched{Store: e.Store}
	for {
		search, err := control.CallOrGiveUp(ctx, e.Control, control.NextUnknown, outcome)
		if err != nil || len(search.Files) == 0 || failed != nil || len(outcome.Clean) > 0 && time.Now().After(until) {
			return errors.Join(failed, err)
		}
		r, err := e.Redactors(ctx, search)
		if err != nil {
			return err
		}
		outcome = &control.UnknownSearched{Store: e.Store, Redactions: search.Redactions}
		for _, file := range search.Files {
			left, err := e.erase(ctx, file, search.Named, r)
			if err != nil {
				failed = fmt.Errorf("file %d: %w", file.ID, err)
				outcome.Problem = failed.Error()
				continue
			}
			outcome.Clean = append(outcome.Clean, file, left)
			if left.ID != file.ID {
				outcome.Rewritten = append(outcome.Rewritten, file)
			}
			if time.Now().After(until) {
				break
			}
		}
	}
}

// erase returns the file that is left in its place.
func (e Eraser) erase(ctx context.Context, old control.OrphanFile, named bool, r segment.Redactor) (control.OrphanFile, error) {
	size := old.Size
	if e.Store != 0 {
		size = model.PagedSize(size)
	}
	read := func(span segment.Span) ([]byte, error) { return e.Holder.Read(ctx, old, span) }
	file, changed, err := segment.Redacted(size, read, r)
	if errors.Is(err, segment.ErrCorrupt) {
		var origin model.ExtentID
		if named {
			origin = old.ID
		}
		file, changed, err = redactKept(size, origin, read, r)
	}
	if errors.Is(err, segment.ErrCorrupt) {
		return old, e.Holder.Blank(ctx, old, r)
	} else if err != nil || !changed {
		return old, err
	}
	// A backup that names the old file finds this one as an orphan, as it would after an erasure of its own history.
	id, err := control.CallOrGiveUp(ctx, e.Control, control.ReissueUnknown, &control.Reissue{Store: e.Store, ID: old.ID})
	if err != nil {
		return old, err
	}
	return e.Holder.Replace(ctx, old, *id, file)
}
