package stream

import (
	"cmp"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/edge/admit"
)

// notify sends an event.Info or an event.Error, as the consumer's feed writes them.
func (c *Consumer) notify(kind event.Kind, name, message string) error {
	var payload []byte
	switch {
	case c.socket == nil: // only its cursor is being tried
		return nil
	case c.Form.V2:
		payload = jetstream.NoticeV2(kind, name, message)
	case c.Form.Records:
		payload = jetstream.Notice(kind, name, message, cmp.Or(c.micros, c.startMicros))
	case kind == event.Info:
		payload = event.InfoFrame(name, message)
	default:
		payload = event.ErrorFrame(name, message)
	}
	return c.socket.Send(c.Form.Frame(payload))
}

func (c *Consumer) reportsProgress() bool {
	wanted := c.options.Load()
	return (c.Form.Records || wanted.DIDs() > 0 || c.Shard.Of > 1) && !wanted.NamesKinds()
}

// mark is what the consumer resumes by.
func (c *Consumer) mark() int64 {
	if c.Form.Records {
		return c.micros
	}
	return c.position.Load()
}

// reportProgress gives a consumer whose filter is quiet a newer cursor, so that its own does not expire.
func (c *Consumer) reportProgress() error {
	if !c.reportsProgress() || c.mark() <= c.told || time.Since(c.toldAt) < c.hub.Quiet {
		return nil
	}
	c.told, c.toldAt = c.mark(), time.Now()
	return c.sendProgress(c.micros)
}

// reportLastProgress lets a quiet consumer that is sent away resume at the head, and not among the last seconds of history.
func (c *Consumer) reportLastProgress() {
	if c.reader != nil && c.reportsProgress() && c.mark() > c.told {
		_ = c.sendProgress(c.micros) // the close frame fails too
	}
}

// reportStart gives a cursor to a consumer that starts live. If it were cut off without one, it would start live again.
func (c *Consumer) reportStart(bounds control.Bounds) error {
	future := c.Cursor.Kind == admit.FromTime && c.Cursor.Value > bounds.NextMicros
	if c.Cursor.Kind != admit.FromHead && !future || !c.reportsProgress() {
		return nil
	}
	return c.sendProgress(c.startMicros)
}

func (c *Consumer) sendProgress(micros int64) error {
	if c.Form.V2 {
		return c.socket.Send(c.Form.Frame(jetstream.ProgressV2(micros)))
	}
	if c.Form.Records {
		return c.socket.Send(c.Form.Frame(jetstream.Progress(c.position.Load(), micros)))
	}
	return c.socket.Send(c.Form.Frame(event.ProgressFrame(c.position.Load())))
}
