package stream

import (
	"net/netip"
	"time"

	"driftwood.example/driftwood/internal/role/edge/admit"
)

var (
	errBanned       = &streamError{admit.RefusedAsBanned.Name, admit.RefusedAsBanned.Message}
	errDisconnected = &streamError{"Disconnected", "an operator of this relay has closed this connection"}
)

// expel ends the stream, and soon the connection too, since a consumer that has stopped reading would never get its error.
func (c *Consumer) expel(cause error) {
	c.end(cause)
	time.AfterFunc(evictionGrace, c.socket.Reset)
}

// enforceBans looks at each consumer once for each view.
func (h *Hub) enforceBans(consumers []*Consumer) {
	view := h.Control.View()
	for _, c := range consumers {
		if c.checkedView != view.Version && admit.Banned(view, c.address) {
			c.expel(errBanned)
		}
		c.checkedView = view.Version
	}
}

// Disconnect closes the consumers at some addresses or, unless id is 0, just that one of them. It returns their number.
func (h *Hub) Disconnect(addresses netip.Prefix, id uint64) (count int) {
	for _, c := range h.streaming() {
		if addresses.Contains(c.address) && (id == 0 || id == c.id) {
			c.expel(errDisconnected)
			count++
		}
	}
	return count
}
