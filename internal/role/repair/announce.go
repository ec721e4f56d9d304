package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// releaseParked puts a #sync at the start of each run of parked commits up to a rev, so that the
// rest go out as commits. It reports whether the account has reached the rev, or the stream may yet bring it there.
func (j *job) releaseParked(ctx context.Context, through tid.TID) (released bool, err error) {
	basis := &j.facts.Current
	for basis.Head.Rev < through {
		first, err := control.Call(ctx, j.config.Control, control.FirstParked, &j.did)
		switch {
		case err != nil:
			return false, err
		case first.Head.Rev == 0:
			return released, nil
		case first.Head.Rev > through:
			return false, nil
		}
		block, err := j.readParked(ctx, first)
		if err != nil {
			return false, fmt.Errorf("reading a held commit: %w", err)
		}
		finding := j.resynced(first.Head, block)
		if basis.ParkedRev < through {
			finding.Basis.Mark = 0 // the mark stays, in case the stream never brings the rest
		}
		after, err := j.conclude(ctx, finding)
		if err != nil || after.Head.Rev < first.Head.Rev || after.Identity != basis.Identity {
			return true, err
		}
		basis.Head, released = after.Head, true
	}
	return released, nil
}

// readParked returns the signed block of a parked commit.
func (j *job) readParked(ctx context.Context, parked *control.ParkedCommit) ([]byte, error) {
	payloads, err := j.config.Payloads.Read(ctx, parked.Stores, []model.Location{parked.Location}, rpc.Bulk)
	if err != nil {
		return nil, err
	}
	var stored model.StoredEvent
	rest := model.Payload(payloads[0])
	for range parked.Index + 1 {
		if stored, rest, err = rest.Next(); err != nil {
			return nil, err
		}
	}
	ev, err := event.Parse(slices.Concat(stored.Before, event.AppendSeq(nil, 1), stored.After))
	if err != nil {
		return nil, err
	}
	return car.FindBlock(ev.Blocks, parked.Head.Commit)
}

// fetchHead is the finding for a host that gives no export. Its signed head is then enough.
func (j *job) fetchHead(ctx context.Context) (model.Finding, error) {
	var blocks []byte
	var named cid.CID
	err := j.call(ctx, func(ctx context.Context) (err error) {
		if _, named, err = j.config.Outbound.LatestCommit(ctx, j.name, j.did); err == nil {
			blocks, err = j.config.Outbound.Block(ctx, j.name, j.did, named)
		}
		return err
	})
	if err != nil {
		return model.Finding{}, fmt.Errorf("the host gives neither an export nor its head, so the account waits for its next commit: %w", err)
	}
	block, absent := car.FindBlock(blocks, named)
	commit, malformed := verify.ParseCommit(block)
	switch basis := &j.facts.Current; {
	case absent != nil || malformed != nil:
		return model.Finding{}, fmt.Errorf("getBlocks: %w", errors.Join(absent, malformed))
	case commit.Head.Rev <= basis.Head.Rev:
		return j.imported(commit.Head), nil
	default:
		if err := j.config.Verifier.Commit(&commit, j.did, basis.Identity.Key, time.Now()); err != nil {
			return model.Finding{}, fmt.Errorf("the host's head does not verify: %w", err)
		}
	}
	return j.resynced(modelHead(commit.Head), block), nil
}

func modelHead(head verify.Head) model.Head {
	return model.Head{Rev: head.Rev, Commit: head.Commit, Root: head.Root}
}

func (j *job) resynced(head model.Head, block []byte) model.Finding {
	return model.Finding{
		Kind: model.Resynced, Basis: j.facts.Current, Head: head,
		Frame: model.Payload(nil).Append(event.NewSync(j.did, head.Rev, block), time.Now()),
	}
}
