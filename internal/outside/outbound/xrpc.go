package outbound

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	json "github.com/go-json-experiment/json/v1"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	maxAnswer = 64 << 10
	maxBlock  = 1<<20 + maxAnswer // the largest record, and its proof
	maxPage   = 4 << 20
	maxCursor = 8 << 10 // few servers would take a longer one back
	pageSize  = "1000"
)

// Repo is what a host says of an account. Whatever it left out or garbled is zero.
type Repo struct {
	DID    string
	Status model.Status
	Rev    tid.TID
	Commit cid.CID
}

type repoJSON struct {
	DID, Rev, Head, Status string
	Active                 *bool
}

func (r repoJSON) repo() Repo {
	repo := Repo{DID: r.DID, Status: model.Status{Inactive: r.Active != nil && !*r.Active, Reason: clean(r.Status)}}
	repo.Rev, _ = tid.Parse(r.Rev)
	repo.Commit, _ = cid.Parse(r.Head)
	return repo
}

// DescribeServer checks that a host answers as a host of accounts does.
func (c *Client) DescribeServer(ctx context.Context, host string) error {
	var answer struct {
		DID                  string
		AvailableUserDomains []string
	}
	if err := c.query(ctx, host, "server.describeServer", nil, maxAnswer, &answer); err != nil {
		return err
	}
	if answer.DID == "" && answer.AvailableUserDomains == nil {
		return errors.New("describeServer: the answer does not describe a host of accounts")
	}
	return nil
}

// RepoStatus returns an account's status and, if it is active, usually its rev.
func (c *Client) RepoStatus(ctx context.Context, host, did string) (Repo, error) {
	var answer repoJSON
	if err := c.query(ctx, host, "sync.getRepoStatus", url.Values{"did": {did}}, maxAnswer, &answer); err != nil {
		return Repo{}, err
	}
	if answer.DID != did || answer.Active == nil {
		return Repo{}, ErrNoStatus
	}
	return answer.repo(), nil
}

// LatestCommit returns an account's head.
func (c *Client) LatestCommit(ctx context.Context, host, did string) (tid.TID, cid.CID, error) {
	var answer struct{ CID, Rev string }
	if err := c.query(ctx, host, "sync.getLatestCommit", url.Values{"did": {did}}, maxAnswer, &answer); err != nil {
		return 0, cid.CID{}, err
	}
	rev, badRev := tid.Parse(answer.Rev)
	commit, badCID := cid.Parse(answer.CID)
	if badRev != nil || badCID != nil {
		return 0, cid.CID{}, fmt.Errorf("getLatestCommit: %.20q and %.70q are not a rev and a commit", answer.Rev, answer.CID)
	}
	return rev, commit, nil
}

// ListRepos returns a page of a host's accounts, and the next cursor or "".
func (c *Client) ListRepos(ctx context.Context, host, cursor string) ([]Repo, string, error) {
	var answer struct {
		Cursor string
		Repos  listing
	}
	query := url.Values{"limit": {pageSize}}
	if cursor != "" {
		query.Set("cursor", cursor)
	}
	if err := c.query(ctx, host, "sync.listRepos", query, maxPage, &answer); err != nil {
		return nil, "", err
	}
	if len(answer.Cursor) > maxCursor {
		return nil, "", fmt.Errorf("listRepos: %w: the cursor is over %d bytes", ErrTooLarge, maxCursor)
	}
	if answer.Cursor == cursor { // the listing has stopped moving; an empty page does not say so
		return answer.Repos, "", nil
	}
	return answer.Repos, answer.Cursor, nil
}

// GetRepo starts the download of a repository or, if since is not 0, of its
// blocks newer than that rev. The caller bounds its size and time, and closes it.
func (c *Client) GetRepo(ctx context.Context, host, did string, since tid.TID) (io.ReadCloser, error) {
	query := url.Values{"did": {did}}
	if since != 0 {
		query.Set("since", since.String())
	}
	body, err := c.Download(ctx, c.xrpcURL(host, "sync.getRepo", query))
	if err != nil {
		return nil, fmt.Errorf("getRepo: %w", err)
	}
	return body, nil
}

// Block returns one block of a repository, checked against its CID. A record's path, unless it is empty, serves for a host that has no getBlocks.
func (c *Client) Block(ctx context.Context, host, did string, block cid.CID, path string) ([]byte, error) {
	body, err := c.Get(ctx, c.xrpcURL(host, "sync.getBlocks", url.Values{"did": {did}, "cids": {block.String()}}), maxBlock)
	if collection, key, isRecord := strings.Cut(path, "/"); err != nil && isRecord && RetryAfter(err) == 0 {
		body, err = c.Get(ctx, c.xrpcURL(host, "sync.getRecord", url.Values{"did": {did}, "collection": {collection}, "rkey": {key}}), maxBlock)
	}
	if err != nil {
		return nil, fmt.Errorf("getBlocks: %w", err)
	}
	if body, err = car.FindBlock(body, block); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoBlock, err)
	}
	return body, nil
}

// query calls a method of a server that must not be a relay.
func (c *Client) query(ctx context.Context, host, method string, query url.Values, limit int64, answer any) error {
	err := c.get(ctx, c.xrpcURL(host, method, query), limit, func(body []byte, header http.Header) error {
		if isRelay(header.Get("Server")) {
			return ErrIsRelay
		}
		if err := json.Unmarshal(body, answer); err != nil {
			return fmt.Errorf("the answer is not the expected JSON: %w", err)
		}
		return nil
	})
	if _, name, _ := strings.Cut(method, "."); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (c *Client) xrpcURL(host, method string, query url.Values) string {
	address := c.HostURL(host) + "/xrpc/com.atproto." + method
	if len(query) > 0 {
		address += "?" + query.Encode()
	}
	return address
}
