package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"driftwood.example/driftwood/internal/sim/network/repo"
	"driftwood.example/driftwood/internal/sim/record"
)

const accountsPerTask = 256

// account is one account's two stories: what its hosts sent, and what the relay delivered.
type account struct {
	number uint32
	// sent is sorted by sortKey. taken marks those that were delivered.
	sent      []*record.Event
	taken     []bool
	delivered []*delivery
	head      record.Head
	faults    []record.Fault
	cutoffs   []record.Cutoff
	// announced counts the relay's own #identity events.
	announced int
}

// sortKey orders commits by rev, and the other events by the millisecond of their time field.
func sortKey(rev uint64, micros int64) uint64 { return cmp.Or(rev, uint64(micros/1000)) }

func keyOf(e *record.Event) uint64 { return sortKey(e.Rev, e.Scheduled) }

func (h *history) judgeAccounts() {
	accounts := map[uint32]*account{}
	get := func(number uint32) *account {
		if accounts[number] == nil {
			accounts[number] = &account{number: number}
		}
		return accounts[number]
	}
	for i := range h.Ledger.Events {
		a := get(h.Ledger.Events[i].Account)
		a.sent = append(a.sent, &h.Ledger.Events[i])
	}
	for _, head := range h.Ledger.Heads {
		get(head.Account).head = head
	}
	for _, fault := range h.Ledger.Faults {
		a := get(fault.Account)
		a.faults = append(a.faults, fault)
	}
	for _, cutoff := range h.Ledger.Cutoffs {
		a := get(cutoff.Account)
		a.cutoffs = append(a.cutoffs, cutoff)
	}
	h.assignDeliveries(accounts)
	// What became of the other accounts shows how far behind the relay was at each cutoff.
	var others, cut []*account
	for _, a := range accounts {
		if len(a.cutoffs) == 0 {
			others = append(others, a)
		} else {
			cut = append(cut, a)
		}
	}
	h.judgeEach(others)
	h.progress = sync.OnceValue(func() *progress { return h.progressOf(others) })
	h.judgeEach(cut)
}

func (h *history) judgeEach(accounts []*account) {
	inParallel(slices.Collect(slices.Chunk(accounts, accountsPerTask)), func(some []*account) {
		for _, a := range some {
			h.judgeAccount(a)
		}
	})
}

func (h *history) assignDeliveries(accounts map[uint32]*account) {
	byDID := make(map[uint64]*account, len(h.dids))
	for hash, did := range h.dids {
		number, known := h.Ledger.Account(did)
		if known && (did == record.PLCDID(h.Scenario.Seed, number) || h.isWeb(did)) {
			byDID[hash] = accounts[number]
		}
	}
	for i := range h.events {
		if d := &h.events[i]; byDID[d.DID] != nil {
			byDID[d.DID].delivered = append(byDID[d.DID].delivered, d)
		} else {
			h.findings.Add(Chain, "seq %d is for %q, which sent nothing", d.Seq, h.dids[d.DID])
		}
	}
}

func (h *history) isWeb(did string) bool {
	_, web := h.Ledger.WebAccounts[did]
	return web
}

// chain is what a consumer knows of an account after each delivered event.
type chain struct {
	first, rev, cid, root uint64
	// synced is the rev of the last #sync, and visited holds each rev that was the head, in rising order.
	synced  uint64
	visited []uint64
	status  *delivery
	// bridged holds the revs that a #sync passed over because of a change of identity.
	bridged []revs
}

func (c *chain) moveTo(d *delivery) {
	c.first = cmp.Or(c.first, d.Rev)
	c.rev, c.cid, c.root = d.Rev, d.CID, d.Root
	c.visited = append(c.visited, d.Rev)
}

func (h *history) judgeAccount(a *account) {
	slices.SortStableFunc(a.sent, func(x, y *record.Event) int { return cmp.Compare(keyOf(x), keyOf(y)) })
	a.taken = make([]bool, len(a.sent))
	var c chain
	for _, d := range a.delivered {
		switch d.Kind {
		case record.Commit:
			h.judgeCommit(a, &c, d)
		case record.Sync:
			h.judgeSync(a, &c, d)
		case record.Account:
			c.status = d
			h.judgeNotice(a, d)
		case record.Identity:
			h.judgeNotice(a, d)
		}
	}
	for _, cutoff := range a.cutoffs {
		if !cutoff.Erased {
			h.judgeIdentity(a, cutoff)
		}
	}
	h.judgeCompleteness(a, &c)
}

