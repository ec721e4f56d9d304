package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/api/port"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/followers"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/follow"
	"driftwood.example/driftwood/internal/system/wait"
)

// This file is the origin's end of package follow. A follower has it too, for those behind it.

const (
	// maxFollowRequest has room for the largest filter.
	maxFollowRequest = 1 << 20
	// maxFollowCalls of one key are under way at a node. A follower makes about half as many at most.
	maxFollowCalls = 512
	// A follower that takes nothing for followerStall is dropped.
	followerStall = 30 * time.Second
	// A report names keys and addresses to an operator, so it is bounded.
	maxChain, maxName = 16, 100
	leaderWait        = 3 * time.Second
)

// mountFollowing takes what answers the queries that a follower passes on.
func (s *Server) mountFollowing(queries http.Handler) {
	calls, e := http.NewServeMux(), s.config.Edge
	calls.Handle(answer(follow.AskWord, s.word))
	calls.Handle(withinQuota(answer(follow.Seek, func(r *http.Request, micros *int64) (*follow.Position, error) {
		return e.Seek(r.Context(), micros)
	})))
	calls.Handle(answer(follow.Redactions, s.redactions))
	calls.Handle(answer(follow.Grants, s.grants))
	calls.Handle(answer(follow.Quiet, func(r *http.Request, span *model.QuietSpan) (*model.Seq, error) {
		ctx, cancel := context.WithTimeout(r.Context(), leaderWait)
		defer cancel()
		return control.Call(ctx, s.config.Control, control.QuietThrough, span)
	}))
	calls.Handle(stream(follow.Live, func(r *http.Request, span *follow.Span, send func(context.Context, *follow.Part) error) error {
		access.ChargeAsLive(r)
		return e.Live(r.Context(), span, paced(model.LiveBytes, send))
	}))
	calls.Handle(withinQuota(stream(follow.Events, func(r *http.Request, span *follow.Span, send func(context.Context, *follow.Part) error) error {
		wanted, err := checkSpan(span)
		if err != nil {
			return web.Invalid("%v", err)
		}
		return e.Events(r.Context(), span, wanted, paced(model.ReplayBytes, send))
	})))
	calls.Handle(withinQuota(follow.Prefix+"/xrpc/", http.StripPrefix(follow.Prefix, queries)))
	calls.Handle(follow.Prefix+crawlPath, http.NotFoundHandler())
	s.mux.Handle(follow.Prefix+"/", s.config.Gate.Guard(access.Follow, s.feed(func(_ *edge.Edge, w http.ResponseWriter, r *http.Request) {
		open, _ := s.following.LoadOrStore(access.PassOf(r.Context()).Key, semaphore.NewWeighted(maxFollowCalls))
		if !open.(*semaphore.Weighted).TryAcquire(1) {
			web.Fail(w, web.TooMany("calls at once with that key"))
			return
		}
		defer open.(*semaphore.Weighted).Release(1)
		defer port.Spare(r)()
		calls.ServeHTTP(w, r)
	})))
	s.mux.HandleFunc(follow.Root, func(w http.ResponseWriter, _ *http.Request) {
		web.Fail(w, web.Errorf(http.StatusBadRequest, follow.UnsupportedVersion, "this relay speaks version %s to followers: upgrade it before them", follow.Version))
	})
}

// paced keeps a follower to its plan's rate. A replay that waits gives signs of life. The live feed gives none, so the follower tells its consumers of a halt.
func paced(cost model.Cost, send edge.Sender) edge.Sender {
	return func(ctx context.Context, part *follow.Part) error {
		pass := access.PassOf(ctx)
		for pace := pass.Pace(); pace.Wait(cost) > 0; pace = pace.Renewed(pass.Pace()) {
			if !wait.Sleep(ctx, min(pace.Wait(cost), follow.SignOfLife)) {
				return ctx.Err()
			}
			if cost != model.LiveBytes {
				if err := send(ctx, &follow.Part{}); err != nil {
					return err
				}
			}
		}
		return send(ctx, part)
	}
}

