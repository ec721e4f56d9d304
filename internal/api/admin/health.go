package admin

import (
	"net/http"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
)

// health is /xrpc/_health with the addresses left in.
func (a *API) health(*http.Request) (any, error) {
	warning, err := a.Health()
	if err != nil {
		return nil, web.Errorf(http.StatusServiceUnavailable, wire.Unavailable, "%s", err)
	}
	return wire.Serving(warning), nil
}
