package repair

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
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
		err := h.call(ctx, fetch)
		for isHostTrouble(err) && ctx.Err() == nil { // the host's gate makes the pause
			err = h.call(ctx, fetch)
		}
		if more := append(append(car.AppendSectionHead(blocks, len(record)), name[:]...), record...); err == nil && len(more) <= event.MaxCommitBlocks {
			blocks = more
		}
	}
	return blocks
}
