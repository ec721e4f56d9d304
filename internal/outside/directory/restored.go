package directory

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/outside/outbound"
)

// askIfRestored spares a quiet directory that has lost our place the wait for its next operation. If
// its stream calls that place future, it has said so itself, and is no replica that trails.
func (f *feedReader) askIfRestored(ctx context.Context, lost position) {
	s, newest := f.source, f.newest
	go func() {
		if s.callsFuture(ctx, lost) {
			f.send(ctx, func(time.Time) {
				if f.source == s && f.newest == newest {
					f.newest = 0
				}
			})
		}
	}()
}

func (x *exporter) callsFuture(ctx context.Context, place position) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout.Most)
	defer cancel()
	socket, err := x.client.trusted.OpenSocket(ctx, string(x.url)+"/export/stream?cursor="+place.String())
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	_, _, err = socket.Receive(outbound.Allocate)
	closed, ok := errors.AsType[*outbound.CloseError](err)
	return ok && closed.Reason == "FutureCursor"
}
