package sequencer

import (
	"cmp"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

func (o *leadership) archiveReaders() model.ArchiveStatus {
	return upkeep.ArchiveReaders(o.state, func(id model.NodeID) model.ArchiveAccess { return o.contacts.Vitals(id).Archive })
}

// watchArchive keeps what heartbeat replies say of the archive.
func (o *leadership) watchArchive() error {
	status, view := o.archiveReaders(), o.state.Summary().View
	o.upkeep.mu.Lock()
	defer o.upkeep.mu.Unlock()
	for _, n := range view.Nodes {
		if problem := o.upkeep.problems[problemKey{n.ID, archiving}]; problem != "" && !n.Down {
			status.Warning = cmp.Or(status.Warning, "archiving fails, so the stores fill: "+problem)
		}
	}
	status.Warning = cmp.Or(status.Warning, o.upkeep.archiving.Kept())
	o.archive.Store(&status)
	return nil
}
