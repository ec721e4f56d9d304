package entries

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/entry"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/backoff"
	"driftwood.example/driftwood/internal/system/wait"
)

// feedPatience is how long the account's head in the feed may stand still below the copy's.
const feedPatience = 30 * time.Second

// patientFetches fail before consumers get a patch, and as many turns pass before a host is asked for a head that its stream may bring.
const patientFetches = 2

// downloadMemory is how long a download that was outgrown holds the next one back, which may be quicker.
const downloadMemory = 2 * time.Minute

var (
	// retries are the pauses between fetches for one cause. A new cause waits only for the first.
	retries = backoff.Doubling{First: time.Second, Most: time.Hour}
	leads   = backoff.Doubling{First: time.Second, Most: time.Minute}
	rereads = backoff.Doubling{First: 20 * time.Millisecond, Most: time.Second}

	errOutdated  = errors.New("the feed has moved past the copy")
	errGaveWay   = errors.New("the host has used half its share of the disk, and others are waiting")
	errPatched   = errors.New("the host's export lacks some of its records")
	errAheadOfIt = errors.New("the host's export has commits that its stream has not brought")
)

// attempts are the node's fetches of one account for its latest cause.
type attempts struct {
	cause   model.Seq
	fetches int
	ended   time.Time
	// outdated is set if the last one's copy fell behind the feed.
	outdated bool
	// keptNone is set once a recall has given nothing, and is not worth waiting for.
	keptNone bool
	// outgrew is how soon the last copy outgrew the memory, if it did, for whatever cause.
	outgrew time.Duration
	// downloaded is when the last attempt that read an export ended, for whatever cause.
	downloaded time.Time
	spree      entry.Spree
}

func (h attempts) due(cause model.Seq, now time.Time) bool {
	if cause != h.cause {
		h.fetches = 0
	}
	return now.Sub(h.ended) >= retries.After(h.fetches)
}

// job is one attempt to pay an account's debt.
type job struct {
	*Sender
	hosted
	turn *turn // its host's
	end  context.CancelFunc
	// cleared is how many redactions had been made when it was last found owed. The sender's lock guards it.
	cleared uint64
	stored  int64 // bytes of pieces
	// offline is set if the host had no stream when it began. It then asks for no export.
	offline     bool
	recallsFrom time.Time // its host's
}

func (j *job) run(ctx context.Context) {
	debtor, err := j.read(ctx)
	if err != nil || !debtor.Owed() {
		return
	}
	past, _ := j.past.Peek(j.hosted)
	if past.cause != debtor.Cause {
		past = attempts{cause: debtor.Cause, ended: past.ended, outgrew: past.outgrew, downloaded: past.downloaded, spree: past.spree}
	}
	if j.offline {
		unchanged := !debtor.Returned || j.ask(ctx, j.host, debtor) // its calls may still show a write from the pause
		if !j.staysOffline(ctx) {
			return
		}
		if err = errAheadOfIt; unchanged {
			err = j.recallAndPay(ctx, debtor, &past)
		}
		past.fetches, past.ended = past.fetches+1, time.Now()
	} else if o := j.takeOffer(j.did); o != nil {
		past.outgrew, err = o.copy.while(ctx, func(ctx context.Context) error {
			list, err := o.Records(ctx)
			_ = o.Close()
			if err != nil { // its files have no names
				return err
			}
			return j.pay(ctx, o.copy, Exported(list), debtor)
		})
		past.downloaded = time.Now()
	} else {
		past.outgrew, err = j.fetchAndPay(ctx, debtor, &past)
		past.fetches, past.ended, past.outdated = past.fetches+1, time.Now(), errors.Is(err, errOutdated)
	}
	past.spree.Note(j.stored, time.Now())
	j.report(ctx, err)
	j.past.Add(j.hosted, past)
}

// staysOffline waits until kept rows may stand in for an export.
func (j *job) staysOffline(ctx context.Context) bool {
	for {
		progress, _ := j.line.Progress(j.host)
		left := time.Until(j.recallsFrom)
		if progress.Connected || left <= 0 || !wait.Sleep(ctx, min(left, pollInterval)) {
			return !progress.Connected && left <= 0
		}
	}
}

// fetchAndPay fetches nothing for a copy that cannot last. If one has outgrown the memory, another must first live for twice as long with no download.
func (j *job) fetchAndPay(ctx context.Context, debtor *control.Debtor, past *attempts) (outgrew time.Duration, err error) {
	if debtor.Head.Rev == 0 && past.fetches < patientFetches {
		return 0, errOutdated
	}
	if past.outgrew > 0 && time.Since(past.downloaded) < downloadMemory {
		outgrew, err = j.copies.watch(j.hosted).while(ctx, func(ctx context.Context) error {
			wait.Sleep(ctx, min(max(2*past.outgrew, leads.First), leads.Most))
			return ctx.Err()
		})
		if err == nil {
			debtor, err = j.read(ctx)
		}
		if err != nil {
			return max(outgrew, past.outgrew), err
		}
	}
	defer func() { past.downloaded = time.Now() }()
	w := j.copies.watch(j.hosted)
	return w.while(ctx, func(ctx context.Context) error {
		if past.outdated { // the host's exports may lag, so the commits to amend one by are gathered first
			wait.Sleep(ctx, leads.After(past.fetches))
		}
		records, err := j.obtain(ctx, debtor, past)
		if err != nil {
			return err
		}
		return j.pay(ctx, w, records, debtor)
	})
}

// The outcomes of a job.
const sent, overtaken, failed = "sent", "overtaken", "failed"

func (j *job) report(ctx context.Context, err error) {
	outcome := sent
	switch {
	case err == nil:
	case ctx.Err() != nil, errors.Is(err, errOutdated):
		outcome = overtaken
	default:
		outcome = failed
		j.problems.Do(func() { j.Log.Info("an account's records stay owed", "did", j.did, "reason", err) })
	}
	j.attempts.WithLabelValues(outcome).Inc()
}

func (j *job) read(ctx context.Context) (*control.Debtor, error) {
	reply, err := control.Call(ctx, j.Control, control.Debts, &control.DebtsRequest{DIDs: []string{j.did}})
	if err != nil {
		return nil, err
	}
	return &reply.Debtors[0], nil
}
