package admin

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/api/port"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/access"
)

// Credentials are what opens the admin API. They may be set again while it serves.
type Credentials struct{ inUse atomic.Pointer[credentials] }

type credentials struct {
	password string
	token    func() string // it is slow to derive, and empty on a lone node
}

// Set returns c.
func (c *Credentials) Set(password, clusterSecret string) *Credentials {
	c.inUse.Store(&credentials{password, sync.OnceValue(func() string {
		if clusterSecret == "" {
			return ""
		}
		return wire.ClusterToken(clusterSecret)
	})})
	return c
}

// An address gets this many wrong passwords, and then one for each guessEvery.
const (
	guesses    = 10
	guessEvery = 5 * time.Second
	// Loopback is never locked out, so that no stranger can keep the operator out. But it may be a
	// proxy that nobody has declared, so each wrong password from there holds up the next try.
	loopbackPause = 25 * time.Millisecond
)

// Tries take turns, those from loopback and all others, so that many at once get no more than one after another.
type turns struct{ loopback, others *semaphore.Weighted }

func newTurns() turns { return turns{semaphore.NewWeighted(1), semaphore.NewWeighted(1)} }

var errLockedOut = web.Errorf(http.StatusTooManyRequests, "RateLimitExceeded", "too many wrong passwords from this address: wait %s", guessEvery)

// forwarded reports that a proxy has said that it passes the request on.
func forwarded(r *http.Request) bool {
	return slices.ContainsFunc([]string{"X-Forwarded-For", "X-Real-Ip", "Forwarded", "Via"}, func(name string) bool { return r.Header.Get(name) != "" })
}

// charge counts a try if it is a wrong guess. An error refuses it even if it is right, or the answer would tell.
func (a *api) charge(r *http.Request, wrong bool) error {
	client, turn := access.ClientAddress(r, a.TrustedProxies), a.turns.others
	local := client.IsLoopback() && (!forwarded(r) || slices.ContainsFunc(a.TrustedProxies, func(p netip.Prefix) bool { return p.Contains(client) }))
	if local {
		turn = a.turns.loopback
	}
	if turn.Acquire(r.Context(), 1) != nil {
		return errLockedOut
	}
	defer turn.Release(1)
	switch group := access.AddressGroup(client); {
	case local && wrong:
		time.Sleep(loopbackPause)
	case local:
	case a.guesses.Spent(group):
		return errLockedOut
	case wrong:
		a.guesses.Allow(group)
	}
	return nil
}

// guard lets through the admin password, an operator's token, and the cluster's token if it is told to.
func (a *api) guard(next http.Handler, takesClusterToken bool) http.Handler {
	// A browser repeats Basic credentials by itself, whichever site made the request.
	crossSite := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		if crossSite.Check(r) != nil {
			refuse(w, r, web.Errorf(http.StatusForbidden, "Forbidden", "another site may not call the admin API"))
			return
		}
		who, err := a.identify(r, takesClusterToken)
		if err != nil {
			refuse(w, r, err)
			return
		}
		defer port.Spare(r)()
		next.ServeHTTP(w, withActor(r, who))
	})
}

func (a *api) identify(r *http.Request, takesClusterToken bool) (actor, error) {
	user, password, _ := r.BasicAuth()
	bearer, hasBearer := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	own, offered := a.Credentials.inUse.Load(), password
	if hasBearer {
		offered = bearer
	}
	// Nobody can guess a token, so one that has lapsed locks nobody out.
	if tokenShape.MatchString(offered) && own.password != "" && !matches(password, own.password) {
		return a.holderOf(r.Context(), offered)
	}
	triedClusterToken := hasBearer && takesClusterToken && !tokenShape.MatchString(offered)
	who, right := byPassword, user == "admin" && matches(password, own.password)
	if triedClusterToken {
		who, right = byClusterSecret, matches(bearer, own.token())
	}
	// The cluster's token guesses at nothing where it opens nothing. The commands send theirs before the password.
	guess := triedClusterToken && own.token() != "" || !hasBearer && r.Header.Get("Authorization") != ""
	if err := a.charge(r, guess && !right); err != nil || right {
		return who, err
	}
	return actor{}, own.turnAway(triedClusterToken)
}

// refuse answers in words where a person has opened the page.
func refuse(w http.ResponseWriter, r *http.Request, err error) {
	refusal, known := errors.AsType[*wire.Error](err)
	if known && refusal.Status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", `Basic realm="driftwood", charset="UTF-8"`)
	}
	if known && strings.Contains(r.Header.Get("Accept"), "text/html") {
		http.Error(w, "driftwood: "+refusal.Message+".", refusal.Status)
		return
	}
	web.Fail(w, err)
}

func (c *credentials) turnAway(triedClusterToken bool) error {
	switch {
	case triedClusterToken:
		return web.Errorf(http.StatusUnauthorized, wire.Unauthenticated, "wrong cluster secret: set DRIFTWOOD_CLUSTER_SECRET to the node's")
	case c.password == "":
		return web.Errorf(http.StatusForbidden, "AdminDisabled", "the admin API is off: start the node with DRIFTWOOD_ADMIN_PASSWORD set")
	default:
		return web.Errorf(http.StatusUnauthorized, wire.Unauthenticated, "wrong or missing password: the user is admin, and the password is the node's DRIFTWOOD_ADMIN_PASSWORD, or your token")
	}
}

// matches compares hashes, so that the time taken tells nothing of the secret's text or length.
func matches(given, secret string) bool {
	a, b := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(secret))
	return subtle.ConstantTimeCompare(a[:], b[:]) == 1 && secret != ""
}
