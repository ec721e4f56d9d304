package outbound

import (
	"context"
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// Head is LatestCommit for a host that may lack that method. The commit is zero if it gives only a rev.
// Of its list only the first page is read, since such hosts are small.
func (c *Client) Head(ctx context.Context, host, did string) (tid.TID, cid.CID, error) {
	rev, commit, err := c.LatestCommit(ctx, host, did)
	if !mayLackMethod(err) {
		return rev, commit, err
	}
	repo, failed := c.RepoStatus(ctx, host, did)
	if repo.Rev == 0 && !repo.Status.Inactive && (Refusal(failed).Status == 0 || mayLackMethod(failed)) {
		repos, _, _ := c.ListRepos(ctx, host, "") // the first failure stands for all
		if i := slices.IndexFunc(repos, func(r Repo) bool { return r.DID == did }); i >= 0 {
			repo = repos[i]
		}
	}
	if repo.Rev == 0 || repo.Status.Inactive {
		return 0, cid.CID{}, err
	}
	return repo.Rev, repo.Commit, nil
}

// mayLackMethod reports a refusal that says nothing of the account, and asks for no pause.
func mayLackMethod(err error) bool {
	refusal := Refusal(err)
	return refusal.Status != 0 && RetryAfter(err) == 0 && !strings.HasPrefix(refusal.Name, "Repo")
}
