package admin

import (
	"context"
	"net/http"
	"time"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
)

// actor is who a request has proved to be.
type actor struct {
	name    string
	role    model.OperatorRole
	expires time.Time // zero for never
}

// The node's own secrets have names that no token can take.
var (
	byPassword      = actor{name: "admin", role: model.Admin}
	byClusterSecret = actor{name: "cluster secret", role: model.Admin}
)

type actorKey struct{}

func withActor(r *http.Request, who actor) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), actorKey{}, who))
}

func actorOf(c *web.Call) actor { return c.Context().Value(actorKey{}).(actor) }

func permit(needed model.OperatorRole, route func(*web.Call) any) func(*web.Call) any {
	return func(c *web.Call) any {
		if who := actorOf(c); !who.role.Covers(needed) {
			return web.Errorf(http.StatusForbidden, "Forbidden", "this needs the role %s, and the token %s has the role %s", needed, who.name, who.role)
		}
		return route(c)
	}
}

func whoAmI(c *web.Call) any {
	who := actorOf(c)
	return wire.Operator{Name: who.name, Role: string(who.role), Expires: who.expires}
}
