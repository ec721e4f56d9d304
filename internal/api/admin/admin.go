// Package admin serves /admin: moderation, the cluster, metrics and the dashboard.
package admin

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"driftwood.example/driftwood/internal/api/crawl"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/control"
)

// Operator is what only the node itself can do. An error's text says what to do next.
type Operator interface {
	// InitCluster creates the cluster from the nodes that this one was told to join.
	InitCluster(context.Context) error
	// SkipRecovery lets a restarted voter vote without hearing from a dead one.
	SkipRecovery() error
}

// API holds what the admin routes need.
type API struct {
	Control                 *control.Client
	Crawls                  *crawl.Desk
	Operator                Operator
	Metrics                 prometheus.Gatherer
	Log                     *slog.Logger
	AllowPrivate            bool
	Password, ClusterSecret string
}

// Mount adds the routes, all behind authentication.
func (a *API) Mount(mux *http.ServeMux) {
	routes := http.NewServeMux()
	for pattern, handler := range map[string]http.Handler{
		"GET /admin/cluster":                web.Handler(a.cluster),
		"POST /admin/cluster/init":          change(a.initCluster),
		"POST /admin/cluster/skip-recovery": change(a.skipRecovery),
		"POST /admin/pds/requestCrawl":      change(a.Crawls.FromOperator),

		"GET /admin/metrics":             promhttp.HandlerFor(a.Metrics, promhttp.HandlerOpts{}),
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
