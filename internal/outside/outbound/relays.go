package outbound

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
)

// maxHostPage has room for a thousand hosts with the longest names.
const maxHostPage = 1 << 20

// ListedHost is an entry of another relay's listHosts. Nothing in it is checked.
type ListedHost struct{ Hostname, Status string }

// ListHosts reads a page of the hosts of the relay at a URL. The next cursor is empty after the last, and a page before that may be empty.
func (c *Client) ListHosts(ctx context.Context, relay, cursor string) (hosts []ListedHost, next string, err error) {
	query := url.Values{"limit": {"1000"}}
	if cursor != "" {
		query.Set("cursor", cursor)
	}
	body, err := c.Get(ctx, relay+"/xrpc/com.atproto.sync.listHosts?"+query.Encode(), maxHostPage)
	if err != nil {
		return nil, "", fmt.Errorf("listHosts: %w", err)
	}
	var page struct {
		Hosts  []ListedHost
		Cursor string
	}
	if json.Unmarshal(body, &page) != nil || page.Hosts == nil {
		return nil, "", errors.New("listHosts: the answer is not a list of hosts")
	}
	if page.Cursor == cursor {
		return page.Hosts, "", nil
	}
	return page.Hosts, page.Cursor, nil
}
