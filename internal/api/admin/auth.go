package admin

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"net/http"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/role/edge/admit"
)

// An address gets this many wrong passwords, and then one for each guessEvery.
const (
	guesses    = 10
	guessEvery = 5 * time.Second
)

// guard lets through the admin password, or the cluster token if one is given.
func (a *api) guard(next http.Handler, token func() string) http.Handler {
	// A browser repeats Basic credentials by itself, whichever site made the request.
	crossSite := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		user, password, _ := r.BasicAuth()
		bearer, hasBearer := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
		client := admit.ClientAddress(r, a.TrustedProxies)
		switch {
		case crossSite.Check(r) != nil:
			refuse(w, r, web.Errorf(http.StatusForbidden, "Forbidden", "another site may not call the admin API"))
		case a.guesses.Spent(admit.AddressGroup(client)): // even if it is right, or the answer would tell
			refuse(w, r, web.Errorf(http.StatusTooManyRequests, "RateLimitExceeded", "too many wrong passwords from this address: wait %s", guessEvery))
		case user == "admin" && matches(password, a.AdminPassword), hasBearer && token != nil && matches(bearer, token()):
			next.ServeHTTP(w, r)
		default:
			// Loopback is spared, so that no stranger can lock the operator out.
			if r.Header.Get("Authorization") != "" && !client.IsLoopback() {
				a.guesses.Allow(admit.AddressGroup(client))
			}
			refuse(w, r, a.turnAway(w, hasBearer && token != nil))
		}
	})
}

// refuse answers in words where a person has opened the page.
func refuse(w http.ResponseWriter, r *http.Request, err error) {
	if refusal, ok := errors.AsType[*wire.Error](err); ok && strings.Contains(r.Header.Get("Accept"), "text/html") {
		http.Error(w, "driftwood: "+refusal.Message+".", refusal.Status)
		return
	}
	web.Fail(w, err)
}

func (a *api) turnAway(w http.ResponseWriter, triedToken bool) error {
	switch {
	case triedToken:
		return web.Errorf(http.StatusUnauthorized, wire.Unauthenticated, "wrong cluster secret: set DRIFTWOOD_CLUSTER_SECRET to the node's")
	case a.AdminPassword == "":
		return web.Errorf(http.StatusForbidden, "AdminDisabled", "the admin API is off: start the node with DRIFTWOOD_ADMIN_PASSWORD set")
	default:
		w.Header().Set("WWW-Authenticate", `Basic realm="driftwood", charset="UTF-8"`)
		return web.Errorf(http.StatusUnauthorized, wire.Unauthenticated, "wrong or missing password: the user is admin, and the password is the node's DRIFTWOOD_ADMIN_PASSWORD")
	}
}

// matches compares hashes, so that the time taken tells nothing of the secret's text or length.
func matches(given, secret string) bool {
	a, b := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(secret))
	return subtle.ConstantTimeCompare(a[:], b[:]) == 1 && secret != ""
}
