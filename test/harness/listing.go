package harness

import (
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Lister is a host whose calls know of events that its stream has left out, and which can lose its disk.
type Lister struct {
	*Host

	mu    sync.Mutex
	whole *Host // has had every event
	empty *Host // stands in for both while the disk is away
}

// NewLister serves a host with no accounts until the test ends.
func NewLister(t *testing.T) *Lister {
	l := &Lister{Host: newHost(), whole: newHost()}
	l.listen(t, http.HandlerFunc(l.route))
	return l
}

// Send puts a frame on the stream.
func (l *Lister) Send(t *testing.T, frame, export []byte) {
	l.Omit(t, frame, export)
	l.Host.Send(t, frame, export)
}

// Omit lets a frame's event happen, and keeps it off the stream.
func (l *Lister) Omit(t *testing.T, frame, export []byte) { l.whole.Send(t, frame, export) }

// RunEmpty makes the host answer calls as if it had no accounts, or as before.
func (l *Lister) RunEmpty(empty bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.empty = nil
	if empty {
		l.empty = newHost()
	}
}

func (l *Lister) route(w http.ResponseWriter, r *http.Request) {
	l.mu.Lock()
	source := l.whole
	if l.empty != nil {
		source = l.empty
	}
	l.mu.Unlock()
	switch r.URL.Path {
	case "/xrpc/com.atproto.sync.subscribeRepos":
		l.subscribe(w, r)
	case "/xrpc/com.atproto.sync.listRepos":
		reply(w, http.StatusOK, object{"repos": listing(source.Sent())})
	default:
		source.mux.ServeHTTP(w, r)
	}
}

// listing says "active" as a status too, as some hosts do.
func listing(history History) (repos []object) {
	dids := map[string]bool{}
	for _, e := range history {
		dids[e.DID] = true
	}
	for _, did := range slices.Sorted(maps.Keys(dids)) {
		head, status := history.Head(did), history.Of(did, Account).Last().Status
		switch status {
		case "":
			repos = append(repos, object{"did": did, "head": head.CID, "rev": head.Rev, "active": true, "status": "active"})
		case "deleted":
		default:
			repos = append(repos, object{"did": did, "head": head.CID, "rev": head.Rev, "active": false, "status": status})
		}
	}
	return repos
}

// ListedRepo is an entry of listRepos.
type ListedRepo struct {
	DID, Head, Rev, Status string
	Active                 bool
}

// ListRepos returns the first thousand accounts that a relay lists, by DID.
func (n *Node) ListRepos(t *testing.T) map[string]ListedRepo {
	t.Helper()
	var page struct{ Repos []ListedRepo }
	require.NoError(t, Call(t, n.URL, "", "com.atproto.sync.listRepos?limit=1000", nil, &page))
	repos := map[string]ListedRepo{}
	for _, repo := range page.Repos {
		repos[repo.DID] = repo
	}
	return repos
}
