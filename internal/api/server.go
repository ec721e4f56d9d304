// Package api is a node's HTTP interface: the sync API, the admin API and the
// dashboard. It keeps no state that matters, so every node answers alike.
package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"driftwood.example/driftwood/internal/api/admin"
	"driftwood.example/driftwood/internal/api/port"
	"driftwood.example/driftwood/internal/api/public"
	"driftwood.example/driftwood/internal/api/survey"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/backfill"
	"driftwood.example/driftwood/internal/role/edge"
	"driftwood.example/driftwood/internal/role/repair"
)

// Config describes a Server.
type Config struct {
	admin.Config
	Version string
	// AdminApart leaves /admin to the handler that Administration gives.
	AdminApart bool
	// Readiness tells why consumers would do better on another node or, with feed, on another relay.
	Readiness func(feed bool) error
	Net       *rpc.Network
	Backfill  *backfill.Server
	Edge      *edge.Edge       // nil without the edge role
	Repair    *repair.Repairer // nil without the ingest role
}

// Server is an http.Handler. It may serve before the cluster exists.
type Server struct {
	config Config
	mux    *http.ServeMux
	survey *survey.Survey
	admin  admin.Mounted
	proxy  atomic.Pointer[untrustedProxy] // the last that was seen

	adminPort *http.ServeMux // nil unless AdminApart
	follows   string         // the URL of a follower's origin
	following sync.Map       // the room for calls of each follower's key
}

// New returns a Server, and registers its calls between nodes.
func New(config Config) *Server {
	s, queries := newServer(config), http.NewServeMux()
	s.survey = survey.New(survey.Config{Net: config.Net, Control: config.Control, Gate: config.Gate, Edge: config.Edge, Repair: config.Repair, Metrics: config.Metrics})
	public.Mount(queries, config.Backend, config.Backfill)
	s.mux.Handle("/xrpc/", queries)
	s.mountFollowing(queries)
	if config.AdminApart {
		s.admin = admin.Mount(s.mountAdminPort(), config.Config, s.survey)
	} else {
		s.admin = admin.Mount(s.mux, config.Config, s.survey)
	}
	return s
}

// newServer has the feeds and the probes.
func newServer(config Config) *Server {
	s := &Server{config: config, mux: http.NewServeMux()}
	s.mux.HandleFunc("GET /{$}", s.welcome)
	s.mux.HandleFunc("GET /_health", s.health)
	s.mux.Handle("/xrpc/_health", public.AnyOrigin(http.MethodGet, http.HandlerFunc(s.health)))
	s.mux.Handle("/xrpc/com.atproto.sync.subscribeRepos", port.Feed(s.feed((*edge.Edge).ServeHTTP)))
	s.mux.Handle("/subscribe", port.Feed(s.feed((*edge.Edge).ServeRecords)))
	s.mux.Handle("/xrpc/"+jetstream.Method, port.Feed(s.feed((*edge.Edge).ServeRecordsV2)))
	s.mountProbes(s.mux)
	return s
}

// Monitoring serves the metrics and the probes, with no password.
func (s *Server) Monitoring() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", s.admin.Metrics)
	s.mountProbes(mux)
	return mux
}

func (s *Server) mountProbes(mux *http.ServeMux) {
	// No restart mends what a node that answers can be waiting for, and one may stop the cluster.
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { s.answerProbe(w, "", nil) })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if exclude := r.URL.Query().Get("exclude"); exclude == "" || exclude == "feed" {
			s.answerProbe(w, "", s.config.Readiness(exclude == ""))
		} else {
			web.Fail(w, web.Invalid("exclude can only be feed"))
		}
	})
}

// Run samples the node for the dashboard, and completes the audit, until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	var storing sync.WaitGroup
	defer storing.Wait()
	storing.Go(func() { s.admin.Run(ctx) })
	return s.survey.Run(ctx)
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.serve(s.mux, w, r) }

func (s *Server) serve(routes *http.ServeMux, w http.ResponseWriter, r *http.Request) {
	// Other relays look for this word, so that relays never feed each other in a loop.
	w.Header().Set("Server", "driftwood/"+s.config.Version+" (atproto-relay)")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	// The routes go by the escaped path, and a proxy that hides some of them by the resolved one.
	if strings.Contains(r.URL.Path, "/..") {
		http.NotFound(w, r)
		return
	}
	s.noticeProxy(r)
	if !s.isMisdirected(w, r) {
		routes.ServeHTTP(w, r)
	}
}

func (s *Server) welcome(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	fmt.Fprint(w, `This is driftwood, a relay for the AT Protocol.

The feed:   /xrpc/com.atproto.sync.subscribeRepos (WebSocket)
As JSON:    /subscribe (WebSocket, for Jetstream's clients)
            /xrpc/network.bsky.jetstream.subscribeEvents (its second version)
Its hosts:  /xrpc/com.atproto.sync.listHosts
Health:     /xrpc/_health
Dashboard:  /admin/
`)
}

func (s *Server) health(w http.ResponseWriter, _ *http.Request) {
	warning, err := s.config.Health()
	s.answerProbe(w, warning, err)
}

func (s *Server) answerProbe(w http.ResponseWriter, warning string, err error) {
	status, answer := http.StatusOK, wire.Serving(web.WithoutAddresses(warning))
	answer.Version = s.config.Version
	if err != nil {
		status, answer.Status, answer.Message = http.StatusServiceUnavailable, "error", web.WithoutAddresses(err.Error())
	}
	w.Header().Set("Cache-Control", "no-store")
	web.Send(w, status, answer)
}

func (s *Server) feed(serve func(*edge.Edge, http.ResponseWriter, *http.Request)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if s.config.Edge == nil {
			web.Fail(w, web.Errorf(http.StatusNotImplemented, "MethodNotImplemented", "this node does not serve the feed: use one with the edge role"))
			return
		}
		serve(s.config.Edge, w, r)
	}
}
