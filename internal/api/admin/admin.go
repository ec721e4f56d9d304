// Package admin serves /admin: moderation, the cluster, metrics and the dashboard.
package admin

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/netip"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/api/survey"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/hold"
	"driftwood.example/driftwood/internal/system/wait"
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
	survey   *survey.Survey
	guesses  *web.Buckets[netip.Prefix]
	turns    turns
	gathered http.Handler // the metrics
	lateActs *wait.Queue[model.Act]
}

// Mounted is what a server needs of the admin API besides its routes.
type Mounted struct {
	// Metrics needs no authentication.
	Metrics http.Handler
	// Run stores, until ctx ends, the acts that have to wait for a leader.
	Run func(ctx context.Context)
}

// Mount adds the routes, all behind authentication.
func Mount(mux *http.ServeMux, config Config, nodes *survey.Survey) Mounted {
	a := &api{Config: config, survey: nodes, guesses: web.NewBuckets[netip.Prefix](rate.Every(guessEvery), guesses), turns: newTurns(), lateActs: wait.NewQueue[model.Act]()}
	a.gathered = a.metrics()
	routes := http.NewServeMux()
	for role, some := range a.routes() {
		for pattern, route := range some {
			routes.Handle(pattern, a.Handle(permit(role, a.audited(route))))
		}
	}
	mux.Handle("/admin/", a.guard(routes, false))
	mux.Handle("/admin/cluster", a.guard(routes, true))
	mux.Handle("/admin/cluster/", a.guard(routes, true))
	return Mounted{Metrics: a.gathered, Run: a.storeLateActs}
}

// done is the answer of a route that has nothing to report but success.
var done = wire.Done{Success: "true"}
