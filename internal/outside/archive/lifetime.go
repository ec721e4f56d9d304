package archive

import (
	"context"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// A full bucket takes no lease, and gets room only by expiry. So it has word of the longest that any history keeps an
// event. Only the holder of the lease lowers that. Any history raises it, or else withdraws it by a deletion, which a
// full bucket allows. While it stands, no history needs an older event, so none has to be alone to delete one.

// Expiry is what a cluster's leader says of it. Each part is zero if it is not known.
type Expiry struct {
	Lifetime time.Duration
	Now      time.Time // proved
}

func (a *Archive) lifetimeName() string { return a.folder() + ".lifetime" }

// readLifetime gives 0 for one that is missing or cannot be parsed.
func (a *Archive) readLifetime(ctx context.Context) (time.Duration, error) {
	text, err := a.get(ctx, a.lifetimeName(), maxMarker)
	if err != nil && !isAbsence(err) {
		return 0, err
	}
	lifetime, _ := time.ParseDuration(string(text))
	return max(lifetime, 0), nil
}

// stateLifetime returns own if the bucket now has that. After a failure the next look tries again.
func (a *Archive) stateLifetime(ctx context.Context, own time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	found, err := a.readLifetime(ctx)
	if err != nil {
		return 0
	}
	if found == own || (found < own || a.Lease.IsHeld()) && a.Bucket.Put(ctx, a.lifetimeName(), []byte(own.String())) == nil {
		return own
	}
	if 0 < found && found < own {
		_ = a.Bucket.Delete(ctx, a.lifetimeName())
	}
	return 0
}

// DeleteOutlived needs no lease. It removes an object whose newest event is older than the bucket's lifetime, or gives ErrNotAlone.
func (a *Archive) DeleteOutlived(ctx context.Context, s *model.Segment, newest time.Time) error {
	return a.deleteOutlived(ctx, a.name(s), newest)
}

func (a *Archive) deleteOutlived(ctx context.Context, name string, newest time.Time) error {
	lifetime, err := a.readLifetime(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotAlone, err)
	}
	if now := a.Lease.Expiry().Now; lifetime == 0 || !newest.Add(lifetime).Before(now) || !a.Lease.IsOutOfReach() {
		return ErrNotAlone
	}
	return a.Bucket.Delete(ctx, name)
}
