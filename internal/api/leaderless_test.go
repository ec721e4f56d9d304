package api_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"driftwood.example/driftwood/internal/api"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

func TestListsWithoutALeaderAllSaySo(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(c *api.Config) { c.Control = control.NewClient(rpc.NewLone(), nil, nil) })
	answers := make(chan *httptest.ResponseRecorder, 3)
	for range cap(answers) {
		go func() { answers <- r.get(syncAPI + "listRepos") }()
	}
	for range cap(answers) {
		requireError(t, http.StatusServiceUnavailable, wire.Unavailable, <-answers)
	}
}
