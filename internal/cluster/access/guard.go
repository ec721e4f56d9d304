package access

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// refusalTime is how long a request that is ended has to take its error.
const refusalTime = 500 * time.Millisecond

var costs = map[Use]model.Cost{Backfill: model.BackfillBytes, Query: model.QueryBytes, Static: model.QueryBytes, Follow: model.ReplayBytes}

// Guard admits each request, and charges its answer. The handler sees no key in the URL, and finds the pass in the context.
// A request that has been admitted already only has its bytes charged as this use's.
func (g *Gate) Guard(use Use, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if outer, admitted := r.Context().Value(meterKey{}).(*meter); admitted {
			outer.cost = costs[use]
			next.ServeHTTP(w, r)
			return
		}
		p, refusal := g.Admit(r.Context(), r, use)
		if refusal != nil {
			refusal.Write(w)
			return
		}
		defer p.Leave()
		defer unblockAtEnd(p, w)()
		m := &meter{ResponseWriter: w, pass: p, cost: costs[use]}
		r = r.WithContext(context.WithValue(p.ctx, meterKey{}, m))
		r.URL = new(*r.URL)
		_, r.URL.RawQuery = cutKey(r.URL.RawQuery)
		next.ServeHTTP(m, r)
		if p.Refusal() != nil {
			m.WriteHeader(http.StatusOK) // a handler that was cancelled may have written nothing
		}
		if m.cut {
			panic(http.ErrAbortHandler) // or an answer of no stated length would look whole
		}
	})
}

// ChargeAsLive is for an admitted request whose answer is part of the live feed. No quota of history ends that.
func ChargeAsLive(r *http.Request) { r.Context().Value(meterKey{}).(*meter).cost = model.LiveBytes }

// unblockAtEnd frees a write whose client has stopped reading. The writer may not be used once stop has returned.
func unblockAtEnd(p *Pass, w http.ResponseWriter) (stop func()) {
	done := make(chan struct{})
	stopWatching := context.AfterFunc(p.ctx, func() {
		defer close(done)
		if p.Refusal() != nil {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(refusalTime)) // some writers have none
		}
	})
	return func() {
		if !stopWatching() {
			<-done
		}
	}
}

type meterKey struct{}

// meter charges an answer. Once its pass has ended, it gives the refusal in place of the answer, or else cuts that.
type meter struct {
	http.ResponseWriter
	pass *Pass
	cost model.Cost

	begun, cut bool
	refusal    *Refusal // that was given
}

func (m *meter) Unwrap() http.ResponseWriter { return m.ResponseWriter }

func (m *meter) WriteHeader(status int) {
	if m.begun {
		return
	}
	if m.begun, m.refusal = true, m.pass.Refusal(); m.refusal == nil {
		m.ResponseWriter.WriteHeader(status)
		return
	}
	for _, name := range []string{"Content-Length", "Content-Range", "Content-Encoding", "ETag", "Location"} {
		m.Header().Del(name)
	}
	m.pass.gate.metrics.refusals.WithLabelValues(m.refusal.Name).Inc()
	m.refusal.Write(m.ResponseWriter)
}

// Write lets the first through whatever the quota, since that was looked at when the request came.
func (m *meter) Write(data []byte) (int, error) {
	m.WriteHeader(http.StatusOK)
	if m.refusal != nil {
		return 0, m.refusal
	}
	refusal := m.pass.Refusal()
	if m.pass.Bytes() > 0 && m.pass.Use != Static && m.cost != model.LiveBytes {
		refusal = cmp.Or(refusal, m.pass.CheckHistory())
	}
	if refusal != nil {
		m.cut = true
		return 0, refusal
	}
	n, err := m.ResponseWriter.Write(data)
	m.pass.Charge(m.cost, n)
	return n, err
}
