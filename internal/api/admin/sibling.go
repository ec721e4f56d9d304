package admin

import (
	"net/http"
	"strings"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// fromIndigo reports whether the reference relay forwarded a request, as it does to its siblings.
func fromIndigo(r *http.Request) bool {
	return strings.Contains(strings.Join(r.Header.Values("Via"), ","), "atproto-relay")
}

// readKill takes the request by which indigo's dashboard bans a host.
func (a *API) readKill(r *http.Request) (control.Moderation, error) {
	if !strings.EqualFold(r.URL.Query().Get("block"), "true") {
		return control.Moderation{}, web.Invalid("this relay redials every host that is not banned: add block=true to ban it")
	}
	return a.onHost(control.BanHost)(r)
}

// accountLimit turns a limit of accounts as the API has it into the cluster's.
func (a *API) accountLimit(given int64) (int64, error) {
	switch {
	case given >= 0:
		return given, nil
	case given != wire.Nobody:
		return 0, web.Invalid("a limit of accounts cannot be below -1, which admits nobody; 0 lifts it")
	case !a.Control.View().Reached(model.Version3):
		return 0, web.Errorf(http.StatusConflict, "Unsafe", "a limit that admits nobody can be set once every node has been upgraded")
	}
	return model.Nobody, nil
}

// shownLimit is the reverse, for a limit in force.
func shownLimit(accounts int64) int64 { return max(accounts, wire.Nobody) }
