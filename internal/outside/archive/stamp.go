package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"driftwood.example/driftwood/internal/outside/bucket"
)

// A copy of the prefix has the same marker. So each store writes a new stamp when it
// starts, and nodes that then read different stamps are not looking at the same place.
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

// stamp writes it once. It then tries to create it again, which shows whether the server has conditional writes.
func (a *Archive) stamp(ctx context.Context, own *stamper) error {
	if !own.written {
		own.text = fmt.Appendln(nil, rand.Int64())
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

// readNumber gives noStamp for any failure, since keys that may only get cannot tell a missing object from a fault.
func (a *Archive) readNumber(ctx context.Context, name string) uint64 {
	text, _ := a.Bucket.Get(ctx, name, 0, maxMarker)
	number, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 63)
	if err != nil {
		return noStamp
	}
	return max(number, noStamp)
}
