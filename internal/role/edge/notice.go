package edge

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
)

// notify sends an event.Info or an event.Error, as the consumer's feed writes them.
func (c *consumer) notify(kind event.Kind, name, message string) error {
	var payload []byte
	switch {
	case c.socket == nil: // only its cursor is being tried
		return nil
	case c.form.V2:
		payload = jetstream.NoticeV2(kind, name, message)
	case c.form.Records:
		payload = jetstream.Notice(kind, name, message, c.micros)
	case kind == event.Info:
		payload = event.InfoFrame(name, message)
	default:
		payload = event.ErrorFrame(name, message)
	}
	return c.socket.Send(c.form.Frame(payload))
}

func (c *consumer) reportsProgress() bool {
	wanted := c.options.Load()
	return (c.form.Records || wanted.DIDs() > 0) && !wanted.NamesKinds()
}

// mark is what the consumer resumes by.
func (c *consumer) mark() int64 {
	if c.form.Records {
		return c.micros
	}
	return c.position.Load()
}

// reportProgress gives a consumer whose filter is quiet a newer cursor, so that its own does not expire.
func (c *consumer) reportProgress() error {
	if !c.reportsProgress() || c.mark() <= c.told || time.Since(c.toldAt) < c.edge.tuning.quiet {
		return nil
	}
	c.told, c.toldAt = c.mark(), time.Now()
	if c.form.V2 {
		return c.socket.Send(c.form.Frame(jetstream.ProgressV2(c.micros)))
	}
	if c.form.Records {
		return c.socket.Send(c.form.Frame(jetstream.Progress(c.position.Load(), c.micros)))
	}
	return c.socket.Send(c.form.Frame(event.ProgressFrame(c.position.Load())))
}
