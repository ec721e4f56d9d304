package stream

import (
	"time"

	"driftwood.example/driftwood/internal/role/edge/admit"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/socket"
)

// chooseCompression turns permessage-deflate on or off between two writes. Behind says that there is more to send.
func (c *Consumer) chooseCompression(behind bool) {
	if c.Form.Compression == render.Uncompressed || c.Form.Compression == render.Zstd {
		return
	}
	now, asked := time.Now(), c.Deflate != admit.DeflateIfNeeded || c.hub.AlwaysDeflate
	if behind && !asked && c.deflating.Due(now) {
		limit := c.socket.Bottleneck(now)
		link, reader := limit == socket.Network || limit == socket.SendBuffer, limit == socket.Reader || limit == socket.ReceiveBuffer
		c.deflating.Observe(now, time.Duration(c.logTime.Load()), link, reader)
	}
	form := c.Form
	if !asked && !c.deflating.On(now) {
		form.Compression = render.Uncompressed
	}
	if form != c.messages.Form {
		c.messages.Form = form
		c.show()
	}
}
