package access

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// QuotaExceeded names the refusals that a plan causes.
const QuotaExceeded = "QuotaExceeded"

// Refusal is an answer in place of what was asked for, or the cause of a pass's end.
type Refusal struct {
	Status        int
	Name, Message string
	// Wait is how long a try would be in vain, if that is over a second.
	Wait time.Duration
}

// Refuse makes one.
func Refuse(status int, name, format string, args ...any) *Refusal {
	return &Refusal{Status: status, Name: name, Message: fmt.Sprintf(format, args...)}
}

var (
	errBanned       = Refuse(http.StatusForbidden, "ConsumerBanned", "an operator of this relay has banned this address")
	errDisconnected = Refuse(http.StatusForbidden, Disconnected, "an operator of this relay has closed this connection")
	errBadKey       = Refuse(http.StatusUnauthorized, "InvalidKey", "this relay has no such key, or has revoked it")
	errNoKey        = Refuse(http.StatusUnauthorized, "KeyRequired", "this needs a key from the relay's operator: send it as Authorization: Bearer KEY, or as ?key=KEY")
	errOnlyFollows  = Refuse(http.StatusForbidden, "Forbidden", "this key allows only following")
	errNoFollower   = Refuse(http.StatusForbidden, "Forbidden", "this key does not allow following: that needs one from driftwood keys add NAME --follow")
	errNoGrants     = Refuse(http.StatusServiceUnavailable, "Unavailable", "no answer from the cluster's leader: /xrpc/_health says why")
)

// Disconnected names the end of a pass by an operator's command.
const Disconnected = "Disconnected"

func tooManyConnections(payer string, most int64) *Refusal {
	return Refuse(http.StatusTooManyRequests, QuotaExceeded, "%s already has as many connections as its plan allows (%d)", payer, most)
}

// spentFor takes the day of the figures, or 0. Just after midnight they are still yesterday's, and the wait is over.
func spentFor(day model.Day, format string, args ...any) *Refusal {
	r := Refuse(http.StatusTooManyRequests, QuotaExceeded, format+" for today, which ends at midnight UTC", args...)
	r.Wait = time.Until((cmp.Or(day, model.DayOf(time.Now())) + 1).Start())
	return r
}

func (r *Refusal) Error() string { return r.Name + ": " + r.Message }

// Write answers the request.
func (r *Refusal) Write(w http.ResponseWriter) {
	switch r.Status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusMethodNotAllowed:
		w.Header().Set("Allow", http.MethodGet)
	case http.StatusUpgradeRequired:
		w.Header().Set("Upgrade", "websocket")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", strconv.Itoa(max(1, int(math.Ceil(r.Wait.Seconds())))))
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(r.Status)
	_ = json.NewEncoder(w).Encode(map[string]string{"error": r.Name, "message": r.Message}) // the client may have gone
}
