package admin

import (
	"strings"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// fromIndigo reports whether the reference relay forwarded a request, as it does to its siblings.
func fromIndigo(c *web.Call) bool {
	return strings.Contains(strings.Join(c.Header.Values("Via"), ","), "atproto-relay")
}

// readKill takes the request by which indigo's dashboard bans a host.
func readKill(c *web.Call) control.Moderation {
	c.Require(strings.EqualFold(c.Query("block"), "true"), "this relay redials every host that is not banned: add block=true to ban it")
	return onHost(control.BanHost)(c)
}

// accountLimit turns a limit of accounts as the API has it into the cluster's.
func accountLimit(c *web.Call, given int64) int64 {
	if given >= 0 {
		return given
	}
	c.Require(given == wire.Nobody, "a limit of accounts cannot be below -1, which admits nobody; 0 lifts it")
	return model.Nobody
}

// shownLimit is the reverse, for a limit in force.
func shownLimit(accounts int64) int64 { return max(accounts, wire.Nobody) }
