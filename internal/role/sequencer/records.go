package sequencer

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
)

const recordsTimeout = 20 * time.Second

// records implements upkeep.Records.
type records struct {
	*leading.Term
	reader *extent.Reader
}

func (r records) Read(at model.Location) (model.Payload, error) {
	ctx, cancel := context.WithTimeout(r.Ctx, recordsTimeout)
	defer cancel()
	payloads, err := r.reader.Read(ctx, r.State.StoresOf(at.Extent), []model.Location{at}, rpc.Bulk)
	if err != nil {
		return nil, err
	}
	return payloads[0], nil
}

func (r records) Write(e model.Extent, payloads []model.Payload) (locations []model.Location, err error) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(r.Ctx, recordsTimeout)
	defer cancel()
	var issued atomic.Bool
	writer := extent.NewWriter(r.Net, r.Control, func(context.Context, []model.NodeID) (model.Extent, error) {
		if issued.Swap(true) {
			return model.Extent{}, control.ErrNoStores
		}
		return e, nil
	}, recordsTimeout, slog.New(slog.DiscardHandler))
	running.Go(func() { _ = writer.Run(ctx) }) // each append fails with its error
	var appends []*extent.Pending
	for _, payload := range payloads {
		appends = append(appends, writer.Append(payload))
	}
	for _, pending := range appends {
		at, err := pending.Wait(ctx)
		if err != nil {
			return nil, err
		}
		locations = append(locations, at)
	}
	return locations, nil
}
