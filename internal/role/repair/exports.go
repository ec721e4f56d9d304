package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/atproto/export"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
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
	if j.config.Entries == nil || !j.config.Control.View().Reached(model.Version6) {
		return func() { _ = repo.Close() } // its files have no names
	}
	take := j.config.Entries.Expect(j.id, j.did)
	return func() { take(offered{repo, j.Repairer}) }
}

// FetchRecords is an entries.Fetch. It shares every limit with resyncs. Since any #sync
// can call for it, even a small export counts against its host's total, and waits for that.
func (r *Repairer) FetchRecords(ctx context.Context, id model.HostID, debtor *control.Debtor, failedBefore bool) (list *export.List, err error) {
	h := r.host(id)
	if h == nil {
		return nil, errors.New("this node no longer reads the host")
	}
	for h.largeDebt() > 0 && wait.Sleep(ctx, mostRest) {
	}
	fetch := func(large bool) error {
		j := newJob(h, debtor.DID)
		j.past.Large, j.facts.Current.Identity = j.past.Large || large, debtor.Identity
		return j.inTurn(ctx, attempt(failedBefore), func() error {
			if list, err = j.listExport(ctx, debtor.Head); j.lane != j.largeSlots {
				j.largeBytes().ReserveN(time.Now(), int(j.fetched.Load()))
			}
			return err
		})
	}
	if err = fetch(false); errors.Is(err, errLargeWaits) {
		err = fetch(true)
	}
	return list, err
}

func (j *job) listExport(ctx context.Context, relayed model.Head) (*export.List, error) {
	repo, err := j.newExport()
	if err != nil {
		return nil, err
	}
	defer repo.Close()
	if j.importing { // an entry would hold the memory for hours
		repo.Borrow(j.importMemory)
	}
	repo.Trusted = relayed.Commit // a new host may serve it under the old key
	var since tid.TID
	for range maxRounds {
		if err := j.download(ctx, repo, since); err != nil {
			return nil, err
		}
		head, hasHead := repo.Head()
		if _, _, err = j.verify(ctx, repo); !errors.Is(err, export.ErrIncomplete) || hasHead && head.Rev == since {
			break
		}
		since = cmp.Or(head.Rev, relayed.Rev)
	}
	if err != nil {
		return nil, fmt.Errorf("the host's export does not verify: %w", err)
	}
	return offered{repo, j.Repairer}.Records(ctx)
}
