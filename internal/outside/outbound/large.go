package outbound

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/places"
)

const (
	// An answer that is larger than maxAnswer, once inflated, needs a place until it has been decoded.
	// That is a few times maxPage of memory, as its buffer grows.
	placeBytes = 2 * maxPage
	largeGrace = 3 * time.Second
)

var errGaveWay = errors.New("the answer came slowly, and gave way to others that waited for its memory")

func newLargeAnswers() *places.Places {
	return places.New(int(memory.Shares().Sockets/2/placeBytes), largeGrace)
}

// readBody passes a body of at most limit bytes to use. Cancel ends the reading.
func (c *Client) readBody(ctx context.Context, cancel context.CancelCauseFunc, from io.Reader, limit int64, use func([]byte) error) error {
	from = io.LimitReader(from, limit+1)
	body, err := io.ReadAll(io.LimitReader(from, maxAnswer+1))
	if err == nil && len(body) > maxAnswer && limit > maxAnswer {
		var place *places.Place
		if place, err = c.large.Take(ctx, func() { cancel(errGaveWay) }); err != nil {
			return err
		}
		defer place.Leave()
		body, err = io.ReadAll(io.MultiReader(bytes.NewReader(body), place.Reading(from)))
	}
	switch {
	case int64(len(body)) > limit:
		return fmt.Errorf("%w: over %d bytes", ErrTooLarge, limit)
	case err != nil:
		return err
	}
	return use(body)
}
