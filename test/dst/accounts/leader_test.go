package accounts

import (
	"bytes"
	"cmp"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const nodeCount = 2

// leader is the state machine behind a log that never loses what it has applied.
type leader struct {
	*state.Machine
	world  *world
	log    []consensus.Entry
	term   int
	judged map[model.Session]uint64 // the last batch

	downUntil, directoryDownUntil, logsFailUntil time.Duration
	// unfollowed are the directory's changes that are not in the log yet.
	unfollowed []change
}

type change struct {
	state.IdentityChange
	at time.Duration
}

func openMachine() *state.Machine {
	machine, err := state.Open(vfs.NewMem(), "/", slog.New(slog.DiscardHandler))
	must(err)
	return machine
}

func newLeader(w *world) *leader {
	return &leader{Machine: openMachine(), judged: map[model.Session]uint64{}, world: w}
}

func (l *leader) start() {
	w := l.world
	var members []model.Node
	for id := range model.NodeID(nodeCount) {
		members = append(members, model.Node{ID: id + 1, Roles: model.AllRoles})
		w.nodes = append(w.nodes, &node{world: w, id: id + 1})
		w.nodes[id].restart()
	}
	l.apply(&state.Command{Upgrade: model.NewestVersion}, 0)
	l.apply(&state.Command{SetNodes: members}, 0)
	for _, h := range w.hosts[:hostCount-1] {
		l.apply(&state.Command{Crawl: &control.Crawl{Names: []string{h.name}, ByOperator: true}}, 0)
	}
	w.every(w.life, time.Second, l.doDuties)
	w.every(w.life, 200*ms, func() {
		if l.Summary().Releasing > 0 {
			l.apply(&state.Command{ReleaseMore: true}, w.now)
		}
	})
}

// apply puts a command in the log, which was asked for at a moment, and shows the consumer what comes of it.
func (l *leader) apply(c *state.Command, asked time.Duration) state.Result {
	c.At = l.world.clock()
	l.world.noteModeration(c)
	if l.world.sabotage.command(l, c); c.Finding != nil {
		l.world.noteNamed(c.Finding)
	}
	entry := consensus.Entry{Index: uint64(len(l.log) + 1), Data: c.Encode()}
	l.log, entry.Local = append(l.log, entry), c
	must(l.Apply([]consensus.Entry{entry}))
	must(l.Violation())
	if b := c.Batch; b != nil && c.Result.Err == nil && b.Number > l.judged[b.Session] {
		l.judged[b.Session] = b.Number
		l.world.noteJudged(c.Batch.Claims, &c.Result.Receipt)
	}
	if c.Identities != nil {
		for _, changed := range c.Identities.Changes {
			if a, stored := l.world.account(changed.DID), l.read(changed.DID); a.arrival.question == math.MaxUint64 && len(l.unfollowed) == 0 {
				a.arrival.question = stored.Mark
			}
		}
	}
	l.world.consumer.read(asked)
	return c.Result
}

// reach is the way of a message to the leader.
func (l *leader) reach() {
	l.world.sleep(l.world.latency())
	for l.world.now < l.downUntil {
		l.world.sleep(l.downUntil - l.world.now)
	}
}

// serve runs a call in a task of the leader's, which outlives its caller.
func (l *leader) serve(call func()) {
	w, done := l.world, false
	w.spawn(w.life, func() {
		l.reach()
		call()
		done = true
	})
	for pause := 5 * ms; !done; pause = min(2*pause, 100*ms) {
		w.sleep(pause)
	}
	w.sleep(w.latency())
}

func (l *leader) commit(c *state.Command) (result state.Result) {
	l.serve(func() { result = l.apply(c, l.world.now) })
	return result
}

func (l *leader) send(c *state.Command) { l.world.spawn(l.world.life, func() { l.commit(c) }) }

func (l *leader) read(did string) model.Account {
	accounts, err := l.Accounts([]string{did})
	must(err)
	return accounts[0]
}

func (l *leader) hosts() (hosts []model.Host) {
	l.Hosts(0)(func(h model.Host) bool { hosts = append(hosts, h); return true })
	return hosts
}

func (l *leader) published(a *account, identity model.Identity) {
	w, now := l.world, l.world.now
	l.unfollowed = append(l.unfollowed, change{state.IdentityChange{DID: a.did, Identity: identity, FromFeed: true}, now})
	w.after(w.spell()/10, func() { l.follow(now) })
}

// follow applies the directory's changes up to a moment.
func (l *leader) follow(through time.Duration) {
	ids := new(state.Identities)
	for ; len(l.unfollowed) > 0 && l.unfollowed[0].at <= through; l.unfollowed = l.unfollowed[1:] {
		c := l.unfollowed[0]
		fold(ids, c.IdentityChange, l.world.clock().Add(c.at-l.world.now).UnixMilli())
		l.world.tracef("the log has the directory's word on %s: %q", l.world.account(c.DID), c.Identity.Host)
	}
	if len(ids.Changes) > 0 {
		l.apply(&state.Command{Identities: ids}, through)
	}
}

// fold adds an operation to a page of changes, which has one for each account, as the directory's feed does.
func fold(ids *state.Identities, c state.IdentityChange, millis int64) {
	i := slices.IndexFunc(ids.Changes, func(earlier state.IdentityChange) bool { return earlier.DID == c.DID })
	if i < 0 {
		ids.Changes, ids.Since = append(ids.Changes, c), append(ids.Since, millis)
		return
	}
	if left := ids.Changes[i].Identity; left.Host != c.Identity.Host {
		at, wasAway := slices.BinarySearch(ids.WasAway, i)
		if !wasAway {
			ids.WasAway, ids.Firsts = slices.Insert(ids.WasAway, at, i), slices.Insert(ids.Firsts, at, model.Stay{})
		}
		ids.Firsts[at].Leave(left, ids.Since[i], millis)
		ids.Since[i] = millis
	}
	ids.Changes[i] = c
}

// passFence returns once the log has every change that was published before the call.
func (l *leader) passFence() {
	w, began := l.world, l.world.now
	if !w.sabotage.noFence {
		w.sleep(max(l.directoryDownUntil-w.now, 0) + w.latency())
		l.follow(began)
	}
}

// fromFormerHosts is what the audit logs say of a batch.
func (l *leader) fromFormerHosts(claims model.Claims) (former []int) {
	for i, c := range claims {
		names := func(id model.Identity) bool { return id.Host == l.HostName(c.Host) }
		if c.Kind == model.ClaimRefusal && c.Head.Rev != 0 && slices.ContainsFunc(l.world.namedSince(l.world.account(c.DID), 0), names) {
			former = append(former, i)
		}
	}
	return former
}

func (l *leader) lookUp(did string) (identity model.Identity, err error) {
	w := l.world
	l.serve(func() {
		if w.now < l.directoryDownUntil {
			err = control.ErrDirectoryUnavailable
			return
		}
		l.follow(w.now)
		identity = w.named(w.account(did))
		if stored := l.read(did); stored.Identity != identity || identity.Exists() && stored.Parked > 0 {
			ids := &state.Identities{Changes: []state.IdentityChange{{DID: did, Identity: identity, Create: true}}}
			if stored.Resolved.IsZero() {
				ids.Past = new(w.auditLog(w.account(did)).Past(identity, 0))
			}
			l.apply(&state.Command{Identities: ids}, w.now)
		}
	})
	return identity, err
}

// conclude applies a finding, step by step unless the leader changes.
func (l *leader) conclude(f model.Finding) (account model.Account) {
	w := l.world
	l.serve(func() {
		asked, term := w.now, l.term
		if f.Kind != model.Named || w.account(f.Basis.DID).disputedUntil > 0 {
			l.passFence()
		}
		if a := w.account(f.Basis.DID); a.disputedUntil > 0 && f.Basis.Parked > 0 {
			_, _ = l.lookUp(a.did) // an answer releases what a dispute has parked
		}
		for more := true; more; more = more && term == l.term {
			result := l.apply(&state.Command{Finding: &f}, asked)
			account, more = result.Account, result.More > 0
			w.sleep(20 * ms)
		}
	})
	return account
}

// fail hands over to a replica that was sent a snapshot.
func (l *leader) fail() {
	next := openMachine()
	must(next.Restore(bytes.NewReader(export(l.Machine))))
	must(l.Close())
	l.Machine, l.downUntil = next, l.world.now+l.world.between(0, time.Second)
	l.term++
}

func export(m *state.Machine) []byte {
	snapshot, err := m.Snapshot()
	must(err)
	defer snapshot.Close()
	var data bytes.Buffer
	_, err = snapshot.WriteTo(&data)
	must(err)
	return data.Bytes()
}

func (l *leader) assign(h model.Host) {
	l.apply(&state.Command{Assign: []state.Assignment{{Host: h.ID, Node: pick(l.world, l.world.nodes).id}}}, l.world.now)
}

func (l *leader) doDuties() {
	w := l.world
	l.apply(&state.Command{Tick: &state.Tick{Elapsed: time.Second, Retention: time.Hour}}, w.now)
	for _, h := range l.Candidates() {
		if w.hostNamed(h.Name).up() {
			l.send(&state.Command{Crawl: &control.Crawl{Names: []string{h.Name}}})
		}
	}
	for _, h := range l.hosts() {
		if h.Node == 0 && !h.Banned {
			l.assign(h)
		}
		if h.Releasable() > 0 && !w.sabotage.noRelease {
			held, err := l.Held(&control.AccountsOfHost{Host: h.ID, Limit: int(h.Releasable())})
			must(err)
			w.tally["release"]++
			l.send(&state.Command{Hosts: &state.HostChanges{Release: didsOf(held)}})
		}
	}
}

func didsOf(accounts []model.Account) (dids []string) {
	for i := range accounts {
		dids = append(dids, accounts[i].DID)
	}
	return dids
}

func (l *leader) assignments(r *control.AssignmentsRequest) (*control.AssignmentsReply, error) {
	reply, err := l.Assignments(r)
	if err == nil {
		slices.SortFunc(reply.Hosts, func(a, b model.Host) int { return cmp.Compare(a.ID, b.ID) })
	}
	return reply, err
}
