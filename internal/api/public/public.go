// Package public serves the sync API's queries and backfills, to those whom package access admits.
package public

import (
	"net/http"
	"strings"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/role/backfill"
)

const prefix = "/xrpc/com.atproto.sync."

// Mount adds the routes, and the answer for every other method under /xrpc.
func Mount(mux *http.ServeMux, backend web.Backend, kept *backfill.Server) {
	lists, lookups := newGate(1, 50, 128), newGate(16, 2000, 1024)
	for method, handler := range map[string]http.Handler{
		"listHosts":       lists.guard(backend, listHosts),
		"listRepos":       lists.guard(backend, listRepos),
		"getHostStatus":   lookups.guard(backend, getHostStatus),
		"getRepoStatus":   lookups.guard(backend, RepoStatus),
		"getLatestCommit": lookups.guard(backend, getLatestCommit),
		"getRepo":         lookups.guard(backend, getRepo),
		"getRecord":       lookups.guard(backend, getProof),
	} {
		mux.Handle(prefix+method, AnyOrigin(http.MethodGet, handler))
	}
	mux.Handle(prefix+"requestCrawl", AnyOrigin(http.MethodPost, backend.Handle(newDesk().requestCrawl)))
	mux.Handle("/xrpc/"+jetstream.Namespace+"getZstdDictionary", AnyOrigin(http.MethodGet, backend.Gate.Guard(access.Static, http.HandlerFunc(getZstdDictionary))))
	mux.Handle("/xrpc/_backfill", AnyOrigin(http.MethodGet, lists.guard(backend, archive{Server: kept}.describe)))
	mountBackfill(mux, backend, kept)
	mux.HandleFunc("/xrpc/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		web.Fail(w, lacking(strings.TrimPrefix(r.URL.Path, "/xrpc/")))
	})
}

// lacking says why a method is not served.
func lacking(method string) error {
	problem := "this relay has no such method"
	if method == jetstream.Namespace+"listSegments" {
		problem = "this relay makes the segments of its archive on demand, so it has no list of them: use planSnapshot"
	}
	return web.Errorf(http.StatusNotImplemented, "MethodNotImplemented", "%s", problem)
}

// AnyOrigin serves one HTTP method, to scripts of any site too.
func AnyOrigin(method string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", "Retry-After")
		switch {
		case r.Method == method, r.Method == http.MethodHead && method == http.MethodGet:
			next.ServeHTTP(w, r)
		case r.Method == http.MethodOptions:
			w.Header().Set("Access-Control-Allow-Methods", method)
			w.Header().Set("Access-Control-Allow-Headers", "*, Authorization") // the star does not cover that one
			w.Header().Set("Access-Control-Max-Age", "86400")
			w.WriteHeader(http.StatusNoContent)
		default:
			w.Header().Set("Allow", method)
			web.Fail(w, web.Errorf(http.StatusMethodNotAllowed, "InvalidRequest", "use %s", method))
		}
	})
}
