// Package keeping is the leader's care of kept records: which collections are kept, their budget, their imports and
// the accounts that owe records. The backfill role writes the files, and upkeep places and archives them.
package keeping

import (
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

// Leader does the job for one term. It is safe for concurrent use.
type Leader struct {
	*leading.Term
	Upkeep *upkeep.Leader
	// Stay is how long events take room on the stores.
	Stay func() time.Duration
	// Listed counts the accounts that sweeps have told of.
	Listed *atomic.Int64

	senders  senders
	refusals keptRefusals
}

// Duties lists what the job does unasked.
func (l *Leader) Duties() []leading.Duty {
	return []leading.Duty{
		leading.Every(leading.TickInterval, l.chooseScopes, leading.OneIn(4, l.oweHeadless), l.closeImport()), // an import is open for longer than that
		leading.Every(leading.TickInterval, l.refetchUnkept, l.restartSecondImport),
	}
}
