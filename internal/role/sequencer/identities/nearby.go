package identities

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// mostLag is how many seqs a voter that answers may be behind. That is seconds of a busy feed.
const mostLag = 20_000

// HandleNearQueries has a voter give the identities of which there is nothing more to say.
func HandleNearQueries(net *rpc.Network, machine *state.Machine, now func() time.Time) {
	control.NearIdentities.Handle(net, func(_ context.Context, query *control.NearQuery) (*[]control.StoredIdentity, error) {
		answer := make([]control.StoredIdentity, len(query.DIDs))
		return &answer, machine.WhileOpen(func() error {
			summary, now := machine.Summary(), now()
			if summary.Bounds.Redactions.Made < query.Redactions || summary.Watermark() != query.Watermark || summary.Bounds.Head+mostLag < query.Head {
				return nil
			}
			accounts, err := machine.Accounts(query.DIDs)
			for i := range accounts {
				if a := &accounts[i]; directory.IsPLC(a.DID) && !a.TakenDown && !a.Untraced && !summary.Distrusts(a.Resolved) {
					answer[i] = control.StoredIdentity{Identity: a.Identity, Fresh: max(freshness(a, now), 0)}
				}
			}
			return err
		})
	})
}
