package accounts

import (
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const repairTick = 100 * ms

var (
	errGone     = errors.New("no longer marked here")
	errChanged  = errors.New("it changed while it waited")
	errInactive = errors.New("the account is inactive")
	errOffline  = errors.New("the host is down")
)

// repairer carries out the decisions of package policy for one host, step for step as package repair does.
type repairer struct {
	*reader
	ctx       context.Context
	record    model.Host
	catchUp   policy.CatchUp
	sweeps    policy.Sweeps
	histories map[string]policy.Attempts
	running   map[string]bool
	learning  bool
}

func newRepairer(ctx context.Context, r *reader, assigned model.Host) *repairer {
	p := &repairer{
		reader: r, ctx: ctx, record: assigned, sweeps: policy.NewSweeps(assigned, r.sweepInterval, r.clock()),
		histories: map[string]policy.Attempts{}, running: map[string]bool{},
	}
	r.every(ctx, 5*repairTick, p.startChecks)
	r.every(ctx, time.Second, p.sweepIfDue)
	return p
}

func (p *repairer) update(assigned model.Host) {
	assigned.Position.Epoch, assigned.Compared = max(assigned.Position.Epoch, p.record.Position.Epoch), max(assigned.Compared, p.record.Compared)
	p.record = assigned
}

func (p *repairer) startChecks() {
	if p.record.Marked == 0 || !p.connected || p.sabotage.noChecks {
		return
	}
	marked, err := p.leader.Marked(&control.AccountsOfHost{Host: p.record.ID, Limit: accountCount})
	must(err)
	for _, a := range marked {
		if past := p.histories[a.DID]; !p.running[a.DID] && past.Due(&a, p.clock()) {
			p.running[a.DID] = true
			p.spawn(p.ctx, (&job{repairer: p, did: a.DID, past: past, facts: policy.Case{HostAdded: p.added}}).run)
		}
	}
}

// ask begins a wait for the stream.
func (p *repairer) ask(named tid.TID) policy.Question {
	p.catchUp.Observe(p.progress(), p.clock())
	return p.catchUp.Ask(named)
}

// awaitEvidence returns once the evidence is better than known, or patience runs out. A sweep names no account.
func (p *repairer) awaitEvidence(q policy.Question, did string, known policy.Evidence, patience time.Duration) (policy.Evidence, error) {
	if p.sabotage.noPatience {
		return policy.CaughtUp, nil
	}
	for began, lastConnected := p.now, p.now; ; {
		p.sleep(repairTick)
		p.catchUp.Observe(p.progress(), p.clock())
		evidence := p.catchUp.Explains(q)
		if did != "" {
			evidence, p.redial = p.catchUp.Since(q), p.redial || p.catchUp.WantsDial(q)
		}
		switch {
		case evidence > known && (evidence == policy.Down || p.judged(did)):
			return evidence, nil
		case p.connected && p.now-began >= patience:
			return known, nil
		case p.connected:
			lastConnected = p.now
		case p.now-lastConnected > 10*time.Second:
			return known, errOffline
		}
	}
}

func (p *repairer) judged(did string) bool {
	barrier := &triage.Barrier{Source: p.source, DID: did, UpTo: p.passed}
	for end := p.now + 10*time.Second; p.now < end; p.sleep(repairTick) {
		if p.core.Passed(barrier) {
			return true
		}
	}
	return false
}

// call asks the host something.
func (p *repairer) call(ask func()) error {
	p.sleep(p.latency())
	if !p.host.up() || p.now < p.host.callsFailUntil {
		return errOffline
	}
	ask()
	p.sleep(p.latency())
	return nil
}

func (p *repairer) read(did string) (a model.Account) {
	p.leader.serve(func() { a = p.leader.read(did) })
	return a
}

// job is one check of one account.
type job struct {
	*repairer
	did      string
	past     policy.Attempts
	facts    policy.Case
	fetching time.Duration
}

func (j *job) run() {
	j.past.Begin(j.clock())
	var problem string
	if err := j.check(); err != nil && !errors.Is(err, errGone) {
		problem = err.Error()
		j.tracef("%s stays marked: %s", j.account(j.did), problem)
	}
	j.past.End(&j.facts.Basis, problem, j.fetching, j.clock())
	j.histories[j.did], j.running[j.did] = j.past, false
}

func (j *job) reread() error {
	j.facts.Current = j.read(j.did)
	if j.facts.Current.Mark == 0 || j.facts.Current.Identity.Host != j.host.name {
		return errGone
	}
	return nil
}

func (j *job) check() error {
	if err := j.reread(); err != nil {
		return err
	}
	j.facts.Basis = j.facts.Current
	if err := j.call(func() { j.facts.Answer = j.host.answer(j.did) }); err != nil {
		basis := &j.facts.Basis
		if j.past.Failed(j.clock()); basis.Parked == 0 || basis.HostStatus.Inactive || !j.past.Exhausted(j.clock()) {
			return err
		}
		j.facts.Answer, j.facts.Unnamed = policy.Answer{Rev: basis.ParkedRev}, true
	}
	decision, err := j.decide()
	switch {
	case err != nil:
		return err
	case decision.Action == policy.Resync:
		return j.resync()
	case decision.Action == policy.Postpone:
		if j.facts.Current.Parked > 0 {
			j.past.Failed(j.clock())
		}
		return errors.New(decision.Reason)
	}
	return j.conclude(j.facts.Finding(decision.Finding))
}

func (j *job) decide() (decision policy.Decision, err error) {
	facts, asked := &j.facts, j.clock()
	j.past.Heard(facts, asked)
	facts.Now = j.clock()
	q, began := j.ask(facts.Awaited()).About(facts, j.clock()), asked
	for err == nil {
		facts.Now = j.clock()
		switch decision = policy.Judge(facts); decision.Action {
		case policy.Wait:
			facts.Evidence, err = j.awaitEvidence(q, j.did, facts.Evidence, min(max(200*ms, j.clock().Sub(began)), time.Minute))
		case policy.AskAgain:
			j.sleep(max(0, asked.Add(policy.StatusStands).Sub(j.clock())))
			err = j.call(func() { facts.Again = new(j.host.answer(j.did)) })
		case policy.MoveOn:
			facts.MoveOn()
			q, began = j.ask(facts.Awaited()).About(facts, j.clock()), j.clock()
		default:
			return decision, nil
		}
		if err == nil {
			err = j.reread()
		}
	}
	return decision, err
}

var findingNames = map[model.FindingKind]string{
	model.InStep: "in step", model.StatusDiffers: "status differs", model.HostRewound: "rewound", model.Resynced: "resynced",
	model.Named: "named", model.Stalled: "stalled",
}

func (j *job) conclude(f model.Finding) error {
	if policy.MayOvertake(&f) && !j.judged(j.did) {
		return errors.New("its events have yet to be judged")
	}
	if j.facts.Current.Unplaced && !j.leader.Summary().View.Reached(model.Version8) {
		f.Search = model.FruitlessSearch()
	}
	after := j.leader.conclude(f)
	j.tally["finding: "+findingNames[f.Kind]]++
	j.tracef("finding on %s at %s: %s %s, %d stay parked; its mark was %d (%s), and is %d", j.account(j.did), j.host.name,
		findingNames[f.Kind], j.revs[f.Head.Rev], after.Parked, f.Basis.Mark, j.facts.Basis.Trouble, after.Mark)
	if f.Kind == model.StatusDiffers && after.HostStatus.Gone() {
		j.sweeps.Lost(j.clock())
	}
	if after.Mark == 0 {
		j.past.BadSigning = policy.Signing{}
	}
	return nil
}

// export returns the head of one.
func (j *job) export() (*commit, error) {
	var exported repo
	began := j.now
	err := j.call(func() { exported = *j.host.repos[j.did] })
	j.sleep(j.spell() / 4)
	j.fetching = j.now - began
	switch head := exported.head; {
	case err != nil:
		return nil, err
	case exported.status.Inactive:
		return nil, errInactive
	case !j.facts.Answer.ReachedBy(verify.Head{Rev: head.Rev, Commit: head.Commit}):
		return nil, errors.New("an old export")
	}
	return exported.head, nil
}

func (j *job) resync() error {
	began := j.clock()
	finding, err := j.fetch()
	if a := &j.facts.Current; err != nil && !errors.Is(err, errGone) && !errors.Is(err, errChanged) {
		if j.past.Failed(began); j.past.Exhausted(j.clock()) && a.Parked > 0 {
			finding, err = model.Finding{Kind: model.Resynced, Basis: a.Basis(), Head: model.Head{Rev: max(j.facts.Answer.Rev, a.ParkedRev)}}, nil
		}
	}
	if err == nil && j.facts.Outruns(&finding) {
		err = j.holdBack(&finding)
	}
	if err == nil {
		err = j.conclude(finding)
	}
	return err
}

func (j *job) holdBack(finding *model.Finding) (err error) {
	q := j.ask(finding.Head.Rev)
	for evidence := policy.Behind; err == nil && j.facts.HoldsBack(finding, evidence); {
		if evidence, err = j.awaitEvidence(q, j.did, evidence, 3*time.Second); err == nil {
			err = j.reread()
		}
	}
	return err
}

func (j *job) fetch() (model.Finding, error) {
	if err := j.reread(); err != nil {
		return model.Finding{}, err
	}
	basis := &j.facts.Current
	j.facts.Now = j.clock()
	if policy.Judge(&j.facts).Action != policy.Resync {
		return model.Finding{}, errChanged
	}
	head, err := j.export()
	switch {
	case err != nil:
		return model.Finding{}, err
	case basis.Parked > 0 && !policy.Advances(basis, verify.Head{Rev: head.Rev, Commit: head.Commit}):
		return model.Finding{}, errors.New("an export from before its parked commits")
	case head.Commit == basis.Head.Commit && !basis.OwesSync:
		return model.Finding{Kind: model.InStep, Basis: j.facts.Basis.Basis()}, nil
	case !policy.Advances(basis, verify.Head{Rev: head.Rev, Commit: head.Commit}):
		return model.Finding{Kind: model.HostRewound, Basis: basis.Basis()}, nil
	case head.key != basis.Identity.Key:
		if fresh, err := j.leader.lookUp(j.did); err == nil && fresh.Host == j.host.name {
			basis.Identity = fresh
		}
	}
	if head.key != basis.Identity.Key {
		j.past.BadSigning = policy.Signing{Commit: j.facts.Answer.Commit, Key: basis.Identity.Key}
		return model.Finding{}, verify.ErrSignature
	}
	return j.resynced(head), nil
}

func (j *job) resynced(c *commit) model.Finding {
	return model.Finding{Kind: model.Resynced, Basis: j.facts.Current.Basis(), Head: c.Head, Frame: model.Payload(nil).Append(event.NewSync(j.did, c.Rev, []byte(c.block)), j.clock())}
}

// listed is an entry of a host's list, with what the relay had when it was read.
type listed struct {
	policy.Answer
	before model.Account
}

func (p *repairer) sweepIfDue() {
	p.record.Position.Epoch = max(p.record.Position.Epoch, p.passed.Epoch)
	record, began := p.record, p.clock()
	p.sweeps.Observe(p.progress(), began)
	reset := record.Position.Epoch > record.Compared
	if !p.connected || !reset && !p.sweeps.Due(began) || p.sabotage.noSweeps {
		return
	}
	if reset {
		p.awaitStream(nil)
	}
	list := p.readList()
	p.tally["list"]++
	for _, l := range list {
		if a := p.account(l.before.DID); reset && l.Status.Inactive && a.heard.head == nil {
			a.leftToSweep = true
		}
	}
	steps := map[policy.Step][]listed{}
	for _, l := range list {
		step := policy.Compare(&l.before, l.Answer, record)
		steps[step] = append(steps[step], l)
	}
	if unknown := steps[policy.Learn]; len(unknown) > 0 && !p.learning {
		p.learning = true
		p.spawn(p.ctx, func() { p.learn(unknown) })
	}
	p.noteListed(steps[policy.Note])
	differing := steps[policy.Check]
	if len(differing) > 0 {
		p.awaitStream(list)
		differing = slices.DeleteFunc(differing, func(l listed) bool {
			return !policy.StillSuspect(&l.before, new(p.read(l.before.DID)), l.Answer, record)
		})
	}
	var suspects []string
	var shown []model.Listed
	var undecided bool
	for _, l := range differing {
		suspects, shown = append(suspects, l.before.DID), append(shown, l.Listed())
		if l.before.Identity.Host == record.Name {
			continue
		}
		identity, err := p.leader.lookUp(l.before.DID)
		if a := p.account(l.before.DID); err != nil {
			undecided = reset
			p.sweeps.Unfinished(p.clock())
		} else if identity.Host != record.Name && a.home == p.host {
			a.leftToSweep = true
		}
	}
	if suspects = append(suspects, p.unlisted(list)...); len(suspects) > 0 {
		p.tracef("the list of %s differs: %.9q", record.Name, suspects)
		p.tally["differing list"]++
		p.leader.commit(&state.Command{Suspect: &control.Suspicion{Host: record.ID, DIDs: suspects, Reason: "the list differs", Listed: shown}})
	}
	if p.progress().HasSettled(record.Position.Epoch) && !undecided {
		p.leader.commit(&state.Command{Compared: &control.Comparison{Host: record.ID, Epoch: record.Position.Epoch}})
	}
	p.sweeps.Ended(began, p.clock())
	p.record.Compared = max(p.record.Compared, record.Position.Epoch)
}

func (p *repairer) awaitStream(list []listed) {
	var newest tid.TID
	for _, l := range list {
		newest = max(newest, l.Rev)
	}
	q := p.ask(newest)
	for evidence := policy.Behind; evidence < policy.CaughtUp; {
		evidence, _ = p.awaitEvidence(q, "", evidence, time.Minute)
	}
}

func (p *repairer) readList() (list []listed) {
	page := func() {
		for _, a := range p.accounts {
			if answer := p.host.answer(a.did); answer.Status != model.Absent {
				list = append(list, listed{answer, model.Account{DID: a.did}})
			}
		}
	}
	for p.call(page) != nil {
		p.sleep(time.Second)
	}
	p.leader.serve(func() {
		for i := range list {
			list[i].before = p.leader.read(list[i].before.DID)
		}
	})
	return list
}

// learn looks up the listed accounts that the relay has never heard of, and asks again after a failure.
func (p *repairer) learn(unknown []listed) {
	for _, l := range unknown {
		for _, err := p.leader.lookUp(l.before.DID); err != nil; _, err = p.leader.lookUp(l.before.DID) {
			p.sleep(5 * time.Second)
		}
	}
	p.noteListed(unknown)
	p.learning = false
}

func (p *repairer) noteListed(list []listed) {
	listing := &control.Listing{Host: p.record.ID}
	for _, l := range list {
		listing.Accounts = append(listing.Accounts, control.ListedAccount{DID: l.before.DID, Listed: l.Listed()})
	}
	if len(list) > 0 {
		p.leader.commit(&state.Command{Listing: listing})
	}
}

// unlisted names the accounts whose absence from a list calls for a check.
func (p *repairer) unlisted(list []listed) []string {
	hosted, err := p.leader.Hosted(&control.AccountsOfHost{Host: p.record.ID, Limit: accountCount})
	must(err)
	missing := slices.DeleteFunc(hosted, func(a model.Account) bool {
		return !policy.Missing(&a) || slices.ContainsFunc(list, func(l listed) bool { return l.before.DID == a.DID })
	})
	empty := !slices.ContainsFunc(list, func(l listed) bool { return l.before.Identity.Host == p.host.name })
	if empty && len(missing) == 0 || !p.sweeps.Believes(empty, p.clock()) {
		return nil
	}
	return didsOf(missing)
}
