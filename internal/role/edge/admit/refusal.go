package admit

import (
	"net/http"

	"driftwood.example/driftwood/internal/cluster/access"
)

// Refusal is an answer in place of the upgrade.
type Refusal = access.Refusal

// RefusedAsPlain answers a request that is sound, but asks for no upgrade.
var RefusedAsPlain = access.Refuse(http.StatusUpgradeRequired, "InvalidRequest", "the feed is a WebSocket: connect with ws:// or wss://, over HTTP/1.1")

// Invalid refuses a bad request.
func Invalid(format string, args ...any) *Refusal {
	return access.Refuse(http.StatusBadRequest, "InvalidRequest", format, args...)
}

// Unavailable refuses a request that another node, or a later try, may serve.
func Unavailable(cause error) *Refusal {
	return access.Refuse(http.StatusServiceUnavailable, "Unavailable", "%v", cause)
}
