package admit

import (
	"encoding/json"
	"fmt"
	"net/http"
)

// Refusal is an answer in place of the upgrade.
type Refusal struct {
	Status        int
	Name, Message string
}

// RefusedAsPlain answers a request that is sound, but asks for no upgrade.
var RefusedAsPlain = &Refusal{http.StatusUpgradeRequired, "InvalidRequest", "the feed is a WebSocket: connect with ws:// or wss://, over HTTP/1.1"}

// Invalid refuses a bad request.
func Invalid(format string, args ...any) *Refusal {
	return &Refusal{http.StatusBadRequest, "InvalidRequest", fmt.Sprintf(format, args...)}
}

// Unavailable refuses a request that another node, or a later try, may serve.
func Unavailable(cause error) *Refusal {
	return &Refusal{http.StatusServiceUnavailable, "Unavailable", cause.Error()}
}

// Write answers the request.
func (r *Refusal) Write(w http.ResponseWriter) {
	switch r.Status {
	case http.StatusMethodNotAllowed:
		w.Header().Set("Allow", http.MethodGet)
	case http.StatusUpgradeRequired:
		w.Header().Set("Upgrade", "websocket")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(r.Status)
	_ = json.NewEncoder(w).Encode(map[string]string{"error": r.Name, "message": r.Message}) // the client may have gone
}
