package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/export"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/repair/entries"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/internal/system/wait"
)

// This file gives exports to package entries: those that a resync has verified, and others that it asks for.

// newExport returns an empty repository that keeps its records.
func (r *Repairer) newExport() (*export.Repo, error) {
	repo, err := export.Create(r.config.Dir)
	if err != nil {
		return nil, err
	}
	repo.Keep(r.hasRoom)
	return repo, nil
}

// hasRoom leaves a store on the same disk its workspace, and the sequencer its reserve.
func (r *Repairer) hasRoom() bool {
	usage, err := vfs.Default.GetDiskUsage(r.config.Dir)
	total := int64(usage.TotalBytes)
	return err == nil && int64(usage.AvailBytes) > volume.Reserve(total)+2*model.Workspace(total)
}

// offered is an export that outlives its resync.
type offered struct {
	*export.Repo
	repairer *Repairer
}

func (o offered) Records(ctx context.Context) (list *export.List, err error) {
	err = holding(ctx, o.repairer.walkSlots, func() error {
		return walking(ctx, o.Repo, func() error { list, err = o.List(); return err })
	})
	return list, err
}

// offer must come before a resync's download. Its result stands in for the repository's Close.
func (j *job) offer(repo *export.Repo) func() {
	if j.config.Entries == nil {
		return func() { _ = repo.Close() } // its files have no names
	}
	take := j.config.Entries.Expect(j.id, j.did)
	return func() { take(offered{repo, j.Repairer}) }
}

// FetchRecords is an entries.Fetch. It shares every limit with resyncs. Since any #sync
// can call for it, even a small export counts against its host's total, and waits for that.
func (r *Repairer) FetchRecords(ctx context.Context, id model.HostID, debtor *control.Debtor, failedBefore bool) (_ *entries.Records, err error) {
	h := r.host(id)
	if h == nil {
		return nil, errors.New("this node no longer reads the host")
	}
	if debtor.Head.Rev == 0 {
		return nil, cmp.Or(h.seekHead(ctx, debtor.DID), errors.New("its head was not known"))
	}
	for r.totals.isOver(ctx, h.largeTotal()) && wait.Sleep(ctx, mostRest) {
	}
	var list *export.List
	var formerKey bool
	fetch := func(large bool) error {
		j := newJob(h, debtor.DID)
		j.past.Large, j.facts.Current.Identity = j.past.Large || large, debtor.Identity
		return j.inTurn(ctx, attempt(failedBefore), func() error {
			list, formerKey, err = j.listExport(ctx, debtor.Head)
			if j.lane != j.largeSlots {
				r.totals.charge(h.largeTotal(), j.fetched.Load())
			}
			return err
		})
	}
	if err = fetch(false); errors.Is(err, errLargeWaits) {
		err = fetch(true)
	}
	searched := true
	if err == nil && debtor.Kept {
		searched, err = r.salvage(ctx, debtor.DID, list)
	}
	if err != nil && debtor.Returned && debtor.Patched < model.SomeExported && h.standsStill(ctx, debtor, h.headOrRev(ctx, debtor.DID, h.call)) {
		err = fmt.Errorf("%w; %w", err, entries.ErrUnchanged)
	}
	if err != nil {
		return nil, err
	}
	records, feed := entries.Exported(list), debtor.Head
	if debtor.Returned && list.Head.Rev > feed.Rev && list.Head.Commit != feed.Commit && list.Head.Commit != debtor.Copied.Commit {
		h.recordAhead(ctx, debtor, list.Head.Rev)
	}
	if !searched {
		records.Patch = model.SomeUnsalvaged
		return records, nil
	}
	// No event leads back to the head of a host that has rewound, or from a rev that a host has made up for its list.
	behind := debtor.Rewound && list.Head.Rev <= feed.Rev || feed.Root.IsZero() && list.Head.Rev < feed.Rev
	// None leads on to a head that a former key has signed, or that was imported while the host's list had an older one.
	ahead := list.Head.Rev > feed.Rev && (formerKey || feed.Root.IsZero() && list.Head.Commit == debtor.Copied.Commit)
	records.Named = (behind || ahead) && records.Head != feed && h.names(ctx, debtor.DID, list.Head.Commit)
	if records.Named && debtor.Rewound { // the debt stays, since only its retries would notice that the host is back
		records.Patch = model.SomeAnew
	}
	return records, nil
}

// salvage takes the records that a host has lost from those that the relay keeps, and reports whether a later search can add none.
// If the list itself fails, it is closed.
func (r *Repairer) salvage(ctx context.Context, did string, list *export.List) (searched bool, _ error) {
	if list.Missing == 0 || r.config.Salvage == nil {
		return true, nil
	}
	var unread error
	if err := list.Complete(func(offer func([]byte)) { unread = r.config.Salvage(ctx, did, offer) }); err != nil || ctx.Err() != nil {
		return false, errors.Join(fmt.Errorf("seeking the records that the host's export lacks: %w", cmp.Or(err, ctx.Err())), list.Close())
	}
	return unread == nil || list.Missing == 0, nil
}

