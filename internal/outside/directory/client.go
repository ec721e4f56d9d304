// Package directory learns which host and key speak for an account: by looking
// one DID up, and by following the PLC directory's feed of changes. It keeps no
// identities, and trusts the directory: operations' signatures are not checked.
package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/net/publicsuffix"
	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/hostname"
	"driftwood.example/driftwood/internal/outside/outbound"
)

const (
	maxDocument   = 64 << 10
	lookupTimeout = 10 * time.Second
	// Lookups in flight: at the directory, at one did:web domain, and at all of those.
	plcLookups    = 256
	domainLookups = 8
	webLookups    = 512
	knownDomains  = 8192
)

// Config describes a Client.
type Config struct {
	// URL is the PLC directory. The operator chose it, so it may be private.
	URL string
	// Outbound fetches did:web documents.
	Outbound *outbound.Client
	// AllowPrivate admits identities whose host is NAME:PORT.
	AllowPrivate bool
	UserAgent    string
	Log          *slog.Logger
}

// Client is safe for concurrent use.
type Client struct {
	url, addr    string
	trusted, web *outbound.Client
	allowPrivate bool
	log          *slog.Logger
	noFeed       sync.Once

	plc      *server
	domains  *lru.Cache[string, *server]
	webSlots *semaphore.Weighted
}

// New checks the configuration. It makes no request.
func New(config Config) (*Client, error) {
	address := strings.TrimRight(strings.TrimSpace(config.URL), "/")
	u, err := url.Parse(address)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" || u.RawQuery != "" {
		return nil, fmt.Errorf("the directory's URL %q must look like https://HOST or http://HOST:PORT", config.URL)
	}
	domains, err := lru.New[string, *server](knownDomains)
	if err != nil {
		return nil, err
	}
	return &Client{
		url:          address,
		addr:         net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), u.Scheme)),
		trusted:      outbound.New(outbound.Config{AllowPrivate: true, UserAgent: config.UserAgent, IdlePerHost: plcLookups}),
		web:          config.Outbound,
		allowPrivate: config.AllowPrivate,
		log:          cmp.Or(config.Log, slog.Default()),
		plc:          newServer(plcLookups),
		domains:      domains,
		webSlots:     semaphore.NewWeighted(webLookups),
	}, nil
}

// Dial opens a connection to the directory and closes it, which a slow or busy directory does not hold up.
func (c *Client) Dial(ctx context.Context) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", c.addr)
	if err != nil {
		return err
	}
	return conn.Close()
}

// Resolve looks a DID up. One that is unknown, tombstoned or of another method,
// or whose document is unusable, has the zero identity. An error means that
// there was no answer; outbound.RetryAfter tells if the server asked for a pause.
func (c *Client) Resolve(ctx context.Context, did string) (model.Identity, error) {
	parsed, err := syntax.ParseDID(did)
	if err != nil {
		return model.Identity{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	var identity model.Identity
	switch parsed.Method() {
	case "plc":
		identity, err = c.resolvePLC(ctx, did)
	case "web":
		identity, err = c.resolveWeb(ctx, parsed)
	}
	switch outbound.Refusal(err).Status {
	case http.StatusNotFound, http.StatusGone, http.StatusBadRequest:
		return model.Identity{}, nil
	}
	if err != nil {
		return model.Identity{}, fmt.Errorf("resolve %.100s: %w", did, err)
	}
	return identity, nil
}

func (c *Client) resolvePLC(ctx context.Context, did string) (model.Identity, error) {
	body, err := c.plc.call(ctx, func() ([]byte, error) {
		return c.trusted.Get(ctx, c.url+"/"+url.PathEscape(did), maxDocument)
	})
	if err != nil {
		return model.Identity{}, err
	}
	return c.readDocument(did, body)
}

func (c *Client) resolveWeb(ctx context.Context, did syntax.DID) (model.Identity, error) {
	name := did.Identifier()
	host, err := hostname.Normalize(strings.NewReplacer("%3A", ":", "%3a", ":").Replace(name), c.allowPrivate)
	if hasPath := strings.Contains(name, ":"); err != nil || hasPath {
		return model.Identity{}, nil
	}
	body, err := c.domain(host).call(ctx, func() ([]byte, error) {
		if err := c.webSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer c.webSlots.Release(1)
		return c.web.Get(ctx, c.web.HostURL(host)+"/.well-known/did.json", maxDocument)
	})
	if err != nil && !errors.Is(err, outbound.ErrForbiddenAddress) && !errors.Is(err, outbound.ErrTooLarge) {
		return model.Identity{}, err
	}
	identity, _ := c.readDocument(did.String(), body) // what the domain serves is its answer, even if that is not JSON
	return identity, nil
}

// domain groups hosts by their owner, for whom subdomains are free.
func (c *Client) domain(host string) *server {
	if owner, err := publicsuffix.EffectiveTLDPlusOne(host); err == nil && !hostname.IsPrivate(host) {
		host = owner
	}
	fresh := newServer(domainLookups)
	if known, ok, _ := c.domains.PeekOrAdd(host, fresh); ok {
		return known
	}
	return fresh
}

// server paces the lookups at one place.
type server struct {
	slots *semaphore.Weighted

	mu         sync.Mutex
	quietUntil time.Time
}

func newServer(slots int64) *server { return &server{slots: semaphore.NewWeighted(slots)} }

func (s *server) call(ctx context.Context, get func() ([]byte, error)) ([]byte, error) {
	if err := s.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.slots.Release(1)
	if wait := s.keepQuiet(0); wait > 0 {
		return nil, &outbound.StatusError{Status: http.StatusTooManyRequests, RetryAfter: wait.Round(time.Millisecond)}
	}
	body, err := get()
	s.keepQuiet(outbound.RetryAfter(err))
	return body, err
}

// keepQuiet extends the pause to at least d from now, and returns what is left of it.
func (s *server) keepQuiet(d time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	left := max(d, s.quietUntil.Sub(now))
	s.quietUntil = now.Add(left)
	return left
}
