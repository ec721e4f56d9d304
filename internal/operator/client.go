package operator

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/secret"
	"driftwood.example/driftwood/internal/system/wait"
)

const maxAnswer = 64 << 20

// newHTTPClient follows no redirect, which would turn a change into a GET.
func newHTTPClient() *http.Client {
	return &http.Client{
		Timeout:       30 * time.Second,
		Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: dialPatiently},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// dialPatiently gives a node that was started a moment ago the time to open its port.
func dialPatiently(ctx context.Context, network, address string) (net.Conn, error) {
	for until := time.Now().Add(listenTime); ; {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if !errors.Is(err, syscall.ECONNREFUSED) || time.Now().After(until) || !wait.Sleep(ctx, pollEvery) {
			return conn, err
		}
	}
}

// target is the flags of every command.
type target struct {
	URL  string `default:"http://127.0.0.1:2470" help:"The address of any node: its --admin-listen, if it has one. For tail, the public address of an edge."`
	JSON bool   `env:"-" help:"Print JSON."`

	out   io.Writer
	meter *meter
	http  *http.Client
}

// AfterApply is called by kong once the flags are read.
func (t *target) AfterApply(app *kong.Context) error {
	t.out, t.meter, t.http = app.Stdout, newMeter(app.Stderr), newHTTPClient()
	given := strings.TrimSpace(t.URL)
	if !strings.Contains(given, "://") {
		given = "http://" + given
	}
	u, err := url.Parse(given)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" || u.User != nil || u.RawQuery != "" {
		return errors.New("--url must look like http://127.0.0.1:2470 or https://relay.example.com; a password goes in DRIFTWOOD_ADMIN_PASSWORD")
	}
	t.URL = strings.TrimSuffix(strings.TrimRight(u.String(), "/"), "/admin") // the dashboard's address will do
	return nil
}

// AfterRun is called by kong before it prints an error.
func (t *target) AfterRun() error {
	t.meter.clear()
	return nil
}

// reader is the flags of a command that reads the relay as a consumer does.
type reader struct {
	target
	KeyFile string `type:"existingfile" placeholder:"FILE" help:"Read a consumer's key here, not from DRIFTWOOD_KEY."`
}

func (r *reader) header(command string) (http.Header, error) {
	key, err := secret.Read("DRIFTWOOD_KEY", r.KeyFile)
	header := http.Header{"User-Agent": {"driftwood " + command}}
	if key != "" {
		header.Set("Authorization", "Bearer "+key)
	}
	return header, err
}

// connection is the flags of a command that uses the admin API.
type connection struct {
	target
	AdminPasswordFile string `type:"existingfile" placeholder:"FILE" help:"Read the admin password, or your token, here, not from DRIFTWOOD_ADMIN_PASSWORD."`

	Reason string `env:"-" placeholder:"TEXT" help:"Why you make a change, for the audit."`

	token string // for the cluster's routes
}

func (c *connection) get(ctx context.Context, path string, query url.Values, answer any) error {
	return c.call(ctx, http.MethodGet, path+"?"+query.Encode(), nil, answer)
}

func (c *connection) post(ctx context.Context, path string, body, answer any) error {
	err := c.call(ctx, http.MethodPost, path, body, answer)
	if change, ok := answer.(interface{ WhyUnsaved() string }); ok && change.WhyUnsaved() != "" {
		c.warn("%s", change.WhyUnsaved())
	}
	return err
}

// call tries the cluster token, if there is one, and then the password.
func (c *connection) call(ctx context.Context, method, path string, body, answer any) error {
	password, err := secret.Read("DRIFTWOOD_ADMIN_PASSWORD", c.AdminPasswordFile)
	if err != nil {
		return err
	}
	var content bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&content).Encode(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.URL+path, &content)
	if err != nil {
		return err
	}
	if c.Reason != "" && method == http.MethodPost {
		query := request.URL.Query()
		query.Set("reason", c.Reason)
		request.URL.RawQuery = query.Encode()
	}
	request.Header.Set("Content-Type", "application/json")
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	} else {
		request.SetBasicAuth("admin", password)
	}
	switch err = c.send(request, answer); {
	case isNamed(err, wire.Unauthenticated) && c.token != "" && password != "":
		c.token = ""
		return c.call(ctx, method, path, body, answer)
	case isNamed(err, wire.Unauthenticated) && c.token == "" && password == "":
		return errors.New("set DRIFTWOOD_ADMIN_PASSWORD to the node's admin password, or give --admin-password-file")
	}
	return err
}

