package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"golang.org/x/net/publicsuffix"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/hostname"
	"driftwood.example/driftwood/internal/outside/outbound"
)

const (
	maxDocument   = 64 << 10
	lookupTimeout = 10 * time.Second
	// nextAfter is how long a directory has to answer while there is another to ask.
	nextAfter = 2 * time.Second
	// Lookups in flight: at one did:web domain, and at all of those.
	domainLookups = 8
	webLookups    = 512
	knownDomains  = 8192
	// tombstoneMessage is all that tells the directory's 404 for a tombstone from that for an unknown DID.
	tombstoneMessage = "DID not available"
	// unknownMessage tells its 404 for an unknown DID from that of a server with no such route.
	unknownMessage = "DID not registered"
)

// Resolve looks a DID up. Only a tombstone gives the zero identity: a DID that is unknown or
// of another method, or whose document names no host and key, is model.Unusable. An error means
// that there was no answer; outbound.RetryAfter tells if the server asked for a pause.
func (c *Client) Resolve(ctx context.Context, did string) (model.Identity, error) {
	return c.resolve(ctx, did, c.fetch)
}

// fetcher asks one directory about a did:plc.
type fetcher func(ctx context.Context, s *server, did string) (model.Identity, error)

func (c *Client) resolve(ctx context.Context, did string, fetch fetcher) (model.Identity, error) {
	parsed, err := syntax.ParseDID(did)
	if err != nil {
		return model.Unusable, nil
	}
	if IsPLC(did) {
		if err := c.awaitLookup(ctx); err != nil {
			return model.Unusable, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	identity := model.Unusable
	switch parsed.Method() {
	case "plc":
		identity, err = c.resolvePLC(ctx, did, fetch)
	case "web":
		identity, err = c.resolveWeb(ctx, parsed)
	}
	if err != nil {
		return model.Unusable, fmt.Errorf("resolve %.100s: %w", did, err)
	}
	return identity, nil
}

// LookupsFail reports whether every directory is failing to answer them.
func (c *Client) LookupsFail() bool {
	return !slices.ContainsFunc(c.resolvers, func(s *server) bool { return !s.pause.failing() })
}

// resolvePLC goes on past a directory that does not know the DID, since a replica trails. That
// answer stands if no other directory gives one. A feed's server need serve no documents, so only a document counts from it.
func (c *Client) resolvePLC(ctx context.Context, did string, fetch fetcher) (model.Identity, error) {
	identity, err := askEach(ctx, c.resolvers, did, fetch)
	if err != nil {
		if found, failed := askEach(ctx, c.standIns, did, fetch); failed == nil && found.Exists() {
			return found, nil
		}
	}
	return identity, err
}

func askEach(ctx context.Context, servers []*server, did string, fetch fetcher) (_ model.Identity, failure error) {
	answered := false
	for i, r := range servers {
		timeout := lookupTimeout
		if i < len(servers)-1 {
			timeout = nextAfter
		}
		asking, cancel := context.WithTimeout(ctx, timeout)
		identity, err := r.call(asking, func() (model.Identity, error) { return fetch(asking, r, did) })
		cancel()
		if err == nil && identity != model.Unusable {
			return identity, nil
		}
		answered, failure = answered || err == nil, err
	}
	if answered {
		failure = nil
	}
	return model.Unusable, failure
}

func (c *Client) fetch(ctx context.Context, s *server, did string) (model.Identity, error) {
	body, err := c.get(ctx, s.url, "/"+url.PathEscape(did), maxDocument)
	switch refusal := outbound.Refusal(err); {
	case err == nil:
		return c.readDocument(did, body)
	case refusal.Status == http.StatusGone, refusal.Status == http.StatusNotFound && strings.HasPrefix(refusal.Message, tombstoneMessage):
		return model.Identity{}, nil
	case namesNobody(err), errors.Is(err, outbound.ErrTooLarge):
		return model.Unusable, nil
	}
	return model.Unusable, err
}

// namesNobody reports a failure that is the server's answer, and will not mend by itself.
func namesNobody(err error) bool {
	return slices.Contains([]int{http.StatusNotFound, http.StatusGone, http.StatusBadRequest}, outbound.Refusal(err).Status)
}

func (c *Client) resolveWeb(ctx context.Context, did syntax.DID) (model.Identity, error) {
	host, usable := c.siteOf(did)
	if !usable {
		return model.Unusable, nil
	}
	return c.site(host).call(ctx, func() (model.Identity, error) {
		if err := c.webSlots.Acquire(ctx, 1); err != nil {
			return model.Unusable, err
		}
		defer c.webSlots.Release(1)
		body, err := c.web.Get(ctx, c.web.HostURL(host)+documentPath, maxDocument)
		switch {
		case namesNobody(err), errors.Is(err, outbound.ErrForbiddenAddress):
			return model.Unusable, nil
		case err != nil:
			return model.Unusable, err
		}
		return c.readDocument(did.String(), body)
	})
}

// site shares its slots with the other sites of its owner, for whom subdomains are free. A pause is its own.
func (c *Client) site(host string) *server {
	owner, err := publicsuffix.EffectiveTLDPlusOne(host)
	if err != nil || hostname.IsPrivate(host) {
		owner = host
	}
	remember := func(key string, fresh *server) *server {
		known, _, _ := c.domains.PeekOrAdd(key, fresh)
		return cmp.Or(known, fresh)
	}
	return remember(host, &server{slots: remember("*."+owner, newServer("", domainLookups, 0)).slots})
}
