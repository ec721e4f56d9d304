package state

import (
	"cmp"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

func (m *Machine) execute(c *Command) (r Result) {
	m.ledger.At = c.At
	if c.History != nil {
		m.ledger.BeginHistory(*c.History, c.FirstSeq != 0)
	}
	if c.Setback != nil {
		m.storage.NoteSetback(*c.Setback)
	}
	if c.Clocks != nil {
		m.ledger.Totals.Clocks = *c.Clocks
	}
	rulings := m.draftRulings(c)
	switch {
	case c.Batch != nil:
		r = m.takeBatch(c.Batch)
	case c.Batches != nil:
		r.Batches = make([]Result, len(c.Batches))
		for i, b := range c.Batches {
			r.Batches[i] = m.takeBatch(b)
		}
	case c.BeginSession != nil:
		r.Session, r.Err = m.members.BeginSession(*c.BeginSession)
	case c.OpenExtent != nil:
		r.Extent, r.Err = m.members.OpenExtent(c.OpenExtent)
	case c.identities() != nil:
		m.rules.InstallIdentities(c.identities())
		m.ledger.DateDistrust()
	case c.Suspect != nil:
		m.rules.Suspect(c.Suspect)
	case c.Conclude != nil && !m.ledger.Reached(model.Version6):
		r.More = m.frozen.Conclude(c.Conclude)
	case c.Finding != nil:
		r.Account, r.More = m.accounts.Take(c.Finding)
		m.accounts.EndRedactedLost(c.Finding)
	case c.ReleaseMore:
		m.accounts.ReleaseMore()
	case c.Compared != nil:
		m.hosts.NoteCompared(c.Compared)
	case c.Listing != nil:
		m.rules.NoteListed(c.Listing)
	case c.Copies != nil:
		m.storage.NoteCopies(c.Copies)
	case c.Place != nil:
		m.storage.Place(c.Place)
	case c.Assign != nil:
		m.hosts.Assign(c.Assign)
	case c.SetNodes != nil:
		if c.OneCopy {
			m.ledger.Totals.SyncCopies = 1
		}
		m.members.SetNodes(c.SetNodes)
	case c.RemoveNode != nil:
		m.members.Remove(c.RemoveNode)
	case c.Disband:
		if c.NoteVoters {
			m.members.NoteRestoredVoters()
		}
		m.members.Disband(c.Awaited)
	case c.Tick != nil:
		m.tick(c.Tick, c.Undated)
	case c.Repark != nil:
		r.Err = m.accounts.Repark(c.Repark)
	case c.SealOrder != nil:
		r.Err = m.storage.SealOrder(c.SealOrder)
	case c.FirstSeq != 0:
		m.ledger.Totals.Strides = cmp.Or(c.Strides, m.ledger.Totals.Strides)
		if m.storage.Jump(c.FirstSeq) && m.ledger.Upgraded() {
			m.members.EndSessions() // an open one may have gone on in a part of the log that is lost
			m.storage.RecheckPinned()
		}
	case c.Upgrade != 0:
		m.ledger.Totals.Retention.Kept = max(m.ledger.Totals.Retention.Kept, c.Retention)
		m.upgrade(c.Upgrade, c.Jumps, c.Gaps)
	case c.Segment != nil:
		r.Segment, r.Err = m.storage.ChangeSegment(c.Segment)
	case c.Redact != nil:
		m.storage.Redact(*c.Redact)
		m.storage.NoteNewRedaction()
		m.rules.Redact(c.Redact.DIDs) // so the notices come after the events that it covers
		m.accounts.EraseShelf(m.hosts.Named(c.Redact.Host))
	case c.Erased != 0:
		m.ledger.Totals.Redactions.Erased = max(m.ledger.Totals.Redactions.Erased, c.Erased)
	case c.Keep != nil:
		r.Extent, r.Err = m.keep(c.Keep)
	case c.Quiet != nil:
		m.Quiet.Note(c.Quiet)
	case c.Contest != nil:
		m.storage.NoteContest(*c.Contest)
	case c.Moved != 0:
		m.storage.NoteMove(c.Moved)
	case c.Rulings != nil:
		m.recoverRulings(c.Rulings, c.RepeatLate)
	case c.Restate != nil:
		m.restate(c.Restate)
	case c.Sought != nil:
		m.ledger.Totals.RulingsSought = *c.Sought
	case c.Reject != nil:
		m.rejectRulings(*c.Reject)
	case c.Answered != 0:
		m.ledger.Totals.Answered = c.Answered
	case c.AdmitCursors != 0:
		m.ledger.Totals.Admitted = max(m.ledger.Totals.Admitted, c.AdmitCursors)
	case c.Grant != nil:
		r.Err = m.grant(c.Grant)
	case c.Usage != nil:
		m.saveUsage(c.Usage)
	case c.ExportTallies != nil:
		m.ledger.Write.Blind.Set(ledger.ExportsRow.Key(), codec.Marshal(c.ExportTallies))
	case c.Formed:
		m.ledger.Totals.Formed = true
	case c.Crawl != nil:
		r.Added, r.Err = m.hosts.Crawl(c.Crawl)
		m.accounts.Rehome(c.Crawl.Names)
	case c.Import != nil:
		r.Added = m.importSettings(c.Import)
	case c.TakeDown != nil:
		r.Added = m.rules.TakeDownWithHost(c.TakeDown)
	case c.Drop != nil:
		r.Err = m.hosts.Drop(c.Drop)
	case c.Hosts != nil:
		m.changeHosts(c.Hosts)
	case c.Moderate != nil:
		r.Err = m.moderate(c.Moderate)
	}
	m.recordRulings(rulings, r.Err != nil)
	if c.Act != nil && r.Err == nil {
		m.recordAct(c.Act)
	}
	m.storage.NameBranch()
	r.Released = m.accounts.TakeReleased()
	return r
}

func (m *Machine) takeBatch(b *model.Batch) (r Result) {
	isNext, err := m.members.TakeBatch(b)
	r.Receipt.Number, r.Err = b.Number, err
	if isNext {
		m.debts.NoteIncomplete(b)
		m.hosts.NoteCharges(b)
		r.Receipt.Refused = m.rules.Judge(m.hosts.VoidDropped(b))
		m.hosts.ReachDrops(b.Claims)
		m.aside.Note(b, r.Receipt.Refused)
	} else if err == nil {
		r.Receipt.Refused = m.aside.Refusals(b)
	}
	if b.HasPiece() && err == nil {
		r.Receipt.Debtor = m.debts.Judge(b, !isNext)
	}
	return r
}

func (m *Machine) keep(c *storage.KeepCommand) (model.Extent, error) {
	issued, err := m.storage.Keep(c)
	if err == nil && c.Change != nil {
		m.debts.FollowKept(c.Change)
	}
	return issued, err
}

func (m *Machine) tick(t *Tick, undated bool) {
	m.ledger.Totals.Now += t.Elapsed
	m.ledger.Totals.HostShare = cmp.Or(t.HostShare, m.ledger.Totals.HostShare)
	m.accounts.ExpireChanges(m.ledger.Totals.Now - t.Elapsed)
	if !undated {
		m.rules.PayOwed()
		m.accounts.RehomeMore()
		m.debts.Review()
		m.ledger.DateDistrust()
	}
	m.aside.Expire(m.ledger.Totals.Now - t.Elapsed)
	m.hosts.ReachDrops(nil)
	m.members.ReviewRetention(t.Elapsed)
	m.storage.Trim(t)
	if t.SealIdle {
		m.members.SealIdle()
	}
	m.members.EndLeftSessions()
	m.storage.TendExtents(t)
}

func (m *Machine) changeHosts(changes *HostChanges) {
	m.hosts.Note(changes.Stored, changes.Refused)
	m.hosts.NoteLags(changes.Lags)
	if changes.Dormancy != nil {
		m.hosts.NoteDormancy(changes.Dormancy)
	}
	if changes.Rate != nil {
		m.ledger.Totals.LiveRate = *changes.Rate
	}
	m.rules.Release(changes.Release)
	if changes.Mend != nil {
		m.rules.Mend(changes.Mend)
	}
	for _, expiry := range changes.Expire {
		if h := m.hosts.Named(expiry.Name); h != nil {
			m.rules.Evict(h, expiry.DIDs)
			m.hosts.Expire(h)
		}
	}
}

func (m *Machine) moderate(mod *control.Moderation) error {
	if !m.ledger.Upgraded() && !knownToVersion1(mod.Action) {
		return nil
	}
	switch mod.Action {
	case control.TakeDownAccount:
		m.rules.TakeDown(mod.Subject, !mod.Undo)
	case control.CloseCrawl:
		m.ledger.Policy.CrawlClosed, m.ledger.PolicyChanged = !mod.Undo, true
	case control.BanDomain:
		m.hosts.BanDomain(mod.Subject, !mod.Undo)
	case control.BanHost, control.LimitHost:
		if mod.Action == control.BanHost && mod.Undo {
			m.hosts.EndDropping(mod.Subject)
		}
		return m.hosts.Moderate(mod)
	case control.RemoveHost:
		return m.hosts.RemoveForOperator(mod.Subject)
	case control.LimitDomain:
		return m.hosts.LimitDomain(mod)
	case control.DropBacklog:
		return m.hosts.DropBacklog(mod.Subject)
	case control.BanConsumer:
		return m.members.BanConsumer(mod.Subject, !mod.Undo)
	}
	return nil
}

// importSettings returns how many new hosts will be read.
func (m *Machine) importSettings(c *control.Import) (added int) {
	for _, domain := range c.BannedDomains {
		m.hosts.BanDomain(domain, true)
	}
	for _, did := range c.Takedowns {
		m.rules.TakeDown(did, true)
	}
	return m.hosts.Import(c.Hosts)
}

func (m *Machine) storeFormat() {
	m.ledger.Write.Blind.Set(ledger.VersionRow.Key(), codec.Marshal(m.ledger.ClusterVersion()))
}