func (t *target) send(request *http.Request, answer any) error {
	client := *t.http
	read, long := answer.(download)
	if long {
		client.Timeout = 0
	}
	response, err := client.Do(request)
	if err != nil {
		return t.unreachable(request.Context(), errors.Unwrap(err))
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return t.refusal(response)
	}
	if long {
		return read(response.Body)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxAnswer)).Decode(answer); err != nil {
		return fmt.Errorf("%s does not answer as a driftwood node does (%w): check --url", t.URL, err)
	}
	return nil
}

func (t *target) unreachable(ctx context.Context, cause error) error {
	if ctx.Err() != nil {
		return errors.New("interrupted")
	}
	advice := "start the node, or set --url to its --listen address, with https:// if it has --tls-cert"
	if _, ok := errors.AsType[*tls.CertificateVerificationError](cause); ok {
		advice = "give --url a name that is in the node's certificate, and name a private authority's file in SSL_CERT_FILE"
	}
	return fmt.Errorf("cannot reach %s (%s): %s", t.URL, outbound.Printable(cause.Error()), advice)
}

func (t *target) refusal(response *http.Response) error {
	refusal := &wire.Error{Status: response.StatusCode}
	if json.NewDecoder(io.LimitReader(response.Body, maxAnswer)).Decode(refusal) != nil || refusal.Message == "" {
		return fmt.Errorf("%s answered with status %d, and not as a driftwood node does: check --url, which needs https:// if the node has --tls-cert", t.URL, response.StatusCode)
	}
	refusal.Message = outbound.Printable(refusal.Message)
	return refusal
}

func isNamed(err error, name string) bool {
	refusal, ok := errors.AsType[*wire.Error](err)
	return ok && refusal.Name == name
}

// confirmation is part of a command that needs --yes, and whose help says why.
type confirmation struct {
	Yes bool `env:"-" help:"Confirm it."`
}

// Validate is called by kong before the command runs.
func (c *confirmation) Validate(app *kong.Context) error {
	if !c.Yes {
		return unconfirmed(app.Selected().Detail)
	}
	return nil
}

// getter asks this relay, or another.
type getter func(ctx context.Context, path string, query url.Values, answer any) error

// mostEmptyPages bounds those of a relay that filters a page after it has read it.
const mostEmptyPages = 1000

// readPages follows a list's cursor, and fails if there are more than most items.
func readPages[T any](ctx context.Context, get getter, meter *meter, path string, query url.Values, most int) ([]T, error) {
	query.Set("limit", cmp.Or(query.Get("limit"), "1000"))
	for items, empty := []T{}, 0; len(items) <= most; {
		var page struct {
			Hosts, DIDs, Redactions []T
			Cursor                  any // indigo has a number for takedowns
		}
		if err := get(ctx, path, query, &page); err != nil {
			return nil, err
		}
		listed, next := slices.Concat(page.Hosts, page.DIDs, page.Redactions), fmt.Sprint(cmp.Or(page.Cursor, any("")))
		items = append(items, listed...)
		if next == "" || next == query.Get("cursor") {
			return items, nil
		}
		if len(listed) == 0 {
			if empty++; empty > mostEmptyPages {
				return nil, fmt.Errorf("%s has given over %d empty pages, and does not end", path, mostEmptyPages)
			}
		}
		query.Set("cursor", next)
		meter.update("listed %s from %s", count(len(items)), path)
	}
	return nil, fmt.Errorf("%s lists over %s items", path, count(most))
}
