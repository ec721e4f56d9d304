package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/export"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/repair/policy"
)

const (
	maxRounds = 12
	// A head is recent if the round that proved it took less than this. Few
	// commits can be parked, so an older one may have none left to chain from it.
	recent = 2 * time.Second
)

// resync fetches the repository, in the lane for its size, and reports what it proves.
func (j *job) resync(ctx context.Context) error {
	j.stage.Store(Queued)
	var finding model.Finding
	err := j.fetches.pass(ctx, func() error {
		lane, err := j.enterLane(ctx, j.past.Large)
		if err != nil {
			return err
		}
		defer lane.leave()
		finding, err = j.fetch(ctx, lane)
		j.past.Large = j.fetched.Load() > smallExport
		return err
	})
	if err != nil {
		return err
	}
	return j.conclude(ctx, finding)
}

func (j *job) fetch(ctx context.Context, lane *lane) (model.Finding, error) {
	// The queue may have been long enough for the gap to close.
	if err := j.reread(ctx); err != nil {
		return model.Finding{}, err
	}
	if j.facts.Now = time.Now(); policy.Judge(&j.facts).Action != policy.Resync {
		return model.Finding{}, errors.New("the account changed while it waited to be fetched")
	}
	j.stage.Store(Fetching)
	defer func(began time.Time) { j.fetching = time.Since(began) }(time.Now())
	repo, err := export.Create(j.config.Dir)
	if err != nil {
		return model.Finding{}, err
	}
	defer repo.Close()
	return j.complete(ctx, repo, lane)
}

// complete adds replies until one recent root is whole.
func (j *job) complete(ctx context.Context, repo *export.Repo, lane *lane) (finding model.Finding, err error) {
	var since tid.TID
	for range maxRounds {
		began := time.Now()
		if err = j.download(ctx, repo, lane, since); err != nil {
			break
		}
		head, hasHead := repo.Head()
		if hasHead && !j.facts.Answer.ReachedBy(head) {
			return model.Finding{}, errors.New("the host's export is older than the head that it named")
		}
		if hasHead && head.Rev <= j.facts.Current.Head.Rev {
			return j.imported(head), nil
		}
		var proved model.Finding
		if proved, err = j.prove(ctx, repo); err == nil {
			if finding = proved; time.Since(began) < recent {
				break
			}
		} else if !errors.Is(err, export.ErrIncomplete) || (hasHead && head.Rev == since) {
			break
		}
		// A write during a download can replace even the commit block.
		since = cmp.Or(head.Rev, j.facts.Answer.Rev)
	}
	if finding.Kind == model.Resynced {
		return finding, nil // a proved head is good even if the next round failed
	}
	return finding, err
}

// imported is the finding when a host made up a new rev for an old commit.
func (j *job) imported(head verify.Head) model.Finding {
	if head.Commit == j.facts.Current.Head.Commit {
		return model.Finding{Kind: model.InStep, Basis: j.facts.Basis}
	}
	return model.Finding{Kind: model.HostRewound, Basis: j.facts.Current}
}

func (j *job) prove(ctx context.Context, repo *export.Repo) (model.Finding, error) {
	basis := &j.facts.Current
	head, block, err := repo.Verify(ctx, j.did, basis.Identity.Key, j.config.Verifier, time.Now())
	if errors.Is(err, verify.ErrSignature) {
		if fresh, failed := j.lookUp(ctx, j.did); failed == nil && fresh.Host == j.name {
			basis.Identity = *fresh
			head, block, err = repo.Verify(ctx, j.did, fresh.Key, j.config.Verifier, time.Now())
		}
	}
	if errors.Is(err, verify.ErrSignature) {
		j.past.BadSigning = policy.Signing{Commit: j.facts.Answer.Commit, Key: basis.Identity.Key}
	}
	if err != nil {
		return model.Finding{}, fmt.Errorf("the host's export does not verify: %w", err)
	}
	return model.Finding{
		Kind: model.Resynced, Basis: *basis,
		Head:  model.Head{Rev: head.Rev, Commit: head.Commit, Root: head.Root},
		Frame: model.Payload(nil).Append(event.NewSync(j.did, head.Rev, block), time.Now()),
	}, nil
}
