package state

import (
	"slices"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// This file has what only the data of earlier releases needs.

// upgrade moves the state to a later version, by each step that it passes.
func (m *Machine) upgrade(to model.ClusterVersion, jumps, gaps []model.Jump) {
	if to <= m.ledger.ClusterVersion() {
		return
	}
	if !m.ledger.Upgraded() {
		m.storage.DateUntimed(gaps, m.members.All())
		m.ledger.Totals.Jumps, m.ledger.Totals.UpgradedAfter = jumps, m.ledger.Totals.Head
	}
	from := m.ledger.ClusterVersion()
	m.ledger.Totals.ClusterVersion, m.ledger.Totals.ViewVersion = to, m.ledger.Totals.Applied
	if from < model.Version5 && to >= model.Version5 {
		m.frozen.Recount()
	}
	if from < model.Version6 && to >= model.Version6 {
		m.accounts.BeginArrivals()
		m.storage.SpaceOps()
	}
	if from < model.Version7 && to >= model.Version7 {
		m.storage.UpgradeKept()
		m.hosts.PresumeDrops()
		m.ledger.Totals.Version7Head = m.ledger.Totals.Head
	}
	if from < model.Version8 && to >= model.Version8 {
		m.hosts.PresumeFloors()
	}
	if from < model.Version9 && to >= model.Version9 {
		m.ledger.Totals.Version9Head = m.ledger.Totals.Head
	}
	m.members.ReviewRetention(0)
	m.storeFormat()
}

// Earlier versions made fewer kinds of ruling, or none. What they have left in force is restated, since a backup may be older still.

// restatement gathers the rulings that a state lacks.
type restatement struct {
	ruled    map[verdict]bool
	restated map[model.RedactionName]bool
	redacted map[string][]model.Seq // the heads of the redactions, by their first subject
	lacking  []model.Ruling

	version7Head model.Seq
}

func (s *restatement) note(r *model.Ruling) {
	switch {
	case r.Restated != nil:
		s.restated[*r.Restated] = true
		return
	case r.Kind == model.RuledRedaction && len(r.Subjects) > 0:
		s.redacted[r.Subjects[0]] = append(s.redacted[r.Subjects[0]], r.Stamp.Head)
		r.Kind, r.Host = model.RuledTakedown, ""
	}
	for _, subject := range r.Subjects {
		if _, everRuled := s.ruled[verdict{r.Kind, r.Host, subject}]; !everRuled || r.AsOf == nil {
			s.ruled[verdict{r.Kind, r.Host, subject}] = !r.Undo
		}
	}
}

func (s *restatement) need(kind model.RulingKind, host, subject string) {
	inForce, everRuled := s.ruled[verdict{kind, host, subject}]
	if inForce {
		return
	}
	asOf := &s.version7Head
	if everRuled {
		asOf = nil
	}
	if n := len(s.lacking) - 1; n < 0 || s.lacking[n].Kind != kind || s.lacking[n].Host != host || s.lacking[n].AsOf != asOf || len(s.lacking[n].Subjects) == control.MaxPage {
		s.lacking = append(s.lacking, model.Ruling{Kind: kind, Host: host, AsOf: asOf})
	}
	r := &s.lacking[len(s.lacking)-1]
	r.Subjects = append(r.Subjects, subject)
	if kind == model.RuledHost {
		r.Cursors = append(r.Cursors, 0)
	}
}

// Unruled returns rulings, with no stamps, for all that is in force and has none.
func (m *Machine) Unruled() ([]model.Ruling, error) {
	s := &restatement{ruled: map[verdict]bool{}, restated: map[model.RedactionName]bool{}, redacted: map[string][]model.Seq{}, version7Head: m.Summary().Version7Head}
	page, err := m.RulingsAfter(model.RulingStamp{})
	for ; err == nil && len(page) > 0; page, err = m.RulingsAfter(page[len(page)-1].Stamp) {
		for i := range page {
			s.note(&page[i])
		}
	}
	if err == nil {
		err = m.unruledRedactions(s)
	}
	if err != nil {
		return nil, err
	}
	m.unruledHosts(s)
	err = m.unruledTakedowns(s)
	return s.lacking, err
}

func (m *Machine) unruledRedactions(s *restatement) error {
	page, err := m.Redactions(0)
	for ; err == nil && len(page) > 0; page, err = m.Redactions(page[len(page)-1].Number) {
		for _, made := range page {
			name := model.RedactionName{Number: made.Number, Through: made.Through}
			covers := func(head model.Seq) bool {
				return head >= made.Through && head <= made.Through+model.Seq(len(made.DIDs))
			} // its notices lie between
			if len(made.DIDs) == 0 || made.Revs != nil || s.restated[name] || slices.ContainsFunc(s.redacted[made.DIDs[0]], covers) {
				continue
			}
			accounts, err := m.Accounts(made.DIDs)
			if err != nil {
				return err
			}
			r := model.Ruling{Kind: model.RuledRedaction, Subjects: made.DIDs, Host: made.Host, Restated: &name}
			for _, a := range accounts { // one that was restored has gone on, and only the date shows from where
				r.Revs = append(r.Revs, min(a.Head.Rev, tid.TID(made.At.UnixMicro())<<10))
			}
			s.lacking = append(s.lacking, r)
		}
	}
	return err
}

func (m *Machine) unruledHosts(s *restatement) {
	policy := m.Policy()
	for _, domain := range policy.BannedDomains {
		s.need(model.RuledDomainBan, "", domain)
	}
	for _, addresses := range policy.BannedConsumers {
		s.need(model.RuledConsumerBan, "", addresses.String())
	}
	if policy.CrawlClosed {
		s.need(model.RuledCrawlClosed, "", "")
	}
	for _, h := range slices.Collect(m.Hosts(0)) { // which holds the lock while it yields
		for _, kind := range []model.RulingKind{model.RuledHost, model.RuledHostBan, model.RuledDrop} {
			if m.HostRuled(h.Name).Shows(kind) {
				s.need(kind, "", h.Name)
			}
		}
	}
}

func (m *Machine) unruledTakedowns(s *restatement) error {
	for after := ""; ; {
		page, err := m.Takedowns(&control.Page{After: after, Limit: control.MaxPage})
		for _, a := range page.Accounts {
			if !a.WithHost {
				s.need(model.RuledTakedown, "", a.DID)
			}
			for _, host := range a.TakenDownWith() {
				s.need(model.RuledHostTakedown, host, a.DID)
			}
		}
		if after = page.Next; err != nil || after == "" {
			return err
		}
	}
}

// restate records what Unruled gave, but for what has been reversed since.
func (m *Machine) restate(rulings []model.Ruling) {
	for _, r := range rulings {
		if r.Restated == nil {
			r = m.stillInForce(r)
		}
		m.stampRuling(r)
	}
}

// isOutdated reports a ruling that an earlier version may have reversed without a trace, before this state left it.
func (m *Machine) isOutdated(r *model.Ruling) bool {
	t := &m.ledger.Totals
	if r.AsOf != nil { // it is only for a state that has gone back to before it
		return t.Setback.After != t.Version7Head || *r.AsOf < t.Version7Head
	}
	return r.Kind.NeedsVersion7() && r.Stamp.Head < t.Version7Head // of an upgrade that was turned back
}

// knownToVersion1 is false for an action that the first release ignored.
func knownToVersion1(action control.Action) bool {
	switch action {
	case control.TakeDownAccount, control.BanHost, control.BanDomain, control.LimitHost, control.CloseCrawl:
		return true
	}
	return false
}
