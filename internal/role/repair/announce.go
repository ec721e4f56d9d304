package repair

import (
	"context"
	"fmt"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/repair/policy"
)

// fetchHead is the finding for a host that gives no export. A signed head is then enough, and a parked commit is one.
func (j *job) fetchHead(ctx context.Context) (model.Finding, error) {
	if a := &j.facts.Current; a.Parked > 0 {
		return model.Finding{Kind: model.Resynced, Basis: a.Basis(), Head: model.Head{Rev: max(j.facts.Answer.Rev, a.ParkedRev)}}, nil
	}
	var block []byte
	err := j.call(ctx, j.attempt(), func(ctx context.Context) error {
		_, named, err := j.config.Outbound.LatestCommit(ctx, j.name, j.did)
		if err == nil {
			block, err = j.config.Outbound.Block(ctx, j.name, j.did, named, "")
		}
		return err
	})
	if err != nil {
		return model.Finding{}, fmt.Errorf("the host gives neither an export nor its head, so the account waits for its next commit: %w", err)
	}
	commit, malformed := verify.ParseCommit(block)
	switch basis := &j.facts.Current; {
	case malformed != nil:
		return model.Finding{}, fmt.Errorf("getBlocks: %w", malformed)
	case !policy.Advances(basis, commit.Head):
		return j.imported(commit.Head)
	default:
		if err := j.config.Verifier.Commit(&commit, j.did, basis.Identity.Key, j.config.Control.Now()); err != nil {
			return model.Finding{}, fmt.Errorf("the host's head does not verify: %w", err)
		}
	}
	return j.resynced(commit.Head, block), nil
}

func (j *job) resynced(head verify.Head, block []byte) model.Finding {
	return model.Finding{
		Kind: model.Resynced, Basis: j.facts.Current.Basis(), Head: model.Head{Rev: head.Rev, Commit: head.Commit, Root: head.Root},
		Frame: model.Payload(nil).Append(event.NewSync(j.did, head.Rev, block), j.config.Control.Now()),
	}
}
