package repair

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/test/atptest"
)

// world is a real Repairer between one scripted host and a sequencer that only
// records. Its fields are used within do.
type world struct {
	// streamExport, if it is set before the host is watched, answers getRepo in parts, and holds no lock.
	streamExport http.HandlerFunc

	t        *testing.T
	repairer *Repairer
	host     model.Host

	mu                 sync.Mutex
	repos              map[string]*atptest.Account
	accounts           map[string]*model.Account
	progress           model.StreamProgress
	othersWait         bool                        // only other accounts hold Settled back
	echoes             bool                        // a new connection brings our last event, and no more
	methods            map[string]http.HandlerFunc // replace the honest ones
	calls              map[string]int
	findings           []model.Finding
	compared           uint32
	fetch              control.Fetch // the one that is furthest on
	looks, markedPages int           // how often it has asked for the stream's progress, and for marked accounts
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	w := &world{
		t: t, repos: map[string]*atptest.Account{}, accounts: map[string]*model.Account{},
		methods: map[string]http.HandlerFunc{}, calls: map[string]int{},
		progress: model.StreamProgress{Read: 10, Settled: 10, Connected: true},
	}
	server := httptest.NewServer(w)
	t.Cleanup(server.Close)
	w.host = model.Host{ID: 1, Name: server.Listener.Addr().String(), Added: time.Now().Add(-time.Hour), Marked: 1}
	network := rpc.NewLone()
	w.serveControl(network)
	client := control.NewClient(network, []string{rpc.LoneAddr}, func() control.Heartbeat { return control.Heartbeat{} })
	w.repairer = New(Config{
		Dir: t.TempDir(), Control: client, Outbound: outbound.New(outbound.Config{AllowPrivate: true}),
		Verifier: verify.New(), Log: slog.New(slog.DiscardHandler),
		Streams: func() Streams { return w },
	})
	var running sync.WaitGroup
	running.Go(func() { client.Run(t.Context()) })
	running.Go(func() { _ = w.repairer.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return w
}

func (w *world) do(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

// add makes a marked account whose host is ahead of us by some commits.
func (w *world) add(name string, ahead int) (*atptest.Account, *model.Account) {
	repo := atptest.NewAccount(name)
	repo.Commit(repo.NewPosts(3)...)
	account := &model.Account{DID: repo.DID, Identity: model.Identity{Host: w.host.Name, Key: repo.Key}, Head: headOf(repo), Mark: 1}
	for range ahead {
		repo.Post()
	}
	w.do(func() { w.repos[repo.DID], w.accounts[repo.DID] = repo, account })
	return repo, account
}

func headOf(repo *atptest.Account) model.Head {
	return model.Head{Rev: repo.Head.Rev, Commit: repo.Head.Commit, Root: repo.Head.Root}
}

func (w *world) await(condition func() bool) {
	w.t.Helper()
	require.Eventually(w.t, func() (ok bool) {
		w.do(func() { ok = condition() })
		return ok
	}, time.Minute, 5*time.Millisecond)
}

// requireEnd waits for the account's mark to clear, by one finding of a kind, at the host's head.
func (w *world) requireEnd(repo *atptest.Account, kind model.FindingKind) {
	w.t.Helper()
	w.await(func() bool { return w.accounts[repo.DID].Mark == 0 })
	w.do(func() {
		findings := slices.DeleteFunc(slices.Clone(w.findings), func(f model.Finding) bool { return f.Basis.DID != repo.DID })
		require.Len(w.t, findings, 1)
		require.Equal(w.t, kind, findings[0].Kind)
		require.Equal(w.t, headOf(repo), w.accounts[repo.DID].Head)
		require.Equal(w.t, kind == model.Resynced, bytes.Contains(findings[0].Frame, repo.CommitBlock))
	})
}

func handle[Q, A any](w *world, network *rpc.Network, method rpc.Method[Q, A], serve func(Q) A) {
	method.Handle(network, func(_ context.Context, request *Q) (reply *A, _ error) {
		w.do(func() { reply = new(serve(*request)) })
		return reply, nil
	})
}

func (w *world) serveControl(network *rpc.Network) {
	handle(w, network, control.Beat, func(control.Heartbeat) control.HeartbeatReply {
		return control.HeartbeatReply{Term: 1, Leading: true, View: &model.View{Version: 1, ClusterVersion: model.NewestVersion}}
	})
	read := func(dids []string) (accounts []model.Account) {
		for _, did := range dids {
			accounts = append(accounts, *w.accounts[did])
		}
		return accounts
	}
	handle(w, network, control.Accounts, read)
	handle(w, network, control.PackedAccounts, func(dids []string) model.Accounts { return read(dids) })
	handle(w, network, control.Marked, func(q control.AccountsOfHost) (page []model.Account) {
		w.markedPages++
		for _, did := range slices.Sorted(maps.Keys(w.accounts)) {
			if a := w.accounts[did]; a.Mark != 0 && did > q.After && len(page) < q.Limit {
				page = append(page, *a)
			}
		}
		return page
	})
	hosted := func(q control.AccountsOfHost) (page []string) {
		for _, did := range slices.Sorted(maps.Keys(w.accounts)) {
			if a := w.accounts[did]; a.Identity.Exists() && did > q.After && len(page) < q.Limit {
				page = append(page, did)
			}
		}
		return page
	}
	handle(w, network, control.HostedDIDs, hosted)
	handle(w, network, control.Hosted, func(q control.AccountsOfHost) []model.Account { return read(hosted(q)) })
	handle(w, network, control.SpareLookup, func(control.Spare) control.None { return control.None{} })
	handle(w, network, control.Lookup, func(did string) model.Identity {
		w.accounts[did].Identity = model.Identity{Host: w.host.Name, Key: w.repos[did].Key}
		w.accounts[did].Resolved = time.Now()
		return w.accounts[did].Identity
	})
	handle(w, network, control.NoteListed, func(l control.Listing) (none control.None) {
		for _, a := range l.Accounts {
			w.accounts[a.DID].Listed = a.Listed
		}
		return none
	})
	handle(w, network, control.Suspect, func(s control.Suspicion) (none control.None) {
		for _, did := range s.DIDs {
			w.accounts[did].Mark++
		}
		return none
	})
	handle(w, network, control.Fetching, func(f control.Fetch) bool {
		wanted := f.Reader == w.fetch.Reader || f.Bytes >= w.fetch.Bytes
		if wanted {
			w.fetch = f
		}
		return wanted
	})
	handle(w, network, control.Compared, func(c control.Comparison) (none control.None) { w.compared = c.Epoch; return none })
	handle(w, network, control.Conclude, func(f model.Finding) model.Account {
		a := w.accounts[f.Basis.DID]
		require.Equal(w.t, a.Identity, f.Basis.Identity)
		w.findings, a.Mark = append(w.findings, f), 0
		switch f.Kind {
		case model.Resynced:
			a.Head = f.Head
		case model.StatusDiffers:
			a.HostStatus = f.Status
		}
		return *a
	})
}

// ServeHTTP sends its answer outside the lock. The repairer may ask the world for something before it reads on.
func (w *world) ServeHTTP(client http.ResponseWriter, r *http.Request) {
	method, out := strings.TrimPrefix(r.URL.Path, "/xrpc/com.atproto.sync."), httptest.NewRecorder()
	if method == "getRepo" && w.streamExport != nil {
		w.do(func() { w.calls[method]++ })
		w.streamExport(client, r)
		return
	}
	w.do(func() {
		w.calls[method]++
		if replaced := w.methods[method]; replaced != nil {
			replaced(out, r)
		} else {
			w.answer(out, r)
		}
	})
	maps.Copy(client.Header(), out.Header())
	client.WriteHeader(out.Code)
	_, _ = out.Body.WriteTo(client)
}

func (w *world) answer(out http.ResponseWriter, r *http.Request) {
	describe := func(repo *atptest.Account) map[string]any {
		commit := repo.Head.Commit.String()
		return map[string]any{"did": repo.DID, "active": true, "rev": repo.Head.Rev.String(), "cid": commit, "head": commit}
	}
	switch repo := w.repos[r.FormValue("did")]; {
	case strings.HasSuffix(r.URL.Path, "listRepos"):
		var page map[string]any // one account a page
		for _, did := range slices.Backward(slices.Sorted(maps.Keys(w.repos))) {
			if did > r.FormValue("cursor") {
				page = map[string]any{"cursor": did, "repos": []any{describe(w.repos[did])}}
			}
		}
		_ = json.NewEncoder(out).Encode(page)
	case repo == nil:
		http.Error(out, `{"error":"RepoNotFound"}`, http.StatusBadRequest)
	case strings.HasSuffix(r.URL.Path, "getRepo"):
		since, _ := tid.Parse(r.FormValue("since"))
		_, _ = out.Write(repo.Export(since))
	default:
		_ = json.NewEncoder(out).Encode(describe(repo))
	}
}

// Progress gives a busy and punctual stream, unless the test has set another.
func (w *world) Progress(model.HostID) (p model.StreamProgress, ok bool) {
	w.do(func() { p, w.looks = w.progress, w.looks+1 })
	if p.Advanced.IsZero() {
		p.Advanced, p.Clock = time.Now(), time.Now()
	}
	return p, true
}

func (w *world) Redial(model.HostID, time.Time) bool {
	w.do(func() {
		if w.calls["redial"]++; w.echoes {
			w.progress.Opened, w.progress.IdleSince, w.progress.Begun = time.Now(), time.Now(), true
		}
	})
	return true
}

func (w *world) IsSilent(model.HostID) bool { return false }

func (w *world) AwaitJudged(context.Context, model.HostID, string, model.StreamPosition) (judged bool) {
	w.do(func() { judged = w.othersWait || w.progress.Settled >= w.progress.Read })
	return judged
}
