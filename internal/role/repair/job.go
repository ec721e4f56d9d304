package repair

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/wait"
)

// A waiting job reads its account again at these intervals, and on new evidence.
const (
	leastReread = 200 * time.Millisecond
	mostReread  = time.Minute
)

// errGone ends a job whose account no longer needs it.
var errGone = errors.New("the account is no longer marked at this host")

var outcomes = map[model.FindingKind]string{
	model.InStep: "in_step", model.StatusDiffers: "status_corrected", model.HostRewound: "rewound", model.Resynced: "resynced",
	model.Named: "returned", model.Stalled: "stalled",
}

// job is one attempt to bring an account in step. Other goroutines may read its atomic fields.
type job struct {
	*host
	did string
	// arriving says that the account has just moved in, or that its commits wait for a head.
	arriving bool
	// rationed says that no status waits for it, so that it gives way as its host's rate limit nears.
	rationed bool
	// outliveHost keeps the job going if its host moves to another node.
	outliveHost func() bool
	past        policy.Attempts
	facts       policy.Case
	// These outlast a suspension: when the host answered, the wait for its stream, and when the account was last seen marked.
	asked     time.Time
	stream    *awaited
	marked    time.Time
	announced time.Time // the last try to tell consumers of the wait

	fetching  time.Duration
	lane      *semaphore.Weighted // the slots for exports of its size
	large     bool                // its export has proved to be
	hasTurn   bool                // one of its host's largeTurns
	importing bool

	stage   atomic.Value
	fetched atomic.Int64
}

func newJob(h *host, did string) *job {
	j := &job{host: h, did: did, lane: h.fetchSlots, past: h.attemptsOf(did), facts: policy.Case{HostAdded: h.added}}
	j.stage.Store(Asking)
	return j
}

// run reports whether the job is suspended, and is to be run again.
func (j *job) run() (suspended bool) {
	ctx, cancel := context.WithCancel(j.life)
	defer cancel()
	j.outliveHost = context.AfterFunc(j.ctx, cancel)
	defer j.outliveHost()
	j.past.Begin(time.Now())
	var problem string
	switch err := j.check(ctx); {
	case errors.Is(err, errSuspended):
		return true
	case ctx.Err() != nil:
		return false
	case err != nil && !errors.Is(err, errGone):
		problem = err.Error()
		j.metrics.checks.WithLabelValues("postponed").Inc()
		j.log.Debug("an account stays marked", "did", j.did, "host", j.name, "reason", problem)
	}
	j.past.End(&j.facts.Basis, problem, j.fetching, time.Now())
	j.attempts.Add(hosted{j.id, j.did}, j.past)
	return false
}

func (j *job) check(ctx context.Context) error {
	begin := j.reread
	if j.stream == nil {
		begin = j.hear
	}
	if err := begin(ctx); err != nil {
		return err
	}
	err := j.mend(ctx)
	j.facts.Now = j.config.Control.Now()
	if err != nil && !errors.Is(err, errSuspended) && j.past.Overdue(&j.facts, time.Now()) {
		_ = j.conclude(ctx, j.facts.Finding(model.Stalled)) // or else after the next check
	}
	return err
}

// hear gets the host's answer, and begins the wait for its stream.
func (j *job) hear(ctx context.Context) error {
	if j.past.Problem != "" && j.past.BadSigning != (policy.Signing{}) {
		// Without an answer the stored key is still the best that we have.
		_, _ = j.lookUp(ctx, j.did)
	}
	if j.isRationed() {
		return j.putOff(ctx)
	}
	began := time.Now()
	waiting, passed, done := j.impatient(ctx, j.calls)
	defer done()
	err := j.callForHead(waiting, j.attempt(), func(ctx context.Context) error {
		if passed(); j.isRationed() {
			return errRationed
		}
		return j.question(ctx, j.ask)
	})
	if errors.Is(err, errRationed) {
		return j.putOff(ctx)
	}
	if errors.Is(context.Cause(waiting), errImpatient) {
		j.past.Failed(began)
		err = j.question(ctx, func(context.Context, *model.Account) (policy.Answer, error) { return policy.Answer{}, errImpatient })
	}
	if err != nil {
		return err
	}
	facts := &j.facts
	if facts.Basis.Moved && facts.Answer.Status == model.Absent && directory.IsPLC(j.did) && j.lookupRate.Allow() {
		_, _ = j.lookUp(ctx, j.did) // the directory may have removed the move, and its feed would not say so
	}
	j.asked, facts.Now = time.Now(), j.config.Control.Now()
	j.past.Heard(facts, j.asked)
	j.watchStream()
	return nil
}

// watchStream begins the wait for what the host had done when it answered.
func (j *job) watchStream() {
	facts := &j.facts
	j.stream = j.beginWait(j.did, facts.Awaited())
	j.stream.Question, j.stream.outlivesSite, j.stream.givesWay = j.stream.About(facts, facts.Now), facts.OutlivesItsSite(), j.givesWay
}

func (j *job) mend(ctx context.Context) error {
	decision, err := j.decide(ctx)
	switch {
	case err != nil:
		return err
	case decision.Action == policy.Resync:
		return j.resync(ctx)
	case decision.Action == policy.Postpone:
		if j.facts.Current.Parked > 0 {
			j.past.Failed(time.Now())
		}
		return errors.New(decision.Reason)
	}
	return j.conclude(ctx, j.facts.Finding(decision.Finding))
}

