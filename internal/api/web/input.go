package web

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"strconv"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/hostname"
)

// Body reads a JSON request.
func Body[T any](r *http.Request) (body T, err error) {
	err = json.NewDecoder(r.Body).Decode(&body)
	if over, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return body, Errorf(http.StatusRequestEntityTooLarge, "PayloadTooLarge", "the body may have %d bytes at most", over.Limit)
	} else if err != nil {
		return body, Invalid("the body must be a JSON object with the route's fields: %.200s", err)
	}
	return body, nil
}

// Number reads an optional query parameter that lies between low and high.
func Number(r *http.Request, name string, preset, low, high int) (int, error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return preset, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < low || n > high {
		return 0, Invalid("%s must be a whole number from %d to %d", name, low, high)
	}
	return n, nil
}

// DID checks a DID's syntax.
func DID(text string) (string, error) {
	did, err := syntax.ParseDID(strings.TrimSpace(text))
	if err != nil {
		return "", Invalid("%.80q is not a DID, which starts with did:plc: or did:web:", text)
	}
	return did.String(), nil
}

// Host normalises a host's name.
func Host(text string, allowPrivate bool) (string, error) {
	host, err := hostname.Normalize(text, allowPrivate)
	if err != nil {
		return "", Invalid("%s", err)
	}
	return host, nil
}

// Account fetches the account that text names. An unknown one has only its DID.
func Account(ctx context.Context, c *control.Client, text string) (*model.Account, error) {
	did, err := DID(text)
	if err != nil {
		return nil, err
	}
	accounts, err := Ask(ctx, c, control.Accounts, []string{did})
	if err != nil {
		return nil, err
	}
	return &(*accounts)[0], nil
}

var errCursor = Invalid("cursor must be the one that the last page gave")

// AccountQuery reads the limit and cursor of a list of accounts.
func AccountQuery(r *http.Request) (control.Page, error) {
	cursor := r.URL.Query().Get("cursor")
	if _, err := syntax.ParseDID(cursor); err != nil && cursor != "" {
		return control.Page{}, errCursor
	}
	limit, err := Number(r, "limit", 500, 1, control.MaxPage)
	return control.Page{After: cursor, Limit: limit}, err
}

// HostQuery reads the limit and cursor of a list of hosts.
func HostQuery(r *http.Request) (control.HostQuery, error) {
	after, err := Number(r, "cursor", 0, 0, math.MaxInt32)
	if err != nil {
		return control.HostQuery{}, errCursor
	}
	limit, err := Number(r, "limit", 200, 1, control.MaxPage)
	return control.HostQuery{After: model.HostID(after), Limit: limit}, err
}

// HostCursor is the cursor that leads to the next page, or "" on the last.
func HostCursor(page *control.HostPage) string {
	if page.Next == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(page.Next), 10)
}
