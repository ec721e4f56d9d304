package directory

import (
	"context"
	"errors"
	"net/url"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"driftwood.example/driftwood/internal/outside/hostname"
)

// Handle returns the handle that an account's document claims now, in lower case, or "". It is for an operator's one question, and takes no turn.
func (c *Client) Handle(ctx context.Context, did syntax.DID) (string, error) {
	body, err := c.currentDocument(ctx, did)
	var doc struct {
		ID          string
		AlsoKnownAs []string
	}
	if err == nil {
		err = decode(body, &doc)
	}
	if err != nil || doc.ID != did.String() {
		return "", err
	}
	for _, name := range doc.AlsoKnownAs {
		rest, found := strings.CutPrefix(name, "at://")
		if handle, err := syntax.ParseHandle(rest); found && err == nil { // only the first counts
			return handle.Normalize().String(), nil
		}
	}
	return "", nil
}

func (c *Client) currentDocument(ctx context.Context, did syntax.DID) (body []byte, err error) {
	switch did.Method() {
	case "web":
		if host, usable := c.siteOf(did); usable {
			return c.web.Get(ctx, c.web.HostURL(host)+documentPath, maxDocument)
		}
	case "plc":
		for _, r := range c.resolvers {
			if body, err = c.trusted.Get(ctx, r.url+"/"+url.PathEscape(did.String()), maxDocument); err == nil {
				break
			}
		}
		return body, err
	}
	return nil, errors.New("no document can be fetched for such a DID")
}

const documentPath = "/.well-known/did.json"

// siteOf returns the host that serves a did:web.
func (c *Client) siteOf(did syntax.DID) (host string, usable bool) {
	name := did.Identifier()
	host, err := hostname.Normalize(strings.NewReplacer("%3A", ":", "%3a", ":").Replace(name), c.allowPrivate)
	return host, err == nil && !strings.Contains(name, ":")
}
