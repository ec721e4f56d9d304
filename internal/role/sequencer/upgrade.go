package sequencer

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// upgrade raises the cluster's version to the highest that every member can apply.
// A member that is down holds it back, since it may return with any program.
func (o *office) upgrade() error {
	o.membership.Lock()
	defer o.membership.Unlock()
	view := o.state.Summary().View
	common := model.NewestVersion
	for _, n := range view.Nodes {
		switch {
		case n.ID == o.Self.ID:
		case n.Down:
			return nil
		default:
			common = min(common, o.contacts.vitals(n.ID).Version)
		}
	}
	if common <= view.ClusterVersion {
		return nil
	}
	if _, err := o.commit(o.ctx, &state.Command{Upgrade: common}); err != nil {
		return err
	}
	o.Log.Info("the cluster has moved to a new version", "version", common)
	return nil
}
