package members

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Upgrade raises the cluster's version to the highest that every member can apply.
// A member that is down holds it back, since it may return with the previous program.
// No program before OldestServed is admitted, so older data moves there at once.
func (l *Leader) Upgrade() error {
	l.changing.Lock()
	defer l.changing.Unlock()
	summary := l.State.Summary()
	if summary.View.ClusterVersion == model.NewestVersion {
		return nil
	}
	common := model.NewestVersion
	roll := l.Roll()
	for _, n := range summary.View.Nodes {
		switch {
		case n.ID == l.Self.ID:
		case !roll.Alive(n.ID):
			common = model.OldestServed
		default:
			common = min(common, max(l.Contacts.Vitals(n.ID).Version, model.OldestServed))
		}
	}
	if common <= summary.View.ClusterVersion {
		return nil
	}
	gaps, err := l.State.Gaps()
	if err != nil {
		return err
	}
	command := &state.Command{Upgrade: common, Jumps: summary.Bounds.Jumps, Gaps: gaps}
	if !summary.View.Reached(model.Version5) {
		command.Retention = summary.View.Retention()
	}
	if _, err := l.Commit(l.Ctx, command); err != nil {
		return err
	}
	l.Log.Info("the cluster has moved to a new version", "version", common)
	return nil
}
