package admit

import (
	"net/http"

	"github.com/gobwas/httphead"
	"github.com/gobwas/ws/wsflate"

	"driftwood.example/driftwood/internal/role/edge/render"
)

// DeflateWish is what a consumer's URL says about its client's offer of permessage-deflate.
type DeflateWish uint8

// The wishes.
const (
	DeflateIfNeeded DeflateWish = iota
	AlwaysDeflate
	DeclineDeflate
)

// maxOffers is in bytes. Parsed, an offer can take a hundred times its text.
const maxOffers = 1 << 10

// NegotiateDeflate takes the first offer of permessage-deflate that the shared renderings
// can meet, and writes the answer into a header. The others are declined, as the protocol asks.
func NegotiateDeflate(request, answer http.Header) render.Compression {
	const header, fullWindow = "Sec-WebSocket-Extensions", 15
	room := maxOffers
	for _, value := range request.Values(header) {
		if room -= len(value); room < 0 {
			break
		}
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
