// Package admin serves /admin: moderation, the cluster, metrics and the dashboard.
package admin

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/api/dashboard"
	"driftwood.example/driftwood/internal/api/survey"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/edge/admit"
	"driftwood.example/driftwood/internal/system/hold"
)

// ErrClusterExists makes a request to create the cluster succeed, with a caveat.
var ErrClusterExists = errors.New("the cluster exists already, so nothing was changed")

// Operator is what only the node itself can do. An error's text says what to do next.
type Operator interface {
	// InitCluster creates the cluster from the nodes that this one was told to join, or gives ErrClusterExists.
	InitCluster(context.Context) error
	// Wait is what keeps this node from starting. SkipRecovery ends that, if it has the name or that is "".
	Wait() hold.Wait
	SkipRecovery(name string) (hold.Wait, error)
	// Questions and Answer also work while this node is elected, and waits for an answer before it leads.
	Questions(context.Context) ([]control.Question, error)
	Answer(context.Context, control.Answer) error
	// Backup writes the relay's state.
	Backup(context.Context, io.Writer) error
}

// Config is what the admin routes need.
type Config struct {
	web.Backend
	LookupTXT func(ctx context.Context, name string) ([]string, error)
	// ClaimedHandle gives the handle that an account's document claims.
	ClaimedHandle func(context.Context, syntax.DID) (string, error)
	// Health gives an error while the node cannot serve, and a warning while it serves with a caveat.
	Health   func() (warning string, err error)
	Operator Operator
	Metrics  prometheus.Gatherer
	Log      *slog.Logger

	Credentials *Credentials
}

type api struct {
	Config
	survey  *survey.Survey
	guesses *web.Buckets[netip.Prefix]
	turns   turns
}

// Mount adds the routes, all behind authentication. It returns the metrics without that.
func Mount(mux *http.ServeMux, config Config, nodes *survey.Survey) (metrics http.Handler) {
	a := &api{config, nodes, web.NewBuckets[netip.Prefix](rate.Every(guessEvery), guesses), newTurns()}
	routes := http.NewServeMux()
	for pattern, route := range map[string]func(*web.Call) any{
		"GET /admin/cluster":                cluster,
		"GET /admin/cluster/health":         a.health,
		"GET /admin/cluster/reach":          a.reach,
		"GET /admin/cluster/wait":           func(*web.Call) any { return wire.Wait(a.Operator.Wait()) },
		"POST /admin/cluster/admit-cursors": a.admitCursors,
		"POST /admin/cluster/init":          a.initCluster,
		"POST /admin/cluster/skip-recovery": a.skipRecovery,
		"POST /admin/cluster/adopt-archive": a.adoptArchive,
		"POST /admin/cluster/skip-lost":     a.skipLost,
		"POST /admin/cluster/drain":         a.drain,
		"POST /admin/cluster/remove":        a.remove,

		"GET /admin/cluster/rulings":         a.questions,
		"POST /admin/cluster/accept-rulings": a.answer(true),
		"POST /admin/cluster/reject-rulings": a.answer(false),

		"GET /admin/hosts":         listHosts,
		"POST /admin/hosts/import": a.importHosts,
		"POST /admin/repo/redact":  a.redact,
		"POST /admin/hosts/remove": a.moderate(onHost(control.RemoveHost), false),
		"GET /admin/backup":        a.backup,
		"GET /admin/explain":       a.explain,
		"GET /admin/consumers":     a.consumers,
		"GET /admin/repairs":       a.repairs,
		"GET /admin/activity":      a.activity,

		"POST /admin/identities/export": exportIdentities,
		"POST /admin/identities/begin":  a.beginImport,
		"POST /admin/identities/load":   loadIdentities,

		"GET /admin/hosts/limits":          listLimits,
		"POST /admin/hosts/takedown":       a.takeDownHost(false),
		"POST /admin/hosts/restore":        a.takeDownHost(true),
		"POST /admin/hosts/drop-backlog":   a.dropBacklog,
		"GET /admin/repo/redactions":       redactions,
		"POST /admin/consumers/disconnect": a.disconnect,
		"POST /admin/consumers/ban":        a.moderate(readConsumerBan, false),
		"POST /admin/consumers/unban":      a.moderate(readConsumerBan, true),
		"GET /admin/consumers/bans":        consumerBans,

		// The reference relay's routes, in its shapes.
		"GET /admin/pds/list":              everyHost,
		"POST /admin/pds/requestCrawl":     a.addHost,
		"POST /admin/pds/changeLimits":     a.moderate(readLimits, false),
		"POST /admin/subs/killUpstream":    a.moderate(readKill, false),
		"POST /admin/pds/block":            a.moderate(onHost(control.BanHost), false),
		"POST /admin/pds/unblock":          a.moderate(onHost(control.BanHost), true),
		"GET /admin/repo/takedowns":        takedowns,
		"POST /admin/repo/takeDown":        a.moderate(readTakedown, false),
		"POST /admin/repo/reverseTakedown": a.moderate(readTakedown, true),
		"GET /admin/subs/listDomainBans":   domainBans,
		"POST /admin/subs/banDomain":       a.moderate(readDomainBan, false),
		"POST /admin/subs/unbanDomain":     a.moderate(readDomainBan, true),
		"GET /admin/subs/getEnabled":       crawling,
		"POST /admin/subs/setEnabled":      a.moderate(readCrawling, false),
		"GET /admin/consumers/list":        a.everyConsumer,
	} {
		routes.Handle(pattern, a.Handle(route))
	}
	routes.Handle("GET /admin/{$}", http.StripPrefix("/admin", dashboard.Files))
	routes.Handle("GET /admin/assets/{file}", http.StripPrefix("/admin", dashboard.Files))
	metrics = a.metrics()
	routes.Handle("GET /admin/metrics", metrics)
	routes.Handle("GET /admin/debug/pprof/", http.StripPrefix("/admin", http.HandlerFunc(pprof.Index)))
	routes.Handle("GET /admin/debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	routes.Handle("GET /admin/debug/pprof/trace", http.HandlerFunc(pprof.Trace))
	mux.Handle("/admin/", a.guard(routes, false))
	mux.Handle("/admin/cluster", a.guard(routes, true))
	mux.Handle("/admin/cluster/", a.guard(routes, true))
	return metrics
}

// done is the answer of a route that has nothing to report but success.
var done = wire.Done{Success: "true"}

// record leaves a trail of what operators changed. It goes straight to the handler, so that no --log-level hides it.
func (a *api) record(c *web.Call, subject string, details ...any) {
	if c.OK() {
		line := slog.NewRecord(time.Now(), slog.LevelInfo, "an operator made a change", 0)
		line.Add("request", c.URL.RequestURI(), "subject", subject, "from", admit.ClientAddress(c.Request, a.TrustedProxies))
		line.Add(details...)
		_ = a.Log.Handler().Handle(c.Context(), line) // the log counts the lines that it drops
	}
}
