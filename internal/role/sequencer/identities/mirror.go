package identities

import (
	"cmp"
	"fmt"
	"time"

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
)

// importDirectory stores every identity in the directory, beside the relay's other work.
func (ids *Leader) importDirectory() error {
	summary := ids.State.Summary()
	if !ids.MirrorDirectory || summary.Import.Done != 0 || !ids.Gate.Current() {
		return nil
	}
	var flowed time.Time // when the head was last seen to move
	var inFlight []leading.Proposal
	sparing, head := wait.NewSparing(1), summary.Bounds.Head
	err := ids.Directory.Import(ids.Ctx, summary.Import.Cursor, func(update directory.Update) error {
		if err := cmp.Or(ids.AwaitRoom(ids.Ctx), ids.AwaitClock(ids.Ctx)); err != nil {
			return err
		}
		page := &state.Identities{Changes: make([]state.IdentityChange, len(update.Changes)), Import: &state.Import{Cursor: update.Cursor}}
		for i, c := range update.Changes {
			page.Changes[i] = state.IdentityChange{DID: c.DID, Identity: c.Identity, Create: true}
		}
		if now := ids.State.Summary().Bounds.Head; now != head {
			head, flowed = now, time.Now()
		}
		command := &state.Command{Imported: (*state.Imported)(page)}
		store := func(leave int) (err error) {
			for inFlight = append(inFlight, ids.Propose(command)); len(inFlight) > leave && err == nil; inFlight = inFlight[1:] {
				_, err = inFlight[0].Wait(ids.Ctx)
			}
			return err
		}
		if time.Since(flowed) >= stillAfter {
			return store(pagesInFlight)
		}
		return sparing.Do(ids.Ctx, func() error { return store(0) }) // live batches share the log, and wait while a page is applied
	})
	if err != nil {
		wait.Sleep(ids.Ctx, importRetry)
		return fmt.Errorf("import the directory: %w", err)
	}
	if _, err := ids.Commit(ids.Ctx, &state.Command{Identities: &state.Identities{Import: &state.Import{Done: time.Now().Unix()}}}); err != nil {
		return err
	}
	ids.Log.Info("the directory is imported")
	return nil
}
