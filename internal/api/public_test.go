package api_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const did = "did:web:someone.example.com"

var (
	home = model.Identity{Host: "pds.example.com"}
	head = model.Head{Rev: 1 << 60, Commit: cid.Sum([]byte("commit"))}
)

func rigWith(t *testing.T, account model.Account) *rig {
	r := newRig(t)
	account.DID = did
	lead(r, control.Accounts, func([]string) ([]model.Account, error) { return []model.Account{account}, nil })
	return r
}

func TestActiveAccount(t *testing.T) {
	r := rigWith(t, model.Account{Identity: home, Head: head})
	requireJSON(t, fmt.Sprintf(`{"did":%q,"active":true,"rev":%q}`, did, head.Rev), r.get(syncAPI+"getRepoStatus?did="+did))
	requireJSON(t, fmt.Sprintf(`{"cid":%q,"rev":%q}`, head.Commit, head.Rev), r.get(syncAPI+"getLatestCommit?did="+did))

	answer := r.get(syncAPI + "getRepo?other=1&since=3lrhyflvw3k2a&did=" + did)
	require.Equal(t, http.StatusFound, answer.Code)
	require.Equal(t, "https://pds.example.com"+syncAPI+"getRepo?did=did%3Aweb%3Asomeone.example.com&since=3lrhyflvw3k2a", answer.Header().Get("Location"))
	require.Equal(t, "*", answer.Header().Get("Access-Control-Allow-Origin"))
}

func TestAnAccountWithNoHostIsNotRedirected(t *testing.T) {
	requireError(t, 404, "RepoNotFound", rigWith(t, model.Account{Identity: model.Unusable, Head: head}).get(syncAPI+"getRepo?did="+did))
}

func TestAccountsThatAreNotServed(t *testing.T) {
	inactive := func(reason string) model.Account {
		return model.Account{Identity: home, Head: head, HostStatus: model.Status{Inactive: true, Reason: reason}}
	}
	for _, c := range []struct {
		account      model.Account
		status, name string
		code         int
	}{
		{model.Account{TakenDown: true}, "takendown", "RepoTakendown", 403},
		{inactive("suspended"), "suspended", "RepoSuspended", 403},
		{inactive("deactivated"), "deactivated", "RepoDeactivated", 403},
		{inactive("hibernating"), "hibernating", "RepoDeactivated", 403},
		{model.Account{Head: head}, "deleted", "RepoNotFound", 404},
	} {
		r := rigWith(t, c.account)
		requireJSON(t, fmt.Sprintf(`{"did":%q,"active":false,"status":%q}`, did, c.status), r.get(syncAPI+"getRepoStatus?did="+did))
		requireError(t, c.code, c.name, r.get(syncAPI+"getLatestCommit?did="+did))
		requireError(t, c.code, c.name, r.get(syncAPI+"getRepo?did="+did))
	}
	requireError(t, 404, "RepoNotFound", rigWith(t, model.Account{}).get(syncAPI+"getRepoStatus?did="+did))
	requireError(t, 404, "RepoNotFound", rigWith(t, model.Account{Identity: home}).get(syncAPI+"getLatestCommit?did="+did))
}

func TestListReposReadsOnPastEmptyPages(t *testing.T) {
	r := newRig(t)
	pages := map[string]control.AccountPage{
		"":          {Next: "did:plc:a"},
		"did:plc:a": {Next: did, Accounts: []model.Account{{DID: did, Identity: home, Head: head, TakenDown: true}}},
	}
	lead(r, control.ListAccounts, func(p control.Page) (control.AccountPage, error) { return pages[p.After], nil })
	want := fmt.Sprintf(`{"cursor":%q,"repos":[{"did":%[1]q,"head":%q,"rev":%q,"active":false,"status":"takendown"}]}`, did, head.Commit, head.Rev)
	requireJSON(t, want, r.get(syncAPI+"listRepos"))
	requireJSON(t, `{"repos":[]}`, r.get(syncAPI+"listRepos?cursor="+did))
}

