package crawling

import (
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// This file has what only the data of earlier releases needs.

// mendHomes goes once through the accounts of a state that began before Version5.
func (l *Leader) mendHomes() leading.Task {
	after := ""
	return func() error {
		if summary := l.State.Summary(); summary.HomesMended {
			return nil
		}
		page, next, err := l.State.Unmended(after)
		if err == nil && (page.Last || len(page.DIDs) > 0) {
			_, err = l.Commit(l.Ctx, &state.Command{Hosts: &state.HostChanges{Mend: &page}})
		}
		if err == nil {
			after = next
		}
		return err
	}
}
