package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
)

// A server may apply a write long after the client has given it up, and so bring back a segment that was erased. Where it
// has conditional writes, an upload only creates its object. It then fails on the segment itself, or on a plug in its place.

const (
	checkStep  = 8 << 20
	checkedEnd = 4096
)

var errOtherBytes = errors.New("it came back with other bytes than were written")

// Upload returns once the bucket is known to have the same bytes. Since reading is dear, it reads
// only their end back from a bucket that has shown that it checks them itself. That proves who answered.
// It reports whether a try may still arrive.
func (a *Archive) Upload(ctx context.Context, s *model.Segment, file []byte) (unsettled bool, err error) {
	conditional, err := a.isConditional(ctx)
	if err != nil {
		return false, err
	}
	from := 0
	if a.refusesDamage.Load() || a.Bucket.RefusesDamage(ctx, a.folder()+bucket.Probe) {
		a.refusesDamage.Store(true)
		from = max(len(file)-checkedEnd, 0)
	}
	if !conditional {
		before := a.Bucket.Unanswered()
		err = a.overwrite(ctx, s, file, from)
		return a.Bucket.Unanswered() > before, err
	}
	atOnce, err := a.Bucket.Create(ctx, a.name(s), file)
	if err == nil {
		err = a.compare(ctx, s, file, from)
	} else if errors.Is(err, bucket.ErrExists) {
		if err = a.compare(ctx, s, file, 0); errors.Is(err, errOtherBytes) || isAbsence(err) {
			err = a.overwrite(ctx, s, file, from)
		}
	}
	return !atOnce || err != nil, err
}

func (a *Archive) overwrite(ctx context.Context, s *model.Segment, file []byte, checkFrom int) error {
	if err := a.Bucket.Put(ctx, a.name(s), file); err != nil {
		return err
	}
	return a.compare(ctx, s, file, checkFrom)
}

func (a *Archive) compare(ctx context.Context, s *model.Segment, file []byte, offset int) error {
	for want := range slices.Chunk(file[offset:], checkStep) {
		got, err := a.readRange(ctx, s, uint32(offset), uint32(len(want)))
		if err != nil {
			return err
		}
		if !bytes.Equal(got, want) {
			return fmt.Errorf("%s%s: %w", a.Bucket, a.name(s), errOtherBytes)
		}
		offset += len(want)
	}
	return nil
}

// conditionTries outlast a passing fault, and end for a server that refuses the condition.
const conditionTries = 4

// isConditional creates one object over and over, which shows whether the server refuses that.
func (a *Archive) isConditional(ctx context.Context) (bool, error) {
	if known := a.conditional.Load(); known != nil {
		return *known, nil
	}
	name, refuses := a.folder()+bucket.Probe, false
	for try := 0; try < conditionTries && !refuses; try++ {
		_, err := a.Bucket.Create(ctx, name, []byte(bucket.Probe))
		refuses = errors.Is(err, bucket.ErrExists)
		if err != nil && !refuses {
			if err := a.Bucket.Put(ctx, name, []byte(bucket.Probe)); err != nil { // so the condition is not to blame
				return false, err
			}
		}
	}
	a.conditional.Store(&refuses)
	return refuses, nil
}

// Plug puts an empty object where a retired segment was, and reports whether that stops its late uploads. It gives bucket.ErrExists if one has come first.
func (a *Archive) Plug(ctx context.Context, s *model.Segment) (stopped bool, err error) {
	if conditional, err := a.isConditional(ctx); !conditional {
		return false, err
	} else if !a.Lease.Allows() {
		return false, ErrNotAlone
	}
	_, err = a.Bucket.Create(ctx, a.name(s), nil)
	return err == nil, err
}