func TestBadInputNamesItsCause(t *testing.T) {
	r := rigWith(t, model.Account{Identity: home, StatusSeq: 1})
	for target, cause := range map[string]string{
		"listRepos?limit=0": "limit", "listRepos?limit=1001": "limit", "listRepos?cursor=%ff": "cursor",
		"listHosts?limit=x": "limit", "listHosts?cursor=-1": "cursor",
		"getHostStatus": "invalid host", "getHostStatus?hostname=localhost:1": "--allow-private-hosts",
		"getRepoStatus?did=alice.example.com": "not a DID", "getRepo?since=x&did=" + did: "since",
	} {
		require.Contains(t, requireError(t, 400, "InvalidRequest", r.get(syncAPI+target)), cause)
	}
	requireError(t, 405, "InvalidRequest", r.get(syncAPI+"requestCrawl"))
	requireError(t, 501, "MethodNotImplemented", r.get(syncAPI+"getBlob"))
	require.Contains(t, requireError(t, 501, "MethodNotImplemented", r.get("/xrpc/network.bsky.jetstream.listSegments")), "use planSnapshot")
	for body, cause := range map[string]string{
		`{"afterSeq":-1}`: "afterSeq", `{"afterSeq":5,"beforeSeq":5}`: "beforeSeq", `{"collections":["*"]}`: "NSID", `{"kinds":["x"]}`: "kinds", `{"dids":"x"}`: "a list",
	} {
		require.Contains(t, requireError(t, 400, "InvalidRequest", r.post("/xrpc/network.bsky.jetstream.planSnapshot", body)), cause)
	}
	requireError(t, 404, "SegmentNotFound", r.get("/xrpc/network.bsky.jetstream.getBlock?segment=x&blockIndex=0"))
	requireError(t, 400, "InvalidRequest", r.get(syncAPI+"listReposByCollection"))
	const dictionary = "/xrpc/network.bsky.jetstream.getZstdDictionary"
	requireError(t, 404, "DictionaryNotFound", r.get(dictionary+"?id=5"))
	requireError(t, 400, "InvalidRequest", r.get(dictionary+"?id=x"))
	for _, query := range []string{"", "?id=2027010801"} { // clients keep it by its id, so it must never change
		require.Equal(t, "43a9fc4241e9d1f70a172244373c9af37b80803f232c9344efe474132f0391ab", fmt.Sprintf("%x", sha256.Sum256(r.get(dictionary+query).Body.Bytes())))
	}
	requireError(t, 501, "MethodNotImplemented", r.get(syncAPI+"subscribeRepos"))
}

func TestHealthGivesItsReason(t *testing.T) {
	var problem error
	r := newRig(t, func(c *api.Config) { c.Health = func() (string, error) { return "no directory", problem } })
	requireJSON(t, `{"status":"warning","version":"","message":"no directory"}`, r.get("/xrpc/_health"))
	problem = errors.New("the disk is full")
	answer := r.get("/xrpc/_health")
	require.Equal(t, "the disk is full", requireError(t, 503, "", answer))
	require.Contains(t, answer.Header().Get("Server"), "atproto-relay")
}

func TestNoLeaderIsUnavailable(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	lead(r, control.GetHost, func(string) (control.HostInfo, error) { return control.HostInfo{}, control.ErrNotLeader })
	requireError(t, 503, "Unavailable", r.get(syncAPI+"getHostStatus?hostname=pds.example.com"))
}

func TestOneAddressCannotTakeEveryPlaceOrBusyTheLeader(t *testing.T) {
	r, release := newRig(t), make(chan struct{})
	var working sync.Mutex
	lead(r, control.ListHosts, func(control.HostQuery) (control.HostPage, error) {
		if !working.TryLock() {
			return control.HostPage{}, errors.New("two lists at once")
		}
		defer working.Unlock()
		<-release
		return control.HostPage{}, nil
	})
	const flood, share = 40, 16
	codes := make(chan int, flood+1)
	ask := func(address string) { codes <- r.get(syncAPI+"listHosts", from(address)).Code }
	for i := range flood {
		go ask(fmt.Sprintf("2001:db8::%d", i))
	}
	for range flood - share {
		require.Equal(t, http.StatusTooManyRequests, <-codes)
	}
	go ask("192.0.2.7")
	close(release)
	for range share + 1 {
		require.Equal(t, http.StatusOK, <-codes)
	}
}

func TestAnIdentityAloneIsNoAccount(t *testing.T) {
	requireError(t, 404, "RepoNotFound", rigWith(t, model.Account{Identity: home}).get(syncAPI+"getRepoStatus?did="+did))
}
