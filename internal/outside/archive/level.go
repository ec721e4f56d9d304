package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/outside/bucket"
)

// The level is a number in the prefix that each upload raises, and the state keeps the highest. A copy that was left
// behind has a lower one. Its name sorts before the segments', so a copy that is being made reads it before them.
func (a *Archive) levelName() string { return a.folder() + ".level" }

// Raise follows an upload, and returns the new level. That is 0 if it could not be written, which holds up no upload.
func (a *Archive) Raise(ctx context.Context) uint64 {
	level := max(a.State.Level()+1, uint64(max(time.Now().UnixMicro(), 0)))
	if a.Bucket.Put(ctx, a.levelName(), fmt.Appendln(nil, level)) != nil {
		return 0
	}
	return level
}

// upToDate refuses a prefix that has neither the state's level nor its newest segment.
// Either alone may be the right prefix, after writes that crossed or with a lost object.
func (a *Archive) upToDate(ctx context.Context) error {
	level := a.State.Level()
	if level == 0 || a.readNumber(ctx, a.levelName()) >= level {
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
		return fmt.Errorf("%s is an old copy of the archive, without its newest segments: correct --archive and the endpoint or, if they are lost for good, write %s with %s", a.Bucket, markerName, a.marker(found.ID, level))
	}
	return err
}
