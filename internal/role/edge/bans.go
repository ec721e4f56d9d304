package edge

import (
	"net/http"
	"net/netip"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

var (
	errBanned       = &streamError{"ConsumerBanned", "an operator of this relay has banned this address"}
	errDisconnected = &streamError{"Disconnected", "an operator of this relay has closed this connection"}
	refusedAsBanned = &refusal{http.StatusForbidden, errBanned.name, errBanned.message}
)

func banned(view *model.View, address netip.Addr) bool {
	return slices.ContainsFunc(view.BannedConsumers, func(ban netip.Prefix) bool { return ban.Contains(address) })
}

// expel ends the stream, and soon the connection too, since a consumer that has stopped reading would never get its error.
func (c *consumer) expel(cause error) {
	c.end(cause)
	time.AfterFunc(evictionGrace, c.socket.Reset)
}

// enforceBans looks at each consumer once for each view.
func (w *watcher) enforceBans(consumers []*consumer) {
	view := w.config.Control.View()
	for _, c := range consumers {
		if c.checkedView != view.Version && banned(view, c.address) {
			c.expel(errBanned)
		}
		c.checkedView = view.Version
	}
}

// Disconnect closes the consumers at some addresses or, unless id is 0, just that one of them. It returns their number.
func (e *Edge) Disconnect(addresses netip.Prefix, id uint64) (count int) {
	for _, c := range e.roster.streaming() {
		if addresses.Contains(c.address) && (id == 0 || id == c.id) {
			c.expel(errDisconnected)
			count++
		}
	}
	return count
}
