package state

import (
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
	return slices.DeleteFunc(rulings, func(r model.Ruling) bool { return r.Size() == 0 })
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
	return slices.Concat(m.hostRulings(c), m.limitRulings(c), rulings)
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
			r.Revs = append(r.Revs, m.accounts.RedactLost(r.Subjects[i]))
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
	m.ledger.Totals.Rulings.Add(r.Stamp)
	if r.Grant != nil {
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
		left.Subjects = append(left.Subjects, subject)
		if r.Cursors != nil {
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
