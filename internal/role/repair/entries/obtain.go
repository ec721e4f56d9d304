package entries

import (
	"cmp"
	"context"
	"errors"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// This file decides what an entry is cut from: the host's export, or else the rows that the relay has kept.

var errOffline = errors.New("the host has no stream")

// obtain gives a whole export or, once that keeps failing, a patch that consumers have not had.
func (j *job) obtain(ctx context.Context, debtor *control.Debtor, past *attempts) (*Records, error) {
	records, err := j.fetch(ctx, j.host, debtor, past.fetches > 0)
	if err == nil && records.Patch == 0 {
		return records, nil
	}
	mayPatch := past.fetches >= patientFetches
	noExport, unchanged := err != nil, errors.Is(err, ErrUnchanged) || err == nil && records.Head.Rev == debtor.Head.Rev
	rootsOf := func(d *control.Debtor) []cid.CID { return past.recallable(d, noExport, unchanged) }
	var roots []cid.CID
	if mayPatch {
		roots = rootsOf(debtor)
	}
	if err == nil {
		if records.Patch == model.SomeUnsalvaged { // a sync would end the rows that may yet complete it, and no recall can read them
			roots = nil
		} else if debtor.Missed || records.Named {
			records.Patch = model.SomeAnew
		}
		if mayPatch && len(roots) == 0 && records.Patch > debtor.Patched {
			return records, nil
		}
		err = errors.Join(errPatched, records.Close())
	}
	if len(roots) == 0 {
		return nil, err
	}
	records, unread := j.recall(ctx, debtor.Cause, rootsOf)
	past.keptNone = records == nil && (unread == nil || errors.Is(err, errPatched))
	if records == nil {
		return nil, errors.Join(err, unread)
	}
	return records, nil
}

// recallable gives the roots by which to recall an account's kept rows, in turn. The zero one takes those that a pause has hidden, with no proof.
// Unchanged says that the host names no later head than the feed has.
func (past attempts) recallable(d *control.Debtor, noExport, unchanged bool) (roots []cid.CID) {
	if !d.Kept || d.Unsettled || d.Rewound && !d.Tracked || d.Patched >= model.SomeExported || past.keptNone && past.cause == d.Cause {
		return nil
	}
	paused, brokeOff := d.Returned && unchanged && !d.Unproved, d.Tracked && d.Entry != 0 && (unchanged || !d.Returned)
	if root := cmp.Or(d.Copied.Root, d.Head.Root); noExport && !root.IsZero() && (paused || brokeOff || d.Unproved || d.Spared) {
		roots = append(roots, root)
	}
	if paused && d.Patched < model.SomeKept {
		roots = append(roots, cid.CID{})
	}
	return roots
}

func (past attempts) recallableOffline(d *control.Debtor) []cid.CID {
	if !d.Tracked {
		return nil
	}
	return past.recallable(d, true, true)
}

// recallAndPay is fetchAndPay for a host that has no stream.
func (j *job) recallAndPay(ctx context.Context, debtor *control.Debtor, past *attempts) error {
	w := j.copies.watch(j.hosted)
	_, err := w.while(ctx, func(ctx context.Context) error {
		records, err := j.recall(ctx, debtor.Cause, past.recallableOffline)
		if past.keptNone = records == nil && err == nil; records == nil {
			return cmp.Or(err, errOffline)
		}
		return j.pay(ctx, w, records, debtor)
	})
	return err
}

// recall goes by the account as it is now, since a fetch may have taken long. It gives nil with no error only if the head stood still meanwhile.
func (j *job) recall(ctx context.Context, cause model.Seq, rootsOf func(*control.Debtor) []cid.CID) (*Records, error) {
	before, err := j.read(ctx)
	if err != nil {
		return nil, err
	}
	roots := rootsOf(before)
	if before.Cause != cause || len(roots) == 0 {
		return nil, errOutdated
	}
	if records, err := j.recallBy(ctx, before, roots); records != nil || err != nil {
		return records, err
	}
	after, err := j.read(ctx)
	if err == nil && after.Head != before.Head {
		err = errOutdated
	}
	return nil, err
}

// recallBy gives the rows of the first root that has any, or nil. Those that make up the head's tree are as good as an export's.
func (j *job) recallBy(ctx context.Context, debtor *control.Debtor, roots []cid.CID) (*Records, error) {
	for _, root := range roots {
		switch rows, err := j.Recall(ctx, j.did, root); {
		case err != nil:
			return nil, err
		case rows != nil && root.IsZero():
			return &Records{Rows: rows, Head: debtor.Head, Patch: model.SomeKept}, nil
		case rows != nil: // a host that has gone back is to be asked again
			return &Records{Rows: rows, Head: debtor.Head, Patch: model.SomeExported, Whole: !debtor.Rewound && j.Control.View().Reached(model.Version9)}, nil
		}
	}
	return nil, nil
}
