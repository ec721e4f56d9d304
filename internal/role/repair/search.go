package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/export"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/repair/policy"
)

var errUnread = errors.New("a parked commit cannot be read")

// search finds which of the commits that may be from before the account's move its host's export bears out. With no export, none is.
func (j *job) search(ctx context.Context) (*model.Search, error) {
	unsure, err := control.Call(ctx, j.config.Control, control.Unsure, &j.did)
	if err != nil {
		return nil, err
	}
	search, began := &model.Search{Question: unsure.Question}, time.Now()
	err = j.fetchInTurn(ctx, func(ctx context.Context) (err error) {
		search.Found, err = j.searchExport(ctx, unsure)
		return err
	})
	if err != nil && (!j.givesUpOnExport(err, began) || isRefused(err) && !j.past.Exhausted(time.Now())) {
		return nil, err
	}
	j.past.Searched()
	return search, nil
}

// searchExport takes the export as the host's word, like a head that it names. An imported one still bears the former host's signature.
func (j *job) searchExport(ctx context.Context, unsure *control.UnsureCommits) (found []tid.TID, err error) {
	j.stage.Store(Fetching)
	defer func(began time.Time) { j.fetching += time.Since(began) }(time.Now())
	repo, err := export.Create(j.config.Dir)
	if err != nil {
		return nil, err
	}
	defer repo.Close()
	err = j.complete(ctx, repo, func() (err error) {
		found, err = j.borneOut(ctx, unsure, policy.NewTraces(repo.Record))
		return err
	})
	return found, err
}

func (j *job) borneOut(ctx context.Context, unsure *control.UnsureCommits, traces *policy.Traces) (found []tid.TID, err error) {
	err = j.eachStored(ctx, unsure.Confirmed, func(_ control.StoredCommit, ops []event.Op) error {
		traces.Confirm(ops)
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = j.eachStored(ctx, unsure.Commits, func(c control.StoredCommit, ops []event.Op) error {
		borne, err := traces.BearOut(c.PrevData, c.Root, ops)
		if borne {
			found = append(found, c.Rev)
		}
		return err
	})
	return found, err
}

// eachStored visits those of the commits whose bytes are not gone.
func (j *job) eachStored(ctx context.Context, commits []control.StoredCommit, visit func(control.StoredCommit, []event.Op) error) (err error) {
	var payloads [][]byte
	for i, c := range commits {
		if i == 0 || c.Location != commits[i-1].Location {
			payloads, err = j.config.Stores.Read(ctx, c.Stores, []model.Location{c.Location}, rpc.Bulk)
		}
		if len(c.Stores) == 0 || errors.Is(err, extent.ErrGone) {
			continue
		} else if err != nil {
			return fmt.Errorf("%w: %w", errUnread, err)
		}
		if err := visit(c, opsAt(payloads[0], c.Index)); err != nil {
			return err
		}
	}
	return nil
}

// opsAt gives none for an event that has been erased.
func opsAt(payload model.Payload, index uint32) []event.Op {
	for range index {
		_, payload, _ = payload.Skip() // Next then fails too
	}
	stored, _, err := payload.Next()
	if err != nil {
		return nil
	}
	ev, err := event.Parse(slices.Concat(stored.Before, event.AppendSeq(nil, 1), stored.After))
	if err != nil {
		return nil
	}
	return ev.Ops
}