// find returns the sent event that best explains a delivery, or -1. The same bytes may have been sent both rightly and wrongly.
func (a *account) find(d *delivery, matches func(*record.Event) bool) int {
	key, best := sortKey(d.Rev, d.Time), -1
	rank := func(i int) int {
		if a.taken[i] {
			return 2*int(record.May) + 1
		}
		return 2 * int(a.sent[i].Verdict)
	}
	for i := sort.Search(len(a.sent), func(i int) bool { return keyOf(a.sent[i]) >= key }); i < len(a.sent) && keyOf(a.sent[i]) == key; i++ {
		if matches(a.sent[i]) && (best < 0 || rank(i) < rank(best)) {
			best = i
		}
	}
	return best
}

// take links a delivery to the event that it carries, and reports whether that was allowed.
func (h *history) take(a *account, i int, d *delivery) bool {
	switch sent := a.sent[i]; {
	case a.taken[i]:
		h.blame(Duplicate, a, "seq %d repeats an event that was delivered before", d.Seq)
	case sent.Verdict == record.WrongHost:
		h.blame(RightHost, a, "seq %d came from %s, which the directory did not name", d.Seq, h.hosts[sent.Host].Name)
	case sent.Verdict == record.Forged || sent.Verdict == record.Unsent:
		h.blame(Chain, a, "seq %d is forged, or was never on its host's stream", d.Seq)
	default:
		a.taken[i], d.source = true, sent
		return true
	}
	return false
}

func (h *history) judgeCommit(a *account, c *chain, d *delivery) {
	i := a.find(d, func(e *record.Event) bool { return e.Kind == record.Commit && e.CID == d.CID && e.Blocks == d.Blocks })
	switch {
	case i < 0:
		h.blame(Chain, a, "no host sent the commit at seq %d with these blocks", d.Seq)
	case !h.take(a, i, d):
	case d.Rev <= c.rev:
		h.blame(Chain, a, "seq %d has rev %s, after %s", d.Seq, tid(d.Rev), tid(c.rev))
	case c.rev != 0 && d.Since != c.rev:
		h.blame(Chain, a, "seq %d has since %s, and follows rev %s", d.Seq, tid(d.Since), tid(c.rev))
	case c.rev != 0 && d.PrevData != c.root:
		h.blame(Chain, a, "the prevData of seq %d is not the root delivered before", d.Seq)
	}
	if d.Rev > c.rev {
		c.moveTo(d)
	}
}

func (h *history) judgeSync(a *account, c *chain, d *delivery) {
	fromHost := a.find(d, func(e *record.Event) bool {
		return e.Kind == record.Sync && e.CID == d.CID && e.Verdict <= record.May
	})
	named := a.find(d, func(e *record.Event) bool { return e.CID == d.CID })
	genuine := a.head.Rev == d.Rev && a.head.CID == d.CID
	bridge, bridges := h.bridge(a, c, d.Rev)
	switch {
	case d.Rev < c.rev || d.Rev == c.rev && d.CID != c.cid:
		h.blame(Chain, a, "the #sync at seq %d goes back to rev %s, after %s", d.Seq, tid(d.Rev), tid(c.rev))
		return
	case fromHost >= 0 && !a.taken[fromHost]:
		h.take(a, fromHost, d)
	case !genuine && named >= 0 && a.sent[named].Verdict > record.Unsent:
		h.take(a, named, d)
	case named < 0 && d.Rev == uint64(repo.GenesisRev):
		// The ledger lacks the commit that an account starts with. True or not, no trouble calls for it.
		h.blame(Resync, a, "seq %d is a #sync of the account as it was before the run", d.Seq)
	case !genuine && named < 0:
		h.blame(Chain, a, "the #sync at seq %d names a commit that no host made", d.Seq)
	case !a.mayResync() && !bridges:
		h.blame(Resync, a, "seq %d is a #sync that nothing called for", d.Seq)
	}
	if named >= 0 && !a.taken[named] {
		h.judgeOpsOfSync(a, a.sent[named], d)
	} else if d.Ops != 0 && (named < 0 || a.sent[named].Ops != d.Ops) {
		h.blame(Chain, a, "the #sync at seq %d has ops that no host sent with it", d.Seq)
	}
	if bridges {
		c.bridged = append(c.bridged, bridge, revs{d.Rev - 1, d.Rev})
	}
	c.moveTo(d)
	c.synced = d.Rev
}

// judgeOpsOfSync judges a #sync that stands in the place of a commit. Behind a gap, the relay had that commit whole.
func (h *history) judgeOpsOfSync(a *account, sent *record.Event, d *delivery) {
	switch {
	case d.Ops == sent.Ops || d.erased:
	case d.Ops != 0:
		h.blame(Chain, a, "the #sync at seq %d has other ops than its host sent", d.Seq)
	case sent.Verdict == record.Must && a.isOwed(sent):
		h.blame(ThrownAway, a, "the #sync at seq %d lacks the ops of %s", d.Seq, describe(sent))
	}
}

