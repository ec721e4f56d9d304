package api

import (
	"net/http"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/atproto/jetstream"
)

// mountAdminPort gives the admin port the public queries too, since the commands and the dashboard use some.
func (s *Server) mountAdminPort() *http.ServeMux {
	s.adminPort = http.NewServeMux()
	s.adminPort.Handle("/", s.mux)
	s.adminPort.Handle("GET /{$}", http.RedirectHandler("/admin/", http.StatusFound))
	for _, feed := range []string{"/xrpc/com.atproto.sync.subscribeRepos", "/subscribe", "/xrpc/" + jetstream.Method} {
		s.adminPort.Handle(feed, elsewhere("the feeds are at the node's --listen address"))
	}
	s.mux.Handle("/admin/", elsewhere("the admin API is at the node's --admin-listen address"))
	return s.adminPort
}

func elsewhere(message string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		web.Fail(w, web.Errorf(http.StatusNotFound, "NotFound", "%s", message))
	}
}

// Administration serves the admin port. It needs AdminApart.
func (s *Server) Administration() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.serve(s.adminPort, w, r) })
}
