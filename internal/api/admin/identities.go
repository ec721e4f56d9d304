package admin

import (
	"time"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A part of a file shares the log with live events. The search for its place has only the requests that the fence leaves spare.
const partTime, locateTime = time.Minute, 15 * time.Minute

func exportIdentities(c *web.Call) any {
	return web.AskWithin(c, partTime, control.ExportIdentities, web.Body[control.ExportCursor](c))
}

func (a *api) beginImport(c *web.Call) any {
	mark := web.Body[model.FeedMark](c)
	c.Require(mark.Millis > 0 && mark.DID != "", "the body must be a file's mark")
	web.Ask(c, control.ConfirmBounds, control.None{}) // so that having no leader is a quick error
	a.record(c, "identities as of "+time.UnixMilli(mark.Millis).UTC().Format(time.RFC3339))
	round := web.AskWithin(c, locateTime, control.BeginImport, mark)
	return control.LoadedIdentities{Round: *round}
}

func loadIdentities(c *web.Call) any {
	web.AskWithin(c, partTime, control.LoadIdentities, web.Body[control.LoadedIdentities](c))
	return done
}