// names reports whether the host gives a commit as an account's head.
func (h *host) names(ctx context.Context, did string, commit cid.CID) bool {
	var named cid.CID
	return h.call(ctx, firstTry, func(ctx context.Context) (err error) {
		_, named, err = h.config.Outbound.LatestCommit(ctx, h.name, did)
		return err
	}) == nil && named == commit
}

// recordAhead bars a recall of kept rows until the feed has reached a rev that the host has shown.
func (h *host) recordAhead(ctx context.Context, debtor *control.Debtor, rev tid.TID) {
	if rev > debtor.Ahead && h.config.Control.View().Reached(model.Version9) {
		_ = h.suspectBehind(ctx, debtor.DID, rev) // or else after the next fetch
	}
}

func (h *host) suspectBehind(ctx context.Context, did string, named tid.TID) error {
	const why = "its host has a head that its stream has not brought"
	_, err := control.Call(ctx, h.config.Control, control.Suspect, &control.Suspicion{Host: h.id, DIDs: []string{did}, Reason: why, Named: named})
	return err
}

// seekHead does for one account what a sweep would, if its host's list had that with a head.
func (h *host) seekHead(ctx context.Context, did string) error {
	account, err := h.account(ctx, did)
	answer := policy.Answer{Status: model.Absent}
	if err == nil && h.isHome(&account) {
		err = h.call(ctx, retry, func(ctx context.Context) (err error) { answer, err = h.ask(ctx, &account); return err })
	}
	if err != nil {
		return err
	}
	if !policy.Suspect(&account, answer, model.Host{Name: h.name, Added: h.added}) {
		err = h.noteListed([]entry{{ours: account, listed: answer}})
	} else if account.Mark == 0 {
		err = h.suspectBehind(ctx, did, 0)
	}
	return err
}

// listArrival takes an export that the present key has not signed. An account that has moved in with such a head, and has none here,
// is listed at it, since no #sync can carry it. Its records are then owed like any quiet account's.
func (j *job) listArrival(repo *export.Repo) error {
	a, named := &j.facts.Current, j.facts.Answer
	if head, _ := repo.Head(); a.Head.Rev != 0 || a.Listed.Rev != 0 || a.Parked > 0 || head.Commit != named.Commit {
		return nil
	}
	return j.noteListed([]entry{{ours: *a, listed: named}})
}

// listExport may give a list that lacks some records.
func (j *job) listExport(ctx context.Context, relayed model.Head) (_ *export.List, formerKey bool, _ error) {
	if relayed.Root.IsZero() {
		if err := j.confirmListed(ctx, j.did); err != nil {
			return nil, false, err
		}
	}
	repo, err := j.newExport()
	if err != nil {
		return nil, false, err
	}
	defer repo.Close()
	if j.importing { // an entry would hold the memory for hours
		repo.Borrow(j.importMemory)
	}
	repo.Trusted = relayed.Commit // a new host may serve it under the old key
	var since tid.TID
	for range maxRounds {
		if err := j.download(ctx, repo, since); err != nil {
			return nil, false, err
		}
		head, hasHead := repo.Head()
		if _, _, err = j.verify(ctx, repo); errors.Is(err, verify.ErrSignature) && j.signedFormerly(ctx, repo, relayed) {
			repo.Trusted, formerKey = head.Commit, true
			_, _, err = j.verify(ctx, repo)
		}
		if !errors.Is(err, export.ErrIncomplete) || hasHead && head.Rev == since {
			break
		}
		since = cmp.Or(head.Rev, relayed.Rev)
	}
	if err != nil && !errors.Is(err, export.ErrRecordsMissing) {
		return nil, false, fmt.Errorf("the host's export does not verify: %w", err)
	}
	list, err := offered{repo, j.Repairer}.Records(ctx)
	return list, formerKey, err
}

// signedFormerly reports whether an export is signed with a key that the account has had, as after a move with no write since.
// Such a key may have been stolen, so it counts only for a rev of its own time, that the present host names, while the relay has verified no later head.
// Once it has verified any other, in the feed or in an export, the key counts only if the account left it behind at another host.
func (j *job) signedFormerly(ctx context.Context, repo *export.Repo, relayed model.Head) bool {
	head, _ := repo.Head()
	if j.config.AuditLog == nil || !directory.IsPLC(j.did) || !j.names(ctx, j.did, head.Commit) || j.awaitSpareLookup(ctx, control.Spare{Own: true}) != nil {
		return false
	}
	debts, err := control.Call(ctx, j.config.Control, control.Debts, &control.DebtsRequest{DIDs: []string{j.did}})
	if err != nil {
		return false
	}
	var verified tid.TID
	if exported := cmp.Or(debts.Debtors[0].Exported, debts.Debtors[0].Copied); exported.Commit != head.Commit {
		verified = exported.Rev
	}
	if !relayed.Root.IsZero() {
		verified = max(verified, relayed.Rev)
	}
	auditLog, _ := j.config.AuditLog(ctx, j.did) // without it, the export is tried again
	for key, former := range auditLog.FormerKeys {
		mayCount := j.name == auditLog.Present.Host && (verified == 0 || former.Host != j.name)
		if mayCount && max(head.Rev, verified).Time().UnixMilli() <= former.Until && repo.CheckCommit(j.did, key, j.config.Verifier, j.config.Control.Now()) == nil {
			return true
		}
	}
	return false
}
