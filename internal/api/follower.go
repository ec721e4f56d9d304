package api

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"driftwood.example/driftwood/internal/api/public"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/role/edge/follow"
	"driftwood.example/driftwood/internal/role/edge/origin"
)

const (
	// crawlPath is the one call that changes the origin, so it is passed on as a stranger's.
	crawlPath = "/xrpc/com.atproto.sync.requestCrawl"
	// maxPassed at once leave room at the origin for the follower's own calls.
	maxPassed = maxFollowCalls / 4
)

// NewFollower returns a follower's Server. It has the feeds, passes the other methods on to the origin, and has no admin API.
func NewFollower(config Config, link *origin.Link) *Server {
	s := newServer(config)
	s.admin.Metrics = promhttp.HandlerFor(config.Metrics, promhttp.HandlerOpts{})
	s.follows = link.URL
	queries := public.Bounded(maxPassed, s.passOn(link))
	s.mux.HandleFunc("/xrpc/", func(w http.ResponseWriter, r *http.Request) { s.admitting(r.URL.Path, queries).ServeHTTP(w, r) })
	s.mountFollowing(queries)
	s.mux.HandleFunc("/admin/", func(w http.ResponseWriter, _ *http.Request) {
		web.Fail(w, web.Errorf(http.StatusNotImplemented, "MethodNotImplemented", "this is a follower, which has no admin API: use a node of its origin"))
	})
	return s
}

// isMisdirected answers a call from a follower of this one's own origin.
func (s *Server) isMisdirected(w http.ResponseWriter, r *http.Request) bool {
	if s.follows == "" || r.Header.Get(follow.FollowsHeader) != s.follows {
		return false
	}
	w.Header().Set("Connection", "close")
	web.Fail(w, web.Errorf(http.StatusMisdirectedRequest, "Misdirected", "that address has led to another of its followers, and not to the origin"))
	return true
}

// admitting puts a method behind the admission that it has at the origin.
func (s *Server) admitting(path string, next http.Handler) http.Handler {
	switch name, archived := strings.CutPrefix(path, "/xrpc/"+jetstream.Namespace); {
	case path == crawlPath:
		return public.AnyOrigin(http.MethodPost, s.config.Gate.Guard(access.Static, next))
	case name == "planSnapshot":
		return public.AnyOrigin(http.MethodPost, s.config.Gate.Guard(access.Backfill, next))
	case name == "getZstdDictionary":
		return public.AnyOrigin(http.MethodGet, s.config.Gate.Guard(access.Static, next))
	case archived:
		return public.AnyOrigin(http.MethodGet, s.config.Gate.Guard(access.Backfill, next))
	}
	return public.AnyOrigin(http.MethodGet, s.config.Gate.Guard(access.Query, next))
}

// passOn asks in the follower's name. The origin sees nothing of the consumer, whose key in particular stays here.
func (s *Server) passOn(link *origin.Link) http.Handler {
	target, _ := url.Parse(link.URL) // it has been checked
	proxy := &httputil.ReverseProxy{
		Transport: link, ErrorLog: slog.NewLogLogger(s.config.Log.Handler(), slog.LevelDebug),
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL, r.Out.Host = &url.URL{Scheme: target.Scheme, Host: target.Host, Path: r.In.URL.Path, RawQuery: r.In.URL.RawQuery}, ""
			r.Out.Header = http.Header{}
			if r.Out.Body == nil {
				r.Out.GetBody = nil
			}
			for _, name := range []string{"Accept", "Content-Type", "Range", "If-Range", "If-None-Match"} {
				r.Out.Header[name] = r.In.Header[name]
			}
			if r.In.URL.Path != crawlPath {
				r.Out.URL.Path = follow.Prefix + r.In.URL.Path
				link.Sign(r.Out)
			}
		},
		ModifyResponse: func(answer *http.Response) error {
			for _, own := range []string{"Server", "X-Content-Type-Options", "Access-Control-Allow-Origin", "Access-Control-Expose-Headers"} {
				answer.Header.Del(own)
			}
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			web.Fail(w, web.Errorf(http.StatusServiceUnavailable, wire.Unavailable, "this follower is cut off from its origin"))
		},
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Count(r.URL.Path, "/") != 2 { // a consumer must not reach the follower's own calls
			http.NotFound(w, r)
			return
		}
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxFollowRequest)) // so that a slow client holds nothing at the origin
		if err != nil {
			web.Fail(w, web.Invalid("the request's body is over 1 MiB, or did not come"))
			return
		}
		r = r.Clone(r.Context())
		r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
		r.Body, r.ContentLength, r.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
		proxy.ServeHTTP(patientWriter{w}, r)
	})
}

// patientWriter lets a download last for as long as it moves.
type patientWriter struct{ http.ResponseWriter }

func (w patientWriter) Write(p []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(followerStall)) // the port's writers all have deadlines
	return w.ResponseWriter.Write(p)
}

func (w patientWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
