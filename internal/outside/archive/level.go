package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/outside/bucket"
)

// The level is a number in the prefix that each upload raises, and the state keeps the highest. A copy that was left
// behind has a lower one. It is kept under two names, which sort before and after the segments'. So a pass that
// copies by name has an old first one if the relay ran meanwhile, and an old last one if it was cut short.
func (a *Archive) levelNames() []string {
	return []string{a.folder() + ".level", a.folder() + "_level"}
}

// Raise follows an upload, and returns the new level. That is 0 if it could not be written, which holds up no upload.
func (a *Archive) Raise(ctx context.Context) uint64 {
	level := max(a.State.Level()+1, uint64(max(time.Now().UnixMicro(), 0)))
	for _, name := range a.levelNames() {
		if a.Bucket.Put(ctx, name, fmt.Appendln(nil, level)) != nil {
			return 0
		}
	}
	return level
}

// upToDate refuses a prefix that has neither the state's level nor its newest segment.
// Either alone may be the right prefix, after writes that crossed or with a lost object.
func (a *Archive) upToDate(ctx context.Context) error {
	level := a.State.Level()
	if level == 0 || !slices.ContainsFunc(a.levelNames(), func(name string) bool { return a.readNumber(ctx, name) < level }) {
		return nil
	}
	found, err := a.readMarker(ctx)
	if err == nil && found.Level >= level {
		return nil
	}
	witnesses, err := a.State.Witnesses(ctx)
	if err == nil && len(witnesses) > 0 {
		_, err = a.Bucket.Get(ctx, a.name(&witnesses[len(witnesses)-1]), 0, 1)
	}
	if errors.Is(err, bucket.ErrNotFound) {
		return fmt.Errorf("%s is an old copy of the archive, without its newest segments: finish the copy, correct --archive and the endpoint or, if they are lost for good, write %s with %s", a.Bucket, markerName, a.marker(found.ID, level))
	}
	return err
}
