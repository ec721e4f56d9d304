package sequencer

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func (o *leadership) importSettings(ctx context.Context, settings *control.Import) (*control.Crawled, error) {
	result, err := o.commit(ctx, &state.Command{Import: settings})
	if err != nil {
		return nil, err
	}
	return &control.Crawled{Added: result.Added}, nil
}
