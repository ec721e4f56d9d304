package entries

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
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
	if o := j.takeOffer(j.did); o != nil {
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

// obtain gives a whole export or, once that keeps failing, a patch that consumers have not had.
func (j *job) obtain(ctx context.Context, debtor *control.Debtor, past *attempts) (*Records, error) {
	records, err := j.fetch(ctx, j.host, debtor, past.fetches > 0)
	if err == nil && records.Patch == 0 {
		return records, nil
	}
	mayPatch := past.fetches >= patientFetches
	unchanged := errors.Is(err, ErrUnchanged) || err == nil && records.Head.Rev == debtor.Head.Rev
	var roots []cid.CID // to recall by
	if (debtor.Unproved || debtor.Spared) && err != nil && !debtor.Head.Root.IsZero() {
		roots = append(roots, debtor.Head.Root)
	}
	if unchanged && debtor.Returned && !debtor.Unproved {
		roots = append(roots, cid.CID{})
	}
	recalls := mayPatch && len(roots) > 0 && debtor.Patched < model.SomeKept && !debtor.Unsettled && !past.keptNone
	if err == nil {
		if records.Patch == model.SomeUnsalvaged { // a sync would end the rows that may yet complete it, and no recall can read them
			recalls = false
		} else if debtor.Missed || records.Named {
			records.Patch = model.SomeAnew
		}
		if mayPatch && !recalls && records.Patch > debtor.Patched {
			return records, nil
		}
		err = errors.Join(errPatched, records.Close())
	}
	if !recalls {
		return nil, err
	}
	records, unread := j.recall(ctx, debtor.Head, roots)
	past.keptNone = records == nil && (unread == nil || errors.Is(err, errPatched))
	if records == nil {
		return nil, errors.Join(err, unread)
	}
	return records, nil
}

// recall gives the rows of the first root that has any, or nil. Those that make up the head's tree are as good as an export's.
func (j *job) recall(ctx context.Context, head model.Head, roots []cid.CID) (*Records, error) {
	for _, root := range roots {
		switch rows, err := j.Recall(ctx, j.did, root); {
		case err != nil:
			return nil, err
		case rows != nil && root.IsZero():
			return &Records{Rows: rows, Head: head, Patch: model.SomeKept}, nil
		case rows != nil:
			return &Records{Rows: rows, Head: head, Patch: model.SomeExported}, nil
		}
	}
	return nil, nil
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

// pay sends a whole entry, one piece at a time.
func (j *job) pay(ctx context.Context, w *watched, records *Records, debtor *control.Debtor) error {
	defer records.Close()
	basis, of := records.Head, (*model.Head)(nil)
	if records.Named {
		basis, of = debtor.Head, &records.Head
	}
	err := w.use(func(c *entry.Copy) {
		c.StandIn(records.Patch, of)
		if records.Salvaged {
			c.Spare()
		}
		c.Begin(basis, records.Signed)
	})
	for err == nil {
		var step entry.Step
		piece, now, unsent := j.sendPiece(ctx, w, records)
		if unsent != nil {
			return unsent
		}
		switch err = w.use(func(c *entry.Copy) { step = c.Settle(now) }); step {
		case entry.Done:
			if !piece.Last {
				return errOutdated
			}
			return nil
		case entry.Refetch:
			return errOutdated
		case entry.AwaitFeed:
			err = j.awaitFeed(ctx, now, piece.Basis)
		}
	}
	return err
}

func (j *job) sendPiece(ctx context.Context, w *watched, records Rows) (piece *model.Piece, _ model.Debtor, err error) {
	for !j.line.HasSpareRoom(j.host) && wait.Sleep(ctx, rereads.Most) {
		if j.places.IsWanted() { // the room may take a retention to return
			return nil, model.Debtor{}, errGaveWay
		}
	}
	passTurn, err := j.pacer.take(ctx, j.turn)
	if err != nil {
		return nil, model.Debtor{}, err
	}
	defer passTurn(0)
	if err := j.inFlight.Acquire(ctx, 1); err != nil {
		return nil, model.Debtor{}, err
	}
	defer j.inFlight.Release(1)
	if err := feed(w, records); err != nil {
		return nil, model.Debtor{}, err
	}
	beatReply, _ := j.Control.LastReply()
	j.sent.Store(true)
	now, err := j.line.SendPiece(ctx, j.host, func() (*model.Piece, model.Payload, int) {
		var stored *event.Piece
		if w.use(func(c *entry.Copy) { piece, stored = c.Cut() }) != nil {
			return nil, nil, 0
		}
		j.rows.Add(float64(piece.Rows))
		cost := entry.Cost(stored)
		passTurn(entry.Pause(cost, beatReply.DiskShare.Free, 1+int(j.others.Load())))
		payload := model.Payload(nil).AppendPiece(stored)
		j.stored += int64(len(payload))
		return piece, payload, cost
	})
	if err == nil && piece == nil {
		err = errOutgrown
	}
	return piece, now, err
}

// feed reads the rows that a copy needs for its next piece. Commits do not wait for the disk meanwhile.
func feed(w *watched, records Rows) error {
	var hungry bool
	if err := w.use(func(c *entry.Copy) { hungry = c.Hungry() }); err != nil || !hungry {
		return err
	}
	var rows []event.Row
	for !entry.Full(rows) {
		row, err := records.Next()
		if errors.Is(err, io.EOF) {
			return w.use(func(c *entry.Copy) { c.Supply(rows, true) })
		} else if err != nil {
			return err
		}
		rows = append(rows, row)
	}
	return w.use(func(c *entry.Copy) { c.Supply(rows, false) })
}

// awaitFeed returns once the account's head in the feed has reached a rev, or its debt has changed. If that takes long, it has the account checked.
func (j *job) awaitFeed(ctx context.Context, last model.Debtor, basis model.Head) error {
	moved := time.Now()
	for pause := rereads.First; last.Head.Rev < basis.Rev; pause = rereads.Next(pause) {
		wait.Sleep(ctx, pause)
		now, err := j.read(ctx)
		switch {
		case err != nil || now.Debt != last.Debt:
			return err
		case now.Head != last.Head:
			last, moved = now.Debtor, time.Now()
		case time.Since(moved) > feedPatience:
			_, err := control.Call(ctx, j.Control, control.Suspect, &control.Suspicion{Host: j.host, DIDs: []string{j.did}, Reason: errAheadOfIt.Error()})
			return cmp.Or(err, errAheadOfIt)
		}
	}
	return nil
}
