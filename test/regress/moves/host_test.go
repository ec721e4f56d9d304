//go:build regress

package moves

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/network/socket"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// The reference host takes so many calls from one address in a window. It counts exports apart.
const referenceLimit, limitWindow = 3000, 5 * time.Minute

// host is a sound one with the reference host's rate limit, and is fit for large backlogs.
type host struct {
	URL, Name string

	mu     sync.Mutex
	frames [][]byte // by seq - 1; nil if erased
	repos  map[string]*repo
	dids   []string
	wakers socket.Wakers

	failure                 int // the status of every call, if set
	limit                   int // 0 for none
	windowEnds              time.Time
	inWindow, asked, denied int
}

type repo struct {
	*atptest.Account
	rev, commit, status string
}

type object = map[string]any

func newHost(t *testing.T) *host {
	h := &host{repos: map[string]*repo{}, limit: referenceLimit}
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	h.URL = strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	h.Name = strings.TrimPrefix(h.URL, "http://")
	return h
}

func (h *host) locked(use func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	use()
}

// counts are those of the calls about single accounts, and of all that were over the limit.
func (h *host) counts() (asked, denied int) {
	h.locked(func() { asked, denied = h.asked, h.denied })
	return asked, denied
}

func (h *host) send(t *testing.T, a *account, numbered func(seq int64) []byte) harness.Event {
	h.mu.Lock()
	defer h.mu.Unlock()
	e, err := harness.Decode(numbered(int64(len(h.frames) + 1)))
	require.NoError(t, err)
	if r := h.holdLocked(a); e.Type == harness.Account {
		r.status = e.Status
	}
	h.frames = append(h.frames, e.Frame)
	h.wakers.Wake()
	return e
}

// hold gives the host a repository of one old commit, with no event.
func (h *host) hold(a *account) {
	a.w.ago = 2 * year
	a.Post()
	a.w.ago = 0
	h.locked(func() { h.holdLocked(a) })
}

func (h *host) holdLocked(a *account) *repo {
	r := h.repos[a.DID]
	if r == nil {
		r = &repo{Account: a.Account}
		h.repos[a.DID], h.dids = r, append(h.dids, a.DID)
	}
	r.rev, r.commit = a.Head.Rev.String(), a.Head.Commit.String()
	return r
}

func (h *host) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	method := path.Ext(r.URL.Path)
	if method == ".subscribeRepos" {
		h.subscribe(w, r)
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.failure != 0 {
		w.WriteHeader(h.failure)
		return
	}
	if method == ".getRepo" {
		if repo := h.repos[r.FormValue("did")]; repo != nil && repo.status == "" {
			_, _ = w.Write(repo.Export(0))
			return
		}
	}
	w.Header().Set("Content-Type", "application/json")
	status, body := http.StatusTooManyRequests, object{"error": "RateLimitExceeded"}
	if h.admits(w.Header()) {
		status, body = h.answer(method, r)
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body)
}

func (h *host) admits(header http.Header) bool {
	if h.limit == 0 {
		return true
	}
	if time.Now().After(h.windowEnds) {
		h.windowEnds, h.inWindow = time.Now().Add(limitWindow), 0
	}
	if h.inWindow++; h.inWindow > h.limit {
		h.denied++
	}
	header.Set("RateLimit-Limit", fmt.Sprint(h.limit))
	header.Set("RateLimit-Remaining", fmt.Sprint(max(0, h.limit-h.inWindow)))
	header.Set("RateLimit-Reset", fmt.Sprint(h.windowEnds.Unix()))
	return h.inWindow <= h.limit
}

func (h *host) answer(method string, r *http.Request) (int, object) {
	switch method {
	case ".describeServer":
		return http.StatusOK, object{"did": "did:web:localhost", "availableUserDomains": []string{".test"}}
	case ".listRepos":
		return http.StatusOK, h.list(r)
	}
	h.asked++
	switch repo := h.repos[r.FormValue("did")]; {
	case repo == nil || repo.status == "deleted":
		return http.StatusBadRequest, object{"error": "RepoNotFound"}
	case method == ".getRepoStatus":
		return http.StatusOK, repo.entry()
	case repo.status != "":
		return http.StatusBadRequest, object{"error": "Repo" + strings.ToUpper(repo.status[:1]) + repo.status[1:]}
	case method == ".getLatestCommit":
		return http.StatusOK, object{"cid": repo.commit, "rev": repo.rev}
	}
	return http.StatusNotImplemented, object{"error": "MethodNotImplemented"}
}

func (r *repo) entry() object {
	if r.status != "" {
		return object{"did": r.DID, "active": false, "status": r.status}
	}
	return object{"did": r.DID, "active": true, "rev": r.rev}
}

func (h *host) list(r *http.Request) object {
	from, _ := strconv.Atoi(r.FormValue("cursor"))
	to, repos := min(from+1000, len(h.dids)), []object{}
	for _, did := range h.dids[from:to] {
		if repo := h.repos[did]; repo.status != "deleted" {
			entry := repo.entry()
			entry["head"], entry["rev"] = repo.commit, repo.rev
			repos = append(repos, entry)
		}
	}
	if to < len(h.dids) {
		return object{"repos": repos, "cursor": fmt.Sprint(to)}
	}
	return object{"repos": repos}
}

func (h *host) subscribe(w http.ResponseWriter, r *http.Request) {
	var wake chan struct{}
	var next int
	h.locked(func() { wake, next = h.wakers.Add(), len(h.frames) })
	defer h.locked(func() { delete(h.wakers, wake) })
	if cursor, err := strconv.Atoi(r.FormValue("cursor")); err == nil {
		next = cursor
	}
	stream := socket.Stream{Wake: wake}
	stream.Fill = func(batch *socket.Batch) socket.Step {
		h.mu.Lock()
		defer h.mu.Unlock()
		for end := min(next+256, len(h.frames)); next < end; next++ {
			if h.frames[next] != nil {
				batch.Add(ws.OpBinary, h.frames[next])
			}
		}
		if next < len(h.frames) {
			h.wakers.Wake()
		}
		return socket.Continue
	}
	stream.Serve(w, r)
}
