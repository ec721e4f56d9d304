package web

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"strconv"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/hostname"
)

// Body reads a JSON request.
func Body[T any](c *Call) T {
	return decodeBody[T](c, json.NewDecoder(c.Body))
}

// StrictBody is Body for a route that would give a wrong answer if it passed over a field that it does not know.
func StrictBody[T any](c *Call) T {
	decoder := json.NewDecoder(c.Body)
	decoder.DisallowUnknownFields()
	return decodeBody[T](c, decoder)
}

func decodeBody[T any](c *Call, decoder *json.Decoder) (body T) {
	err := decoder.Decode(&body)
	if field, unknown := strings.CutPrefix(fmt.Sprint(err), "json: unknown field "); unknown { // the package has no type for it
		c.Check(Invalid("this route does not support %.80s", field))
	}
	if over, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		c.Check(Errorf(http.StatusRequestEntityTooLarge, "PayloadTooLarge", "the body may have %d bytes at most", over.Limit))
	}
	if wrong, is := errors.AsType[*json.UnmarshalTypeError](err); is && wrong.Field != "" {
		c.Check(Invalid("%s must be %s", wrong.Field, describe(wrong.Type.Kind())))
	}
	c.Require(err == nil, "the body must be a JSON object with the route's fields")
	return body
}

func describe(kind reflect.Kind) string {
	return cmp.Or(map[reflect.Kind]string{
		reflect.String: "text", reflect.Bool: "true or false", reflect.Slice: "a list", reflect.Struct: "an object",
		reflect.Float64: "a number of up to 300 digits",
	}[kind], "a whole number of up to 18 digits")
}

// Query reads a parameter of the URL.
func (c *Call) Query(name string) string { return c.URL.Query().Get(name) }

// Number reads an optional query parameter that lies between low and high.
func (c *Call) Number(name string, preset, low, high int) int {
	n, err := strconv.Atoi(cmp.Or(c.Query(name), strconv.Itoa(preset)))
	c.Require(err == nil && low <= n && n <= high, "%s must be a whole number from %d to %d", name, low, high)
	return min(max(n, low), high)
}

// DID checks a DID's syntax.
func (c *Call) DID(text string) string {
	did, err := syntax.ParseDID(strings.TrimSpace(text))
	c.Require(err == nil, "%.80q is not a DID, which starts with did:plc: or did:web:", text)
	return did.String()
}

// Hostname normalises a host's name.
func (c *Call) Hostname(text string) string {
	host, err := hostname.Normalize(text, c.AllowPrivate)
	c.Require(err == nil, "%v", err)
	return host
}

// Attempt runs a step whose failure does not fail the call, and returns it.
func (c *Call) Attempt(step func(*Call)) error {
	trial := *c
	step(&trial)
	return trial.err
}

// Account fetches the account that text names. An unknown one has only its DID.
func (c *Call) Account(text string) *model.Account {
	if accounts := *Ask(c, control.Accounts, []string{c.DID(text)}); c.OK() {
		return &accounts[0]
	}
	return new(model.Account)
}

// FindHost fetches a host by its normalised name, or returns nil.
func (c *Call) FindHost(name string) (host *control.HostInfo) {
	err := c.Attempt(func(c *Call) { host = Ask(c, control.GetHost, name) })
	if err == nil {
		return host
	}
	if !errors.Is(err, control.ErrNotFound) {
		c.Check(err)
	}
	return nil
}

const badCursor = "cursor must be the one that the last page gave"

// AccountQuery reads the limit and cursor of a list of accounts.
func (c *Call) AccountQuery() control.Page {
	cursor := c.Query("cursor")
	_, err := syntax.ParseDID(cursor)
	c.Require(err == nil || cursor == "", badCursor)
	return control.Page{After: cursor, Limit: c.Number("limit", 500, 1, control.MaxPage)}
}

// RepoQuery is AccountQuery for listRepos, whose cursor may also be a number.
func (c *Call) RepoQuery() control.Page {
	if _, err := strconv.ParseUint(c.Query("cursor"), 10, 63); err != nil {
		return c.AccountQuery()
	}
	return control.Page{After: c.Query("cursor"), Limit: c.Number("limit", 500, 1, control.MaxPage)}
}

// HostQuery reads the limit and cursor of a list of hosts.
func (c *Call) HostQuery() control.HostQuery {
	after, err := strconv.ParseUint(cmp.Or(c.Query("cursor"), "0"), 10, 31)
	c.Require(err == nil, badCursor)
	return control.HostQuery{After: model.HostID(after), Limit: c.Number("limit", 200, 1, control.MaxPage)}
}

// HostCursor is the cursor that leads to the next page, or "" on the last.
func HostCursor(page *control.HostPage) string {
	if page.Next == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(page.Next), 10)
}
