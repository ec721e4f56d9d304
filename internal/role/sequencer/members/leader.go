// Package members is the leader's care of the nodes: which are up or demoted, which vote, which may leave, the cluster's
// version, and when the leader gives way. It commits the decisions of packages liveness, plan and successor.
package members

import (
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
)

// VoterInterval is how often the seats and the version are looked at.
const VoterInterval = 100 * time.Millisecond

// Leader does the job for one term. It is safe for concurrent use.
type Leader struct {
	*leading.Term
	RepairAfter time.Duration // as in sequencer.Config
	// Census counts what each node holds.
	Census func() []control.NodeStatus

	// changing orders the changes that rewrite a node's whole entry.
	changing sync.Mutex
	// These are as last logged, and guarded by changing.
	underLoad bool
	shares    model.Shares
}
