package accounts

import (
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
)

// Rules are the commands that change accounts. Machine has those from Version6 on, and Frozen the earlier ones.
type Rules interface {
	// Prefetch begins an Apply, and Share ends it.
	Prefetch(dids []string) error
	Share()

	Judge(*model.Batch) []model.RefusedClaim
	InstallIdentities(*Identities)
	Suspect(*control.Suspicion)
	NoteListed(*control.Listing)
	PayOwed()
	TakeDown(did string, down bool)
	TakeDownWithHost(*HostTakedown) int
	Redact(dids []string)
	Release(dids []string)
	Evict(h *hosts.Row, dids []string)
	Mend(*Mending)
}
