package outbound

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
)

// Look bounds a Glance. The host has First to send a frame, and is then read for Then.
type Look struct {
	First, Then time.Duration
	Grow        Grow
}

// Glance shows see the frames that a host sends from a cursor, while that returns true. They are not verified.
// It fails only if the connection does not open, or ends before its time with nothing to show.
func (c *Client) Glance(ctx context.Context, host string, cursor int64, look Look, see func(*event.Event) bool) error {
	conn, err := c.Subscribe(ctx, host, cursor)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	over := time.AfterFunc(look.First, cancel)
	defer over.Stop()
	for seen := false; ; {
		frame, err := conn.Receive(look.Grow)
		switch {
		case errors.Is(err, ErrUnreadable):
			continue
		case err != nil && (seen || ctx.Err() != nil):
			return nil
		case err != nil:
			return err
		}
		ev, _ := event.Parse(frame) // one that would be refused still has its place
		if ev == nil || ev.Seq <= 0 && ev.Kind != event.Error && ev.Name != "OutdatedCursor" {
			continue
		}
		if !seen {
			over.Reset(look.Then)
		}
		seen = true
		if !see(ev) {
			return nil
		}
	}
}
