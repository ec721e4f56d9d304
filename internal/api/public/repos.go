package public

import (
	"cmp"
	"net/http"
	"net/url"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

type repo struct {
	DID    string `json:"did"`
	Head   string `json:"head,omitempty"`
	Rev    string `json:"rev,omitempty"`
	Active bool   `json:"active"`
	Status string `json:"status,omitempty"`
}

type repoList struct {
	Cursor string `json:"cursor,omitempty"`
	Repos  []repo `json:"repos"`
}

type latestCommit struct {
	CID string `json:"cid"`
	Rev string `json:"rev"`
}

func describeRepo(a *model.Account) repo {
	status := a.Status()
	return repo{DID: a.DID, Active: !status.Inactive, Status: status.Reason}
}

func listRepos(c *web.Call) any {
	query := c.RepoQuery()
	page := web.Ask(c, control.ListAccounts, query)
	for len(page.Accounts) == 0 && page.Next != "" { // some clients take an empty page for the last one
		query.After = page.Next
		page = web.Ask(c, control.ListAccounts, query)
	}
	list := repoList{Cursor: page.Next, Repos: make([]repo, len(page.Accounts))}
	for i := range page.Accounts {
		account := &page.Accounts[i]
		list.Repos[i] = describeRepo(account)
		rev, commit := account.Latest()
		list.Repos[i].Head, list.Repos[i].Rev = commit.String(), rev.String()
	}
	return list
}

// RepoStatus answers getRepoStatus. Operators ask it too, without a key.
func RepoStatus(c *web.Call) any {
	account := knownAccount(c)
	answer := describeRepo(account)
	if rev, _ := account.Latest(); answer.Active && rev != 0 {
		answer.Rev = rev.String()
	}
	return answer
}

func getLatestCommit(c *web.Call) any {
	rev, commit := activeAccount(c).Latest()
	if rev == 0 {
		return repoNotFound("this relay knows no commit of the account yet")
	}
	return latestCommit{CID: commit.String(), Rev: rev.String()}
}

func getRepo(c *web.Call) any {
	account, query := activeAccount(c), url.Values{}
	if since := c.Query("since"); since != "" {
		_, err := tid.Parse(since)
		c.Require(err == nil, "since: %v", err)
		query.Set("since", since)
	}
	return toHost(c, account, "getRepo", query)
}

// getProof is com.atproto.sync.getRecord. The relay keeps no trees, so only the host can prove a record.
func getProof(c *web.Call) any {
	query := url.Values{"collection": {collectionOf(c)}, "rkey": {keyOf(c)}}
	return toHost(c, activeAccount(c), "getRecord", query)
}

func toHost(c *web.Call, account *model.Account, method string, query url.Values) any {
	if !account.Identity.Exists() {
		return repoNotFound("the account's DID document names no host")
	}
	query.Set("did", account.DID)
	return http.RedirectHandler(c.Outbound.HostURL(account.Identity.Host)+prefix+method+"?"+query.Encode(), http.StatusFound)
}

func repoNotFound(why string) error {
	return web.Errorf(http.StatusNotFound, "RepoNotFound", "%s", why)
}

func knownAccount(c *web.Call) *model.Account {
	account := c.Account(c.Query("did"))
	c.Check(unserved(account.IsKnown(), model.Status{}))
	return account
}

func activeAccount(c *web.Call) *model.Account {
	account := knownAccount(c)
	c.Check(unserved(true, account.Status()))
	return account
}

var inactiveErrors = map[string]string{"takendown": "RepoTakendown", "suspended": "RepoSuspended"}

// unserved is nil for an account that is known and active.
func unserved(known bool, status model.Status) error {
	switch {
	case !known:
		return repoNotFound("this relay does not know the account")
	case status.Inactive && status.Reason == "deleted":
		return repoNotFound("the account is deleted")
	case status.Inactive: // statuses are an open set, and the lexicons' errors are not
		name := cmp.Or(inactiveErrors[status.Reason], "RepoDeactivated")
		return web.Errorf(http.StatusForbidden, name, "the account is %s", cmp.Or(status.Reason, "inactive"))
	}
	return nil
}
