package sequencer

import (
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
)

// reportsWithin is how long a new leader waits for the readers' reports.
const reportsWithin = 2 * time.Second

// bulletin is the part of a heartbeat's reply that is too dear to work out for each.
type bulletin struct {
	noHosts, offlineHosts, unreadable bool
	votersFull, noReader, noneStored  bool
	keptWarning, rewritingWarning     string
	warnings                          []string
	witnesses                         []string
	unstored                          []model.NodeID
	archive                           model.ArchiveStatus
}

func (b *bulletin) tell(reply *control.HeartbeatReply) {
	reply.NoHosts, reply.OfflineHosts, reply.Unreadable = b.noHosts, b.offlineHosts, b.unreadable
	reply.VotersFull, reply.NoReader, reply.NoneStored = b.votersFull, b.noReader, b.noneStored
	reply.KeptWarning, reply.RewritingWarning, reply.Warnings = b.keptWarning, b.rewritingWarning, b.warnings
	reply.Witnesses, reply.Unstored, reply.Archive = b.witnesses, b.unstored, b.archive
}

// keepBulletin publishes the first, and returns the duty that renews it. That commits nothing, so it never waits.
func (o *leadership) keepBulletin() leading.Duty {
	began, wasUnreadable := time.Now(), false
	next := bulletin{archive: o.upkeep.ArchiveStatus()}
	o.bulletin.Store(new(next))
	cutOffWarning := o.hosts.WatchCutOff()
	return leading.Every(control.HeartbeatInterval, leading.OneIn(10, func() error {
		// An extent that has just moved counts as unreadable until its stores report it, so that must show twice in a row.
		unreadable := o.someUnreadable()
		next.unreadable, wasUnreadable = unreadable && wasUnreadable, unreadable
		if time.Since(began) >= reportsWithin {
			next.noHosts, next.offlineHosts = o.hosts.ReadsNoHost()
		}
		return nil
	}), leading.OneIn(100, func() error {
		next.warnings = model.Without([]string{cutOffWarning(), o.laxityWarning(), o.identities.Gate.Warning(), o.backups.warning()}, "")
		return nil
	}), leading.OneIn(3, func() error {
		next.archive, next.keptWarning = o.upkeep.ArchiveStatus(), o.keeping.Warning()
		next.archive.BackupDue, next.rewritingWarning = o.backups.due(), o.upkeep.RewritingWarning()
		next.archive.Warning = strings.Join(model.Without([]string{o.start.Warning(), next.archive.Warning}, ""), "; ")
		return nil
	}), func() error {
		roll, view := o.Roll(), o.State.Summary().View
		next.witnesses, next.unstored = roll.Witnesses(), roll.Unstored(view)
		readers := view.Taking(model.Ingest)
		next.votersFull, next.noReader = !o.MostVotersHaveRoom(), readers == 0 && time.Since(began) >= reportsWithin && (next.offlineHosts || !next.noHosts)
		next.noneStored = len(next.unstored) > 0 && (len(next.unstored) == readers || roll.Stranded) // a reader with no events has none that wait
		o.bulletin.Store(new(next))
		return nil
	})
}

// someUnreadable reports whether the stores that are away have the only copies of something.
func (o *leadership) someUnreadable() bool {
	summary := o.State.Summary()
	return slices.ContainsFunc(summary.View.Nodes, func(n model.Node) bool { return n.HasFiles() && (n.Down || n.Failing) }) &&
		plan.TakeCensus(summary.View, o.State.Catalog(), summary.Bounds.Spent(), summary.Now).Unavailable > 0
}

// laxityWarning is set while P3 depends on which sequencer leads. One that this leader has not heard has no version.
func (o *leadership) laxityWarning() string {
	laxities := map[string]bool{}
	for _, n := range o.State.Summary().View.Nodes {
		if vitals := o.Contacts.Vitals(n.ID); n.Roles.Has(model.Sequencer) && !n.Down && vitals.Version != 0 {
			laxities[vitals.Laxity] = true
		}
	}
	if len(laxities) < 2 {
		return ""
	}
	return "the sequencers differ in --directory-lag or --directory-outage, so an election changes whether an old host can be relayed: give all the same"
}
