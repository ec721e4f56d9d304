// Package admin serves /admin: moderation, the cluster, metrics and the dashboard.
package admin

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/api/crawl"
	"driftwood.example/driftwood/internal/api/dashboard"
	"driftwood.example/driftwood/internal/api/survey"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
)

// Operator is what only the node itself can do. An error's text says what to do next.
type Operator interface {
	// InitCluster creates the cluster from the nodes that this one was told to join.
	InitCluster(context.Context) error
	// SkipRecovery lets a restarted voter vote without hearing from a dead one.
	SkipRecovery() error
	// Backup writes the relay's state.
	Backup(context.Context, io.Writer) error
}

// API holds what the admin routes need.
type API struct {
	web.Backend
	Crawls                  *crawl.Desk
	LookupTXT               func(ctx context.Context, name string) ([]string, error)
	Survey                  *survey.Survey
	Health                  func() (warning string, err error)
	Operator                Operator
	Metrics                 prometheus.Gatherer
	Log                     *slog.Logger
	Password, ClusterSecret string

	guesses *web.Buckets[netip.Prefix]
}

// Mount adds the routes, all behind authentication.
func (a *API) Mount(mux *http.ServeMux) {
	a.guesses = web.NewBuckets[netip.Prefix](rate.Every(guessEvery), guesses)
	routes := http.NewServeMux()
	for pattern, handler := range map[string]http.Handler{
		"GET /admin/cluster":                web.Handler(a.cluster),
		"GET /admin/cluster/health":         web.Handler(a.health),
		"GET /admin/cluster/reach":          web.Handler(a.reach),
		"POST /admin/cluster/init":          change(a.initCluster),
		"POST /admin/cluster/skip-recovery": change(a.skipRecovery),
		"POST /admin/cluster/skip-lost":     web.Handler(a.skipLost),
		"POST /admin/cluster/drain":         web.Handler(a.drain),
		"POST /admin/cluster/remove":        change(a.remove),

		"GET /admin/hosts":         web.Handler(a.hosts),
		"POST /admin/hosts/import": web.Handler(a.importHosts),
		"POST /admin/repo/redact":  web.Handler(a.redact),
		"POST /admin/hosts/remove": a.moderate(a.onHost(control.RemoveHost), false),
		"GET /admin/backup":        web.Handler(a.backup),
		"GET /admin/explain":       web.Handler(a.explain),
		"GET /admin/consumers":     web.Handler(a.consumers),
		"GET /admin/repairs":       web.Handler(a.repairs),
		"GET /admin/activity":      web.Handler(a.activity),

		"GET /admin/hosts/limits":          web.Handler(a.limits),
		"POST /admin/hosts/takedown":       a.takeDownHost(false),
		"POST /admin/hosts/restore":        a.takeDownHost(true),
		"POST /admin/hosts/drop-backlog":   a.moderate(a.onHost(control.DropBacklog), false),
		"GET /admin/repo/redactions":       web.Handler(a.redactions),
		"POST /admin/consumers/disconnect": web.Handler(a.disconnect),
		"POST /admin/consumers/ban":        a.moderate(a.readConsumerBan, false),
		"POST /admin/consumers/unban":      a.moderate(a.readConsumerBan, true),
		"GET /admin/consumers/bans":        a.policy(consumerBans),

		// The reference relay's routes, in its shapes.
		"GET /admin/pds/list":              web.Handler(a.everyHost),
		"POST /admin/pds/requestCrawl":     change(a.Crawls.FromOperator),
		"POST /admin/pds/changeLimits":     a.moderate(a.readLimits, false),
		"POST /admin/subs/killUpstream":    a.moderate(a.readKill, false),
		"POST /admin/pds/block":            a.moderate(a.onHost(control.BanHost), false),
		"POST /admin/pds/unblock":          a.moderate(a.onHost(control.BanHost), true),
		"GET /admin/repo/takedowns":        web.Handler(a.takedowns),
		"POST /admin/repo/takeDown":        a.moderate(readTakedown, false),
		"POST /admin/repo/reverseTakedown": a.moderate(readTakedown, true),
		"GET /admin/subs/listDomainBans":   a.policy(domainBans),
		"POST /admin/subs/banDomain":       a.moderate(a.readDomainBan, false),
		"POST /admin/subs/unbanDomain":     a.moderate(a.readDomainBan, true),
		"GET /admin/subs/getEnabled":       a.policy(crawling),
		"POST /admin/subs/setEnabled":      a.moderate(readCrawling, false),
		"GET /admin/consumers/list":        web.Handler(a.everyConsumer),

		"GET /admin/{$}":                 http.StripPrefix("/admin", dashboard.Files),
		"GET /admin/assets/{file}":       http.StripPrefix("/admin", dashboard.Files),
		"GET /admin/metrics":             a.metrics(),
		"GET /admin/debug/pprof/":        http.StripPrefix("/admin", http.HandlerFunc(pprof.Index)),
		"GET /admin/debug/pprof/profile": http.HandlerFunc(pprof.Profile),
		"GET /admin/debug/pprof/trace":   http.HandlerFunc(pprof.Trace),
	} {
		routes.Handle(pattern, handler)
	}
	token := sync.OnceValue(func() string {
		if a.ClusterSecret == "" {
			return ""
		}
		return wire.ClusterToken(a.ClusterSecret)
	})
	mux.Handle("/admin/", a.guard(routes, nil))
	mux.Handle("/admin/cluster", a.guard(routes, token))
	mux.Handle("/admin/cluster/", a.guard(routes, token))
}

// change serves a route that has nothing to report but success.
func change(do func(*http.Request) error) web.Handler {
	return func(r *http.Request) (any, error) { return wire.Done{Success: "true"}, do(r) }
}
