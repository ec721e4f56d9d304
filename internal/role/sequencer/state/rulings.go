package state

import (
	"cmp"
	"net/netip"
	"slices"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

var ruledActions = map[model.RulingKind]control.Action{
	model.RuledTakedown: control.TakeDownAccount, model.RuledHostBan: control.BanHost,
	model.RuledDomainBan: control.BanDomain, model.RuledConsumerBan: control.BanConsumer, model.RuledCrawlClosed: control.CloseCrawl,
}

// ruled returns the rulings that an operator's command makes, without their stamps.
func (c *Command) ruled() (rulings []model.Ruling) {
	switch {
	case c.Redact != nil:
		rulings = []model.Ruling{{Kind: model.RuledRedaction, Subjects: c.Redact.DIDs, Host: c.Redact.Host}}
	case c.TakeDown != nil:
		rulings = []model.Ruling{{Kind: model.RuledHostTakedown, Subjects: c.TakeDown.DIDs, Host: c.TakeDown.Host, Undo: c.TakeDown.Undo}}
	case c.Moderate != nil:
		for kind, action := range ruledActions {
			if action == c.Moderate.Action {
				rulings = []model.Ruling{{Kind: kind, Subjects: []string{c.Moderate.Subject}, Undo: c.Moderate.Undo}}
			}
		}
	case c.Import != nil:
		rulings = []model.Ruling{{Kind: model.RuledHostBan}, {Kind: model.RuledDomainBan, Subjects: c.Import.BannedDomains}, {Kind: model.RuledTakedown, Subjects: c.Import.Takedowns}}
		for _, host := range c.Import.Hosts {
			if host.Banned {
				rulings[0].Subjects = append(rulings[0].Subjects, host.Name)
			}
		}
	}
	return slices.DeleteFunc(rulings, func(r model.Ruling) bool { return len(r.Subjects) == 0 })
}

// draftRulings comes before a command, and returns its rulings with what it is about to overwrite.
func (m *Machine) draftRulings(c *Command) []model.Ruling {
	rulings := c.ruled()
	for i := range rulings {
		if r := &rulings[i]; r.Undo && r.Kind.IsTakedown() {
			for _, did := range r.Subjects {
				if revs, some := m.accounts.Withheld(did); some {
					r.Withheld = append(r.Withheld, model.WithheldRevs{DID: did, Revs: revs})
				}
			}
		}
	}
	return append(m.hostRulings(c), rulings...)
}

// recordRulings follows the command.
func (m *Machine) recordRulings(drafts []model.Ruling, failed bool) {
	for _, r := range drafts {
		if r.Kind == model.RuledHost && !r.Undo { // one host's refusal fails a command that has added others
			r = m.stillInForce(r)
		} else if failed {
			continue
		}
		for i := 0; i < len(r.Subjects) && r.Kind == model.RuledRedaction && m.ledger.Reached(model.Version6); i++ {
			r.Revs = append(r.Revs, m.accounts.Told(r.Subjects[i]).Head.Rev)
			if m.ledger.Reached(model.Version7) {
				r.Notices = append(r.Notices, m.accounts.Noticed(r.Subjects[i]))
			}
		}
		m.stampRuling(r)
	}
}

func (m *Machine) stampRuling(r model.Ruling) {
	needs := model.Version6
	if r.NeedsVersion7() {
		needs = model.Version7
	}
	if t := &m.ledger.Totals; r.Size() > 0 && m.ledger.Reached(needs) {
		r.Stamp = model.RulingStamp{Head: max(t.Head, t.Rulings.Last.Head), Number: max(t.Rulings.Count, t.Rulings.Last.Number) + 1}
		for i := 0; i < len(r.Subjects) && r.TakesDown() && m.ledger.Reached(model.Version7); i++ {
			if m.accounts.IsUnresolved(r.Subjects[i]) {
				r.Ahead = append(r.Ahead, i)
			}
		}
		m.storeRuling(&r)
	}
}

// Strangers can have hosts added and expire without end, so beyond mostRulings only an operator's are recorded.
const mostRulings = 5 * hosts.MaxOpenHosts

// hostRulings returns those that a command is about to make of which hosts are read, and from where.
func (m *Machine) hostRulings(c *Command) []model.Ruling {
	r := model.Ruling{Kind: model.RuledHost}
	add := func(name string, cursor int64) {
		if was := m.hosts.Ruled(name); !was.Added || was.Stranger && !r.Strangers { // by the time of a restore, a live cursor would pass over what was relayed
			r.Subjects, r.Cursors = append(r.Subjects, name), append(r.Cursors, max(cursor, 0))
		}
	}
	unread := func(name string) *model.DroppedSpan {
		return &model.DroppedSpan{From: m.hosts.Ruled(name).Read, Through: model.Endless, Micros: c.At.UnixMicro()}
	}
	switch {
	case c.Crawl != nil && (c.Crawl.ByOperator || m.ledger.Totals.Rulings.Count < mostRulings):
		r.Strangers = !c.Crawl.Vouches() && m.ledger.Reached(model.Version8)
		for _, name := range c.Crawl.Names {
			add(name, c.Crawl.Cursor)
		}
	case c.Import != nil:
		for _, host := range c.Import.Hosts {
			add(host.Name, host.Cursor)
		}
	case c.Moderate != nil && c.Moderate.Action == control.RemoveHost:
		r.Subjects, r.Undo, r.Drop = []string{c.Moderate.Subject}, true, unread(c.Moderate.Subject)
	case c.Moderate != nil && c.Moderate.Action == control.DropBacklog:
		r = model.Ruling{Kind: model.RuledDrop, Subjects: []string{c.Moderate.Subject}, Drop: unread(c.Moderate.Subject)}
	case c.Drop != nil:
		r = model.Ruling{Kind: model.RuledDrop, Subjects: []string{c.Drop.Host}, Undo: true, Drop: unread(c.Drop.Host)}
		r.Drop.Through, r.Drop.Digest, r.Drop.SoFar = c.Drop.Through, c.Drop.Digest, c.Drop.SoFar
	default:
		return nil
	}
	return []model.Ruling{r}
}

func rulingKey(stamp model.RulingStamp) []byte { return append(ledger.Rulings.Key(), stamp.Key()...) }

func (m *Machine) storeRuling(r *model.Ruling) {
	m.ledger.Write.Visible.Set(rulingKey(r.Stamp), codec.Marshal(r))
	if m.ledger.Totals.Rulings.Add(r.Stamp); r.Grant != nil {
		m.Grants.Take(r)
	}
}

func (m *Machine) grant(change *model.Grant) error {
	r, err := m.Grants.Draft(*change)
	if err == nil {
		m.stampRuling(r)
	}
	return err
}

// recoverRulings applies those that the state lacks. One that turns up late leaves out the subjects for which a later one has reversed it.
func (m *Machine) recoverRulings(rulings []model.Ruling, repeatLate bool) {
	last, repeat := m.ledger.Totals.Rulings.Last, model.Ruling{Kind: model.RuledLate}
	for _, r := range rulings {
		known, reversed := false, map[string]bool{}
		// An account that was never looked up has nothing to lose, and no status to tell.
		announced := slices.DeleteFunc(slices.Clone(r.Reversed), m.accounts.IsUnresolved)
		for _, subject := range announced {
			reversed[subject] = true
		}
		r.Reversed = nil
		from := r.Stamp
		if r.AsOf != nil {
			from = model.RulingStamp{}
		}
		m.ledger.Check(ledger.EachRow(m.ledger.Write.Reader, ledger.Rulings.Key(), from.Key(), func(_ []byte, later *model.Ruling) bool {
			known = later.Stamp == r.Stamp
			if later.Reverses(&r) {
				for _, subject := range later.Subjects {
					reversed[subject] = true
				}
			}
			return !known
		}))
		if known {
			continue
		}
		if !m.isOutdated(&r) {
			m.applyRuling(&r, reversed)
			for _, did := range announced {
				m.accounts.AnnounceReversal(did)
			}
		}
		m.storeRuling(&r)
		if repeatLate && r.Kind != model.RuledLate && r.Stamp.Compare(last) < 0 {
			repeat.Late = append(repeat.Late, r)
		}
	}
	m.stampRuling(repeat)
}

func (m *Machine) applyRuling(r *model.Ruling, reversed map[string]bool) {
	subjects := slices.DeleteFunc(slices.Clone(r.Subjects), func(subject string) bool { return reversed[subject] })
	for _, withheld := range r.Withheld {
		m.accounts.WithholdAgain(withheld.DID, withheld.Revs)
	}
	switch r.Kind {
	case model.RuledGrant: // it takes effect as it is stored
	case model.RuledAct:
		m.storeAct(r.Act)
	case model.RuledRedaction:
		m.redactAgain(r, reversed)
	case model.RuledHost, model.RuledDrop:
		for i, name := range r.Subjects {
			if !reversed[name] {
				m.ruleHostAgain(r, i)
			}
		}
	case model.RuledHostTakedown:
		m.accounts.TakeDownWithHost(&HostTakedown{DIDs: subjects, Host: r.Host, Undo: r.Undo})
	default:
		for _, subject := range subjects {
			if r.Kind == model.RuledTakedown && r.Undo && m.ledger.Reached(model.Version7) {
				m.accounts.RestoreAgain(subject)
				continue
			}
			_ = m.moderate(&control.Moderation{Action: ruledActions[r.Kind], Subject: subject, Undo: r.Undo}) // it fails for a ban that is not there to lift
		}
	}
	for i := 0; i < len(r.Subjects) && r.TakesDown() && m.ledger.Reached(model.Version7); i++ {
		if _, ahead := slices.BinarySearch(r.Ahead, i); !ahead {
			m.accounts.AnnounceAgain(r.Subjects[i])
		}
	}
}

// redactAgain also covers what the hosts have sent again, since a ruling may turn up late.
func (m *Machine) redactAgain(r *model.Ruling, reversed map[string]bool) {
	redaction := model.Redaction{Host: r.Host, DIDs: r.Subjects, Ruled: r.Stamp.Head, Revs: r.Revs}
	if r.Restated != nil {
		var own model.Redaction
		if m.ledger.Check(m.ledger.Write.Get(ledger.Redactions.ByNumber(r.Restated.Number), ledger.Into(&own))); own.Number != 0 && own.Revs == nil && own.Through == r.Restated.Through {
			return
		}
		redaction.Ruled = r.Restated.Through
	}
	if m.ledger.Reached(model.Version7) {
		redaction.Notices = make([]model.Noticed, len(r.Subjects))
		copy(redaction.Notices, r.Notices)
	}
	m.storage.Redact(redaction)
	m.storage.NoteNewRedaction() // it may be from this relay's own branch
	for i, noticed := range redaction.Notices {
		m.accounts.NoticeAgain(r.Subjects[i], noticed)
	}
	for i, rev := range r.Revs {
		m.accounts.RedactAgain(r.Subjects[i], rev, reversed[r.Subjects[i]] || r.Restated != nil)
	}
}

func (m *Machine) ruleHostAgain(r *model.Ruling, i int) {
	switch name, span := r.Subjects[i], *cmp.Or(r.Drop, new(model.DroppedSpan)); { // a restated takedown has none
	case r.Kind == model.RuledHost && r.Undo:
		m.hosts.RemoveAgain(name, span)
	case r.Kind == model.RuledHost:
		was := m.hosts.Ruled(name)
		m.hosts.Import([]control.ImportedHost{{Name: name, Cursor: r.Cursors[i]}})
		m.hosts.SetStranger(name, r.Strangers && (was.Stranger || !was.Added))
		m.accounts.Rehome([]string{name})
	case r.Undo:
		m.hosts.DropAgain(name, span)
	default:
		m.hosts.TakeDownAgain(name, span)
	}
}

// RulingsAfter returns a page of them.
func (m *Machine) RulingsAfter(after model.RulingStamp) (page []model.Ruling, err error) {
	if err := m.ledger.Flush(); err != nil {
		return nil, err
	}
	subjects := 0
	err = ledger.EachRow(m.ledger.DB.Reader, ledger.Rulings.Key(), append(after.Key(), 0), func(_ []byte, r *model.Ruling) bool {
		page, subjects = append(page, *r), subjects+r.Size()
		return subjects < model.RulingPage
	})
	return page, err
}

// LackedRulings returns those of some rulings that the state does not have.
func (m *Machine) LackedRulings(rulings []model.Ruling) (lacked []model.Ruling, err error) {
	if err := m.ledger.Flush(); err != nil {
		return nil, err
	}
	keys := make([][]byte, len(rulings))
	for i := range rulings {
		keys[i] = rulingKey(rulings[i].Stamp)
	}
	err = m.ledger.DB.GetEach(keys, func(i int, value []byte) error {
		if value == nil {
			lacked = append(lacked, rulings[i])
		}
		return nil
	})
	return lacked, err
}

func (m *Machine) rejectRulings(end model.BranchEnd) {
	m.ledger.Write.Visible.Set(ledger.Rejected.ByNumber(end.Branch), codec.Marshal(end.Last))
}

// LastRejected is the stamp up to which an operator has rejected a branch's rulings, or zero.
func (m *Machine) LastRejected(branch uint64) (last model.RulingStamp, err error) {
	if err := m.ledger.Flush(); err != nil {
		return last, err
	}
	err = m.ledger.DB.Get(ledger.Rejected.ByNumber(branch), ledger.Into(&last))
	return last, err
}

// verdict is what one ruling says of one subject.
type verdict struct {
	kind          model.RulingKind
	host, subject string
}

func (m *Machine) stillInForce(r model.Ruling) model.Ruling {
	left := model.Ruling{Kind: r.Kind, Host: r.Host, AsOf: r.AsOf, Jumped: r.Jumped, Strangers: r.Strangers}
	for i, subject := range r.Subjects {
		if !m.isInForce(verdict{r.Kind, r.Host, subject}) {
			continue
		}
		if left.Subjects = append(left.Subjects, subject); r.Cursors != nil {
			left.Cursors = append(left.Cursors, r.Cursors[i])
		}
	}
	return left
}

func (m *Machine) isInForce(v verdict) bool {
	switch policy := &m.ledger.Policy; v.kind {
	case model.RuledTakedown, model.RuledHostTakedown:
		down, hosts := m.accounts.IsTakenDown(v.subject)
		return down && len(hosts) == 0 && v.host == "" || slices.Contains(hosts, v.host)
	case model.RuledDomainBan:
		return slices.Contains(policy.BannedDomains, v.subject)
	case model.RuledConsumerBan:
		return slices.ContainsFunc(policy.BannedConsumers, func(p netip.Prefix) bool { return p.String() == v.subject })
	case model.RuledCrawlClosed:
		return policy.CrawlClosed
	default:
		return m.hosts.Ruled(v.subject).Shows(v.kind)
	}
}
