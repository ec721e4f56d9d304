package identities

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	importInterval = 100 * time.Millisecond
	// importRetry is the pause after an import has failed.
	importRetry = 2 * time.Second
	// Once the feed has had no event for stillAfter, the import runs at full speed.
	stillAfter = 5 * time.Second
	// pagesInFlight may then be in the log, while the next are fetched.
	pagesInFlight = 32
	// The import's end is foretold from its speed over the last one or two speedSpans.
	speedSpan = 5 * time.Minute
)

var errImportReplaced = fmt.Errorf("%w: this import has been given up, or replaced by another", control.ErrUnsafe)

// mirror is the import as the log will have it, once all that is proposed is applied. The leader's mutex guards it.
type mirror struct {
	state.Import
	sparing *wait.Sparing
	head    model.Seq
	flowed  time.Time // when the head was last seen to move
	stored  time.Time // when the last step was proposed
	// What was left to read at two moments.
	older, newer importSample
}

type importSample struct {
	at   time.Time
	left int64
}

func newMirror(summary *state.Summary) mirror {
	return mirror{Import: summary.Import, sparing: wait.NewSparing(1), head: summary.Bounds.Head, stored: time.Now()}
}

// afterFile reports an import that a file has begun, and that goes on without --directory-mirror.
func (m *mirror) afterFile() bool { return m.Round > 0 && m.UnderWay() }

// keepsEveryChangeLocked holds during any import, since a row that it has yet to store would miss the changes that come meanwhile.
func (ids *Leader) keepsEveryChangeLocked() bool {
	return ids.MirrorDirectory || ids.mirror.afterFile()
}

func (ids *Leader) setImportLocked(next state.Import) leading.Proposal {
	ids.mirror.Import, ids.mirror.stored, ids.mirror.older, ids.mirror.newer = next, time.Now(), importSample{}, importSample{}
	return ids.Propose(&state.Command{Identities: &state.Identities{Import: &next}})
}

// importer writes the steps of one stage of one round, and no longer once the import has left that.
type importer struct {
	ids      *Leader
	round    int64
	loading  bool
	inFlight []leading.Proposal
}

// step proposes something, and waits until at most so many proposals are left in the log.
func (w *importer) step(ctx context.Context, leave int, proposeLocked func(*mirror) leading.Proposal) error {
	w.ids.mu.Lock()
	m := &w.ids.mirror
	current := m.Round == w.round && m.Loading == w.loading && m.Done == 0
	if current {
		w.inFlight, m.stored = append(w.inFlight, proposeLocked(m)), time.Now()
	}
	w.ids.mu.Unlock()
	if !current {
		return errImportReplaced
	}
	return w.settle(ctx, leave)
}

func (w *importer) settle(ctx context.Context, leave int) (err error) {
	for ; len(w.inFlight) > leave && err == nil; w.inFlight = w.inFlight[1:] {
		_, err = w.inFlight[0].Wait(ctx)
	}
	return err
}

func (w *importer) store(ctx context.Context, page *state.Imported) error {
	if err := cmp.Or(w.ids.AwaitRoom(ctx), w.ids.AwaitClock(ctx)); err != nil {
		return err
	}
	propose := func(m *mirror) leading.Proposal {
		m.Cursor = cmp.Or(page.Import.Cursor, m.Cursor)
		return w.ids.Propose(&state.Command{Imported: page})
	}
	if w.ids.feedIsStill() {
		return w.step(ctx, pagesInFlight, propose)
	}
	return w.ids.mirror.sparing.Do(ctx, func() error { return w.step(ctx, 0, propose) }) // live batches share the log, and wait while a page is applied
}

func (ids *Leader) feedIsStill() bool {
	head := ids.State.Summary().Bounds.Head
	ids.mu.Lock()
	defer ids.mu.Unlock()
	if head != ids.mirror.head {
		ids.mirror.head, ids.mirror.flowed = head, time.Now()
	}
	return time.Since(ids.mirror.flowed) >= stillAfter
}

// importDirectory stores every identity in the directory, or those that have changed since a file, beside the relay's other work.
func (ids *Leader) importDirectory() error {
	ids.mu.Lock()
	if ids.mirror.Loading && time.Since(ids.mirror.stored) > loadPatience {
		ids.giveUpFileLocked("its pages have stopped coming")
	}
	progress, wanted := ids.mirror.Import, ids.keepsEveryChangeLocked()
	ids.mu.Unlock()
	if !wanted || progress.Loading || progress.Done != 0 || !ids.Gate.Current() {
		return nil
	}
	w := &importer{ids: ids, round: progress.Round}
	err := ids.Directory.Import(ids.Ctx, progress.Cursor, func(update directory.Update) error {
		page := &state.Imported{Changes: make([]state.IdentityChange, len(update.Changes)), Import: &state.Import{Cursor: update.Cursor}}
		dated := ids.State.Summary().View.Reached(model.Version9)
		for i, c := range update.Changes {
			page.Changes[i] = state.IdentityChange{DID: c.DID, Identity: c.Identity, Create: true}
			if dated {
				page.ImportedBy = max(page.ImportedBy, c.Amended)
			}
		}
		ids.sampleImport(update.Cursor)
		return w.store(ids.Ctx, page)
	})
	if err == nil {
		err = w.step(ids.Ctx, 0, func(*mirror) leading.Proposal {
			return ids.setImportLocked(state.Import{Round: w.round, Done: ids.Now().Unix()})
		})
	}
	switch {
	case errors.Is(err, errImportReplaced):
	case err != nil:
		wait.Sleep(ids.Ctx, importRetry)
		return fmt.Errorf("import the directory: %w", err)
	default:
		ids.Log.Info("the directory is imported")
	}
	return nil
}

func (ids *Leader) sampleImport(cursor string) {
	_, left := ids.Directory.ImportProgress(cursor)
	ids.mu.Lock()
	defer ids.mu.Unlock()
	if m, now := &ids.mirror, (importSample{time.Now(), left}); left > 0 && now.at.Sub(m.newer.at) > speedSpan {
		m.older, m.newer = cmp.Or(m.newer, now), now
	}
}

// ImportStatus is nil for a relay that has no import.
func (ids *Leader) ImportStatus() *control.ImportStatus {
	progress := ids.State.Summary().Import
	ids.mu.Lock()
	since, wanted := ids.mirror.older, ids.keepsEveryChangeLocked() || ids.mirror.Done != 0
	ids.mu.Unlock()
	if !wanted {
		return nil
	}
	status := &control.ImportStatus{Loading: progress.Loading, Done: progress.Done != 0}
	if status.Through, status.Left = ids.Directory.ImportProgress(progress.Cursor); 0 < status.Left && status.Left < since.left {
		seconds := time.Since(since.at).Seconds() * float64(status.Left) / float64(since.left-status.Left)
		status.Ends = time.Unix(ids.Now().Unix()+int64(seconds), 0)
	}
	return status
}
