package edge

import (
	"net/http"

	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/role/edge/admit"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/system/work"
)

// ServeHTTP serves com.atproto.sync.subscribeRepos. The stream goes on after it has returned.
func (e *Edge) ServeHTTP(w http.ResponseWriter, r *http.Request) { e.serve(w, r, render.Form{}) }

// ServeRecords is ServeHTTP for the records feed.
func (e *Edge) ServeRecords(w http.ResponseWriter, r *http.Request) {
	e.serve(w, r, render.Form{Records: true})
}

// ServeRecordsV2 is ServeRecords in the second version of Jetstream's format.
func (e *Edge) ServeRecordsV2(w http.ResponseWriter, r *http.Request) {
	e.serve(w, r, render.Form{Records: true, V2: true})
}

func (e *Edge) serve(w http.ResponseWriter, r *http.Request, form render.Form) {
	turn := work.Enter(work.Admit)
	asked, refused := admit.Parse(r, form)
	turn.Leave()
	if refused == nil {
		refused = e.open(w, r, asked)
	}
	if refused != nil {
		e.metrics.refusals.WithLabelValues(refused.Name).Inc()
		refused.Write(w)
	}
}

// open admits a consumer and starts its stream. That runs by itself, so that the
// request, whose URL may list 10,000 DIDs, is not kept for as long.
func (e *Edge) open(w http.ResponseWriter, r *http.Request, asked admit.Request) *admit.Refusal {
	shift, err := e.enter()
	if err != nil {
		return admit.Unavailable(err)
	}
	defer e.serving.Done()
	pass, refused := e.config.Gate.Admit(shift, r, access.Feed)
	if refused != nil {
		return refused
	}
	// This comes before the upgrade, so that a consumer with no cursor gets every
	// event that is sequenced after it has connected.
	bounds, err := e.confirmer.Confirm(shift)
	if err != nil {
		pass.Leave()
		e.config.Log.Debug("the log's bounds were not confirmed", "error", err)
		return admit.Unavailable(errNoLeader)
	}
	e.cache.NoteRedactions(bounds.Redactions)
	c, refused := e.streams.Open(w, r, asked, pass, *bounds)
	if c == nil {
		pass.Leave()
		return refused
	}
	e.serving.Add(1)
	go c.Attend(shift, *bounds, func() {
		pass.Leave()
		e.serving.Done()
	})
	return nil
}
