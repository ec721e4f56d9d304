package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
)

// Stamp is a random number that a store has written. A copy of the prefix has the same
// marker, but not a stamp that was written since. So a node that finds it looks at the same place.
type Stamp struct {
	Store  model.NodeID
	Number uint64
}

func (a *Archive) stampName(s Stamp) string { return fmt.Sprint(a.folder(), ".stamp-", s.Store) }

func (s Stamp) text() []byte { return fmt.Appendln(nil, s.Number) }

// Stamp writes a new one if this process has none yet, or with renew. Without renew, an
// earlier process's will do in a bucket that takes no write: only a sweep gives a full one room.
func (a *Archive) Stamp(ctx context.Context, self model.NodeID, renew bool) (Stamp, error) {
	s := Stamp{Store: self}
	var unwritten error
	if renew || !a.stamped.Load() {
		s.Number = rand.Uint64()
		if unwritten = a.Bucket.Put(ctx, a.stampName(s), s.text()); unwritten == nil || renew {
			a.stamped.CompareAndSwap(false, unwritten == nil)
			return s, unwritten
		}
	}
	text, err := a.get(ctx, a.stampName(s), maxMarker)
	if err == nil {
		_, err = fmt.Sscan(string(text), &s.Number)
	}
	if err != nil {
		a.stamped.Store(false)
		return s, errors.Join(unwritten, err)
	}
	return s, nil
}

// HasStamp fails if it cannot find out.
func (a *Archive) HasStamp(ctx context.Context, s Stamp) (bool, error) {
	text, err := a.get(ctx, a.stampName(s), maxMarker)
	if err != nil && !isAbsence(err) && !errors.Is(err, bucket.ErrDenied) {
		return false, err
	} else if bytes.Equal(text, s.text()) {
		return true, nil
	}
	return false, a.Answers(ctx)
}
