package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// suspectFile has the keeper read all of a file. The stores find damage themselves, but in a bucket only a reader does.
var suspectFile = rpc.Method[model.ExtentID, control.None]{Name: "backfill.DoubtFile", Lane: rpc.Bulk}

// ErrUnreadable wraps the words of a store or the bucket, which are not for clients.
var ErrUnreadable = errors.New("this node cannot read some of the kept records now")

// probe finds out before a plan is given that the archive would refuse its blocks, since one client skips those.
func (l *library) probe(ctx context.Context, excerpts []excerpt) (err error) {
	reached := false
	for i := 0; i < len(excerpts) && err == nil; i++ {
		if f := excerpts[i].file; f.Archived && (!reached || f.Unheld) {
			_, err = l.read(ctx, f, 0, 1, func([]byte) error { return nil })
			reached = true
		}
	}
	return err
}

// keeperOf gives the zero value if no store is up.
func keeperOf(view *model.View) model.Node {
	if first := slices.IndexFunc(view.Nodes, func(n model.Node) bool { return n.Takes(model.Store) }); first >= 0 {
		return view.Nodes[first]
	}
	return model.Node{}
}

// inFile names the file in an error, and tells the keeper of damage.
func (l *library) inFile(ctx context.Context, f *control.PlacedFile, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, records.ErrDamaged) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, _ = suspectFile.Call(ctx, l.net, keeperOf(l.control.View()).Addr, &f.ID) // or else the next reader does
	}
	return fmt.Errorf("%w: file %d: %w", ErrUnreadable, f.ID, err)
}

func (k *Keeper) noteSuspect(_ context.Context, id *model.ExtentID) (*control.None, error) {
	k.suspect.Store(*id, true)
	return &control.None{}, nil
}
