package archive

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
)

// A copy of the prefix has the same marker. So each store writes a new stamp when it
// starts, and nodes that then read different stamps are not looking at the same place.
const (
	stampName = "driftwood.stamp"
	noStamp   = 1
)

func (a *Archive) stamp(ctx context.Context) error {
	return a.Bucket.Put(ctx, stampName, fmt.Appendf(nil, "%016x\n", rand.Uint64()))
}

// readStamp sums what the prefix shows. Keys that may only get cannot tell a missing object from a fault, so none are told apart.
func (a *Archive) readStamp(ctx context.Context) uint64 {
	text, err := a.Bucket.Get(ctx, stampName, 0, maxMarker)
	if err != nil {
		return noStamp
	}
	sum := fnv.New64()
	_, _ = sum.Write(text) // it never fails
	return sum.Sum64()
}
