package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/wait"
)

// recordPatience is how long a commit, and its account's later ones, wait for the records that it lacks.
const recordPatience = 10 * time.Second

// CompleteBlocks returns a commit's blocks, with the records that it lacks as far as its host gives them and they fit.
func (r *Repairer) CompleteBlocks(ctx context.Context, id model.HostID, ev *event.Event) []byte {
	ctx, cancel := context.WithTimeout(ctx, recordPatience)
	defer cancel()
	h, blocks := r.host(id), slices.Clip(ev.Blocks)
	_, present, _ := car.Sections(nil, blocks)
	for i, op := range ev.Ops {
		name, isCBOR := op.CID.CID()
		if h == nil || !isCBOR || event.Repeats(ev.Ops, i) {
			continue
		}
		if _, found := car.Find(present, op.CID); found {
			continue
		}
		var record []byte
		fetch := func(ctx context.Context) (err error) {
			record, err = r.config.Outbound.Block(ctx, h.name, ev.DID, name, string(op.Path))
			return err
		}
		err := h.call(ctx, firstTry, fetch)
		for failing := (policy.Spell{}); mayPass(err) && wait.Sleep(ctx, failing.Again(time.Now(), recordPatience)); {
			err = h.call(ctx, firstTry, fetch)
		}
		if more := append(append(car.AppendSectionHead(blocks, len(record)), name[:]...), record...); err == nil && len(more) <= event.MaxCommitBlocks {
			blocks = more
		}
	}
	return blocks
}

// mayPass reports a failure that is neither a refusal nor an answer without the record.
func mayPass(err error) bool {
	return err != nil && !isRefused(err) && !errors.Is(err, outbound.ErrNoBlock)
}