// judgeIdentity demands an #identity between the last commit under an identity and the first under the next.
func (h *history) judgeIdentity(a *account, cutoff record.Cutoff) {
	owed := false
	for _, d := range a.delivered {
		switch {
		case d.Kind == record.Identity:
			owed = false
		case d.Kind != record.Commit || d.source == nil:
		case d.Rev <= cutoff.Through:
			owed = true
		case owed && d.source.Verdict == record.Must:
			h.blame(Unannounced, a, "seq %d has a new host or key, and no #identity came before it", d.Seq)
			return
		}
	}
}

// judgeNotice judges an #identity or #account. A relay may send its own, but only for an account that had some trouble,
// and only one #identity for each change.
func (h *history) judgeNotice(a *account, d *delivery) {
	same := func(e *record.Event) bool {
		return e.Kind == d.Kind && (d.Kind == record.Identity || e.Active == d.Active)
	}
	if i := a.find(d, same); i >= 0 {
		h.take(a, i, d)
		return
	}
	// The relay may have replaced the time field.
	for i, e := range a.sent {
		if same(e) && !a.taken[i] && e.Verdict == record.Must {
			h.take(a, i, d)
			return
		}
	}
	if changes := len(a.cutoffs); d.Kind == record.Identity && changes > 0 {
		if a.announced++; a.announced > changes {
			h.blame(Duplicate, a, "seq %d is the relay's own #identity number %d, after %d changes", d.Seq, a.announced, changes)
		}
	} else if !slices.ContainsFunc(a.faults, mayChangeStatus) && h.hosts[a.head.Host].Healthy() {
		h.blame(Chain, a, "no host sent the #identity or #account at seq %d", d.Seq)
	}
}

func (h *history) judgeCompleteness(a *account, c *chain) {
	for i, e := range a.sent {
		if e.Verdict != record.Must || a.taken[i] {
			continue
		}
		if h.excused(a, e, c) {
			if a.thrownAway(e, c) {
				h.blame(ThrownAway, a, "%s chained from the one before, and a #sync passed over it", describe(e))
			}
			continue
		}
		h.blame(Lost, a, "%s from %s, due at %+.3f s, was not delivered",
			describe(e), h.hosts[e.Host].Name, float64(h.scheduled(e)-h.Start)/1e6)
		if e.Kind == record.Commit {
			h.lostMu.Lock()
			h.lost = append(h.lost, e)
			h.lostMu.Unlock()
		}
	}
	switch {
	case !a.head.Reachable:
	case (c.rev != a.head.Rev || c.cid != a.head.CID) && (c.rev != 0 || a.hasCommits()):
		h.blame(Stuck, a, "ends at rev %s, and its host at %s", tid(c.rev), tid(a.head.Rev))
	case c.status != nil && c.status.Active != a.head.Active:
		h.blame(Stuck, a, "ends with active=%t at seq %d, unlike its host", c.status.Active, c.status.Seq)
	}
}

func (a *account) hasCommits() bool {
	return slices.ContainsFunc(a.sent, func(e *record.Event) bool { return e.Rev != 0 && e.Verdict <= record.Unsent })
}

func (h *history) blame(rule Rule, a *account, format string, args ...any) {
	h.findings.Add(rule, "%v: "+format, append([]any{label{h, a}}, args...)...)
	trouble := "none"
	if len(a.faults) > 0 {
		trouble = a.faults[0].Kind
	}
	h.findings.countTrouble(rule, trouble)
}

// label names an account and its troubles. It is only spelled out for the few examples.
type label struct {
	h *history
	a *account
}

func (l label) String() string {
	name := record.PLCDID(l.h.Scenario.Seed, l.a.number)
	for did, number := range l.h.Ledger.WebAccounts {
		if number == l.a.number {
			name = did
		}
	}
	for _, fault := range l.a.faults {
		name += " [" + fault.Kind + "]"
	}
	if host := l.h.hosts[l.a.head.Host]; !host.Healthy() {
		name += " [its host: " + host.Fault + "]"
	}
	return name
}

func describe(e *record.Event) string {
	switch e.Kind {
	case record.Commit:
		return "commit " + tid(e.Rev)
	case record.Sync:
		return "#sync " + tid(e.Rev)
	case record.Account:
		return fmt.Sprintf("#account active=%t", e.Active)
	default:
		return "#identity"
	}
}

func tid(rev uint64) string {
	if rev == 0 {
		return "none"
	}
	return syntax.NewTIDFromInteger(rev).String()
}
