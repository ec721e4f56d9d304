package sequencer

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// upgrade raises the cluster's version to the highest that every member can apply.
// A member that is down holds it back, since it may return with the previous program.
// No program before OldestServed is admitted, so older data moves there at once.
func (o *leadership) upgrade() error {
	o.membership.Lock()
	defer o.membership.Unlock()
	summary := o.state.Summary()
	if summary.View.ClusterVersion == model.NewestVersion {
		return nil
	}
	common := model.NewestVersion
	roll := o.roll()
	for _, n := range summary.View.Nodes {
		switch {
		case n.ID == o.Self.ID:
		case !roll.Alive(n.ID):
			common = model.OldestServed
		default:
			common = min(common, max(o.contacts.Vitals(n.ID).Version, model.OldestServed))
		}
	}
	if common <= summary.View.ClusterVersion {
		return nil
	}
	gaps, err := o.state.Gaps()
	if err != nil {
		return err
	}
	command := &state.Command{Upgrade: common, Jumps: summary.Bounds.Jumps, Gaps: gaps}
	if !summary.View.Reached(model.Version5) {
		command.Retention = votersRetention(summary.View)
	}
	if _, err := o.commit(o.ctx, command); err != nil {
		return err
	}
	o.Log.Info("the cluster has moved to a new version", "version", common)
	return nil
}
