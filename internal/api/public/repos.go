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

// maxEmptyPages bounds the search for an account to list. Some clients take an empty page for the last one.
const maxEmptyPages = 10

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

func (a *API) listRepos(r *http.Request) (any, error) {
	query, err := web.AccountQuery(r)
	if err != nil {
		return nil, err
	}
	var page *control.AccountPage
	for range maxEmptyPages {
		if page, err = web.Ask(r.Context(), a.Control, control.ListAccounts, query); err != nil {
			return nil, err
		}
		query.After = page.Next
		if len(page.Accounts) > 0 || page.Next == "" {
			break
		}
	}
	list := repoList{Cursor: page.Next, Repos: make([]repo, len(page.Accounts))}
	for i := range page.Accounts {
		account := &page.Accounts[i]
		list.Repos[i] = describeRepo(account)
		rev, commit := account.Latest()
		list.Repos[i].Head, list.Repos[i].Rev = commit.String(), rev.String()
	}
	return list, nil
}

func (a *API) getRepoStatus(r *http.Request) (any, error) {
	account, err := a.account(r)
	if err != nil {
		return nil, err
	}
	answer := describeRepo(account)
	if rev, _ := account.Latest(); answer.Active && rev != 0 {
		answer.Rev = rev.String()
	}
	return answer, nil
}

func (a *API) getLatestCommit(r *http.Request) (any, error) {
	account, err := a.activeAccount(r)
	if err != nil {
		return nil, err
	}
	rev, commit := account.Latest()
	if rev == 0 {
		return nil, repoNotFound("this relay knows no commit of the account yet")
	}
	return latestCommit{CID: commit.String(), Rev: rev.String()}, nil
}

func (a *API) getRepo(r *http.Request) (any, error) {
	account, err := a.activeAccount(r)
	if err != nil {
		return nil, err
	}
	query := url.Values{"did": {account.DID}}
	if since := r.URL.Query().Get("since"); since != "" {
		if _, err := tid.Parse(since); err != nil {
			return nil, web.Invalid("since: %s", err)
		}
		query.Set("since", since)
	}
	return http.RedirectHandler(a.Outbound.HostURL(account.Identity.Host)+prefix+"getRepo?"+query.Encode(), http.StatusFound), nil
}

func repoNotFound(why string) error {
	return web.Errorf(http.StatusNotFound, "RepoNotFound", "%s", why)
}

func (a *API) account(r *http.Request) (*model.Account, error) {
	account, err := web.Account(r.Context(), a.Control, r.URL.Query().Get("did"))
	if err == nil && !account.TakenDown && !account.Identity.Exists() && account.Head.Rev == 0 {
		err = repoNotFound("this relay does not know the account")
	}
	return account, err
}

var inactiveErrors = map[string]string{"takendown": "RepoTakendown", "suspended": "RepoSuspended"}

func (a *API) activeAccount(r *http.Request) (*model.Account, error) {
	account, err := a.account(r)
	if err != nil {
		return nil, err
	}
	switch status := account.Status(); {
	case !status.Inactive:
		return account, nil
	case status.Reason == "deleted":
		return nil, repoNotFound("the account is deleted")
	default: // statuses are an open set, and the lexicons' errors are not
		name := cmp.Or(inactiveErrors[status.Reason], "RepoDeactivated")
		return nil, web.Errorf(http.StatusForbidden, name, "the account is %s", cmp.Or(status.Reason, "inactive"))
	}
}
