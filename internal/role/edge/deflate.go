package edge

import (
	"net/http"
	"time"

	"github.com/gobwas/httphead"
	"github.com/gobwas/ws/wsflate"

	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/socket"
)

// deflateWish is what a consumer's URL says about its client's offer of permessage-deflate.
type deflateWish uint8

const (
	deflateIfNeeded deflateWish = iota
	alwaysDeflate
	declineDeflate
)

// chooseCompression turns permessage-deflate on or off between two writes. Behind says that there is more to send.
func (c *consumer) chooseCompression(behind bool) {
	if c.form.Compression == render.Uncompressed || c.form.Compression == render.Zstd {
		return
	}
	now, asked := time.Now(), c.deflate != deflateIfNeeded || c.edge.config.AlwaysDeflate
	if behind && !asked && c.deflating.Due(now) {
		limit := c.socket.Bottleneck(now)
		link, reader := limit == socket.Network || limit == socket.SendBuffer, limit == socket.Reader || limit == socket.ReceiveBuffer
		c.deflating.Observe(now, time.Duration(c.logTime.Load()), link, reader)
	}
	form := c.form
	if !asked && !c.deflating.On(now) {
		form.Compression = render.Uncompressed
	}
	if form != c.messages.Form {
		c.messages.Form = form
		c.show()
	}
}

// negotiateDeflate takes the first offer of permessage-deflate that the shared renderings
// can meet, and writes the answer into a header. The others are declined, as the protocol asks.
func negotiateDeflate(request, answer http.Header) render.Compression {
	const header, fullWindow = "Sec-WebSocket-Extensions", 15
	for _, value := range request.Values(header) {
		offers, _ := httphead.ParseOptions([]byte(value), nil)
		for _, offer := range offers {
			var asked wsflate.Parameters
			if string(offer.Name) != wsflate.ExtensionName || asked.Parse(offer) != nil {
				continue
			}
			// Without a context for what the client sends, a connection needs no inflater of its own.
			agreed, compression := wsflate.ExtensionName+"; client_no_context_takeover", render.Deflate
			if asked.ServerNoContextTakeover {
				agreed, compression = agreed+"; server_no_context_takeover", render.DeflateEach
			}
			switch asked.ServerMaxWindowBits {
			case 0:
			case fullWindow:
				agreed += "; server_max_window_bits=15"
			default:
				continue
			}
			answer.Set(header, agreed)
			return compression
		}
	}
	return render.Uncompressed
}