// withinQuota is for the routes that give history. The others go on when a follower's plan has none left.
func withinQuota(pattern string, next http.Handler) (string, http.Handler) {
	return pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refusal := access.PassOf(r.Context()).CheckHistory(); refusal != nil {
			refusal.Write(w)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

func checkSpan(span *follow.Span) (*filter.Filter, error) {
	switch cover := span.Selection.Cover; {
	case span.After < 0 || span.Last <= span.After:
		return nil, errors.New("the span has no seq")
	case span.Selection.Detail != model.WithProofs && span.Selection.Detail != model.WithoutProofs || len(span.Selection.Proved) > 0:
		return nil, errors.New("the span's detail is unknown")
	case slices.ContainsFunc(cover, func(s model.Shard) bool { return s.Index >= s.Of || s.Of >= 1<<16 }) || len(model.CoverOf(cover...)) != len(cover):
		return nil, errors.New("the span's shards are none that consumers could have")
	case span.Filter == nil:
		return nil, nil
	}
	return span.Filter.Filter()
}

func (s *Server) word(r *http.Request, report *follow.Report) (*follow.Word, error) {
	if n := len(report.Followers); n == 0 || n > followers.MaxPerKey || slices.ContainsFunc(report.Followers, isUnsound) {
		return nil, web.Invalid("a report has 1 to %d followers, in chains of up to %d", followers.MaxPerKey, maxChain)
	}
	access.ChargeAsLive(r)
	pass := access.PassOf(r.Context())
	report.Followers[0] = control.Follower{ID: report.Followers[0].ID, Erased: report.Followers[0].Erased, Address: pass.Address.String()}
	for i := range report.Followers {
		report.Followers[i].Keys = slices.Insert(report.Followers[i].Keys, 0, pass.Key)
	}
	return s.config.Edge.Word(r.Context(), report)
}

func isUnsound(f control.Follower) bool {
	return f.Age < 0 || len(f.Keys) >= maxChain || slices.ContainsFunc(append([]string{f.Address}, f.Keys...), func(name string) bool {
		return len(name) > maxName || strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' || r > '~' })
	})
}

func (s *Server) redactions(r *http.Request, after *uint64) (*[]follow.Redaction, error) {
	ctx, cancel := context.WithTimeout(r.Context(), leaderWait)
	defer cancel()
	page, err := control.Call(ctx, s.config.Control, control.ListRedactions, after)
	if err != nil {
		return nil, err
	}
	return new(wire.List(*page, func(r model.Redaction) follow.Redaction { return follow.Redaction{Number: r.Number, DIDs: r.DIDs} })), nil
}

// grants leaves out the operators' tokens.
func (s *Server) grants(r *http.Request, _ *control.None) (*control.GrantList, error) {
	all, err := s.config.Control.AwaitGrants(r.Context())
	if err != nil {
		return nil, err
	}
	return &control.GrantList{Version: all.Version, Grants: slices.Concat(all.Of(model.PlanGrant), all.Of(model.KeyGrant))}, nil
}

// answer serves a call that has one.
func answer[Q, A any](call follow.Call[Q, A], serve func(*http.Request, *Q) (*A, error)) (pattern string, _ http.Handler) {
	return stream(call, func(r *http.Request, request *Q, send func(context.Context, *A) error) error {
		one, err := serve(r, request)
		if err != nil {
			return err
		}
		return send(r.Context(), one)
	})
}

// stream serves a call. An error after the first answer only ends them, and the follower's next call meets it.
func stream[Q, A any](call follow.Call[Q, A], serve func(*http.Request, *Q, func(context.Context, *A) error) error) (pattern string, _ http.Handler) {
	return "POST " + follow.Prefix + "/" + call.Name, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := new(Q)
		if body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxFollowRequest)); err != nil || codec.Unmarshal(body, request) != nil {
			web.Fail(w, web.Invalid("the request must be the CBOR of a call of %s, within 1 MiB", call.Name))
			return
		}
		w.Header().Set("Content-Type", follow.MediaType)
		w.Header().Set("X-Accel-Buffering", "no") // for nginx
		out, begun := http.NewResponseController(w), false
		err := serve(r, request, func(ctx context.Context, one *A) error {
			begun = true
			_ = out.SetWriteDeadline(time.Now().Add(followerStall)) // the port's writers all have deadlines
			defer context.AfterFunc(ctx, func() { _ = out.SetWriteDeadline(time.Now()) })()
			if _, err := w.Write(codec.Marshal(one)); err != nil {
				return err
			}
			return out.Flush()
		})
		if _, worded := errors.AsType[*wire.Error](err); err == nil || begun {
			return
		} else if !worded {
			err = web.Errorf(http.StatusServiceUnavailable, wire.Unavailable, "%s", web.WithoutAddresses(err.Error()))
		}
		web.Fail(w, err)
	})
}
