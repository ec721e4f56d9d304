package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/outside/bucket"
)

// A copy of the prefix has the same marker. So each store writes a new stamp when it
// starts, and nodes that then read different stamps are not looking at the same place.
// Stamps only rise, so a copy that was left behind has a lower one than the state's uploads met.
const (
	stampName = "driftwood.stamp"
	noStamp   = 1
)

// conditionTries outlast a passing fault, and end for a server that refuses the condition.
const conditionTries = 8

// stamper is a store's own stamp.
type stamper struct {
	text    []byte
	written bool
	tries   int
}

// stamp writes it once, above another. It then tries to create it again, which shows whether the server has conditional writes.
func (a *Archive) stamp(ctx context.Context, own *stamper, above uint64) error {
	if !own.written {
		own.text = fmt.Appendln(nil, max(above, uint64(max(time.Now().UnixNano(), 0)))+1+rand.Uint64N(1e9))
		if err := a.Bucket.Put(ctx, stampName, own.text); err != nil {
			return err
		}
		own.written, own.tries = true, conditionTries
	}
	if own.tries > 0 {
		_, err := a.Bucket.Create(ctx, stampName, own.text)
		a.conditional.Store(errors.Is(err, bucket.ErrExists))
		if own.tries--; err == nil || a.conditional.Load() {
			own.tries = 0
		}
	}
	return nil
}

// readStamp gives noStamp for any failure, since keys that may only get cannot tell a missing object from a fault.
func (a *Archive) readStamp(ctx context.Context) uint64 {
	text, _ := a.Bucket.Get(ctx, stampName, 0, maxMarker)
	stamp, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 63)
	if err != nil {
		return noStamp
	}
	return max(stamp, noStamp)
}

// upToDate refuses a prefix that has neither the stamp of the state's uploads nor the newest of them.
// Either alone may be the right prefix, after a late write or with a lost object.
func (a *Archive) upToDate(ctx context.Context, stamp, uploadedAt uint64) error {
	if stamp >= uploadedAt {
		return nil
	}
	found, err := a.readMarker(ctx)
	if err == nil && found.Stamp >= uploadedAt {
		return nil
	}
	witnesses, err := a.State.Witnesses(ctx)
	if err == nil && len(witnesses) > 0 {
		_, err = a.Bucket.Get(ctx, a.name(&witnesses[len(witnesses)-1]), 0, 1)
	}
	if errors.Is(err, bucket.ErrNotFound) {
		return fmt.Errorf("%s is an old copy of the archive, without its newest segments: correct --archive and the endpoint or, if they are lost for good, write %s with %s", a.Bucket, markerName, a.marker(found.ID, uploadedAt))
	}
	return err
}