// question reads the account and then asks the host, in that order.
func (j *job) question(ctx context.Context, ask func(context.Context, *model.Account) (policy.Answer, error)) (err error) {
	if err := j.reread(ctx); err != nil {
		return err
	}
	j.facts.Basis = j.facts.Current
	began := time.Now()
	if j.facts.Answer, err = ask(ctx, &j.facts.Basis); err != nil {
		j.past.Failed(began)
	}
	j.facts.Unnamed = err != nil || j.facts.Answer.Rev == 0
	// Parked commits stand in for a head, and never for a status.
	switch basis, answer := &j.facts.Basis, &j.facts.Answer; {
	case basis.Parked == 0:
	case err == nil && answer.Rev == 0 && !answer.Status.Inactive:
		answer.Rev = basis.ParkedRev
	case err != nil && !basis.HostStatus.Inactive && (errors.Is(err, errNoAnswer) || j.past.Exhausted(time.Now())):
		*answer, err = policy.Answer{Status: basis.HostStatus, Rev: basis.ParkedRev}, nil
	}
	return err
}

func (j *job) attempt() attempt { return j.past.Problem != "" }

func (j *job) reread(ctx context.Context) (err error) {
	account := &j.facts.Current
	if *account, err = j.account(ctx, j.did); err == nil && (account.Mark == 0 || account.Identity.Host != j.name) {
		return errGone
	}
	return err
}

// decide waits until the case is clear.
func (j *job) decide(ctx context.Context) (policy.Decision, error) {
	for {
		j.facts.Now = j.config.Control.Now()
		var err error
		switch decision := policy.Judge(&j.facts); decision.Action {
		case policy.Wait:
			err = j.awaitStream(ctx)
		case policy.AskAgain:
			err = j.askAgain(ctx)
		case policy.MoveOn:
			j.facts.MoveOn()
			j.watchStream()
		default:
			return decision, nil
		}
		if err == nil {
			err = j.reread(ctx)
		}
		if err != nil {
			return policy.Decision{}, err
		}
	}
}

// untilOverdue is for a check that waits for the stream.
func (j *job) untilOverdue(facts *policy.Case) (left time.Duration, behind bool) {
	left, behind = j.past.UntilOverdue(facts, time.Now())
	j.observe(func(c *policy.CatchUp) { left = max(left, c.Waking()) })
	return left, behind
}

// awaitStream tells consumers once it has waited for too long.
func (j *job) awaitStream(ctx context.Context) (err error) {
	j.stage.Store(Waiting)
	patience := min(max(leastReread, time.Since(j.stream.began)), mostReread)
	if left, behind := j.untilOverdue(&j.facts); behind && left > 0 {
		patience = min(patience, left)
	} else if behind {
		_ = j.conclude(ctx, j.facts.Finding(model.Stalled)) // or else after this wait, which must not begin anew
		j.announced = time.Now()
	}
	j.facts.Evidence, err = j.awaitEvidence(ctx, j.stream, j.facts.Evidence, patience)
	return err
}

func (j *job) askAgain(ctx context.Context) error {
	if left := policy.StatusStands - time.Since(j.asked); left > 0 {
		if j.givesWay() {
			return errSuspended
		}
		wait.Sleep(ctx, left)
	}
	return j.callForHead(ctx, firstTry, func(ctx context.Context) error {
		again, err := j.ask(ctx, &j.facts.Basis)
		j.facts.Again = &again
		return err
	})
}

func (j *job) conclude(ctx context.Context, finding model.Finding) error {
	// A download may have outlived the host's reader on this node.
	if progress, reading := j.config.Streams().Progress(j.id); reading && policy.MayOvertake(&finding) && !j.judged(ctx, j.did, progress) {
		return errors.New("the account's events have yet to be judged")
	}
	account, err := control.Call(ctx, j.config.Control, control.Conclude, &finding)
	if err != nil {
		return err
	}
	applied := account.Mark == 0
	switch finding.Kind {
	case model.StatusDiffers:
		applied = account.HostStatus == finding.Status
	case model.Stalled:
		applied = !account.Stalled.IsZero()
	case model.Named:
		applied = applied || !account.Returned || account.Vouched != j.facts.Basis.Vouched || account.ParkedRev != finding.Basis.ParkedRev || account.Unplaced
	case model.Resynced:
		applied = account.Head.Rev >= finding.Head.Rev || account.Head != finding.Basis.Head
	}
	if !applied {
		j.metrics.checks.WithLabelValues("overtaken").Inc()
		return nil
	}
	if finding.Kind == model.StatusDiffers && finding.Status.Gone() {
		j.locked(func() { j.sweeps.Lost(time.Now()) })
	}
	if finding.Kind != model.Stalled {
		j.past.BadSigning, j.past.Forked = policy.Signing{}, policy.Signing{}
	}
	if finding.Kind == model.HostRewound {
		j.past.Forked = policy.Signing{Commit: j.facts.Answer.Commit, Key: finding.Basis.Identity.Key}
	}
	j.metrics.checks.WithLabelValues(outcomes[finding.Kind]).Inc()
	if finding.Kind != model.InStep {
		j.log.Info("checked an account against its host", "did", j.did, "host", j.name, "outcome", outcomes[finding.Kind], "cause", j.facts.Basis.Trouble)
	}
	return nil
}
