package outbound

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

func local(tb testing.TB, handler http.HandlerFunc) (*Client, string) {
	server := httptest.NewServer(handler)
	tb.Cleanup(server.Close)
	return New(Config{AllowPrivate: true}), server.Listener.Addr().String()
}

// dialOnly leads every address to the test's own server.
func dialOnly(server *httptest.Server) dialFunc {
	return func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
	}
}

func answering(status int, body string, header ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		for i := 0; i < len(header); i += 2 {
			w.Header().Set(header[i], header[i+1])
		}
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}
}

// The guard is a pure function here: nothing is dialled.
func TestGuard(t *testing.T) {
	for _, group := range []struct {
		strict, lenient bool
		addresses       string
	}{
		{true, true, "93.184.216.34:443 93.184.216.34:80 [2606:2800::1]:443"},
		{false, true, "93.184.216.34:22 127.0.0.1:443 10.1.2.3:443 172.16.0.1:80 192.168.1.1:443 100.64.0.1:443 [::1]:443 [fd12::1]:443 [::ffff:10.0.0.1]:443"},
		{false, false, "169.254.169.254:80 [::ffff:169.254.169.254]:80 [fe80::1%eth0]:80 0.0.0.0:80 [::]:80 224.0.0.1:80 168.63.129.16:80 100.100.100.200:80 [fd00:ec2::254]:80 [2002:a00:1::]:443"},
	} {
		for address := range strings.FieldsSeq(group.addresses) {
			target := netip.MustParseAddrPort(address)
			require.Equal(t, group.strict, guard{}.check(target) == nil, address)
			require.Equal(t, group.lenient, guard{allowPrivate: true}.check(target) == nil, address)
		}
	}
}

func TestNameOfALocalServerIsRefused(t *testing.T) {
	_, host := local(t, func(http.ResponseWriter, *http.Request) { t.Error("the server was reached") })
	host = strings.Replace(host, "127.0.0.1", "localhost", 1)
	require.ErrorIs(t, New(Config{}).DescribeServer(t.Context(), host), ErrForbiddenAddress)
	_, err := New(Config{}).Subscribe(t.Context(), host, 0)
	require.ErrorIs(t, err, ErrForbiddenAddress)
}

func TestRedirectsAreGuarded(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, r.URL.Query().Get("to"), http.StatusFound)
	}))
	defer server.Close()
	client := New(Config{Dial: dialOnly(server), TLS: server.Client().Transport.(*http.Transport).TLSClientConfig})
	for to, cause := range map[string]string{server.URL: "not public", "http://example.com": "plain HTTP", "": "redirects"} {
		_, err := client.Get(t.Context(), "https://example.com/?to="+to, 10)
		require.ErrorContains(t, err, cause)
	}
}

func TestRefusalsAreShortAndClean(t *testing.T) {
	for want, handler := range map[string]http.HandlerFunc{
		"HTTP 502 Bad Gateway":                           answering(502, "<html>"+strings.Repeat("<p>", 100_000)),
		"HTTP 429 Too Many Requests (retry after 7s)":    answering(429, "", "Retry-After", "7"),
		"HTTP 429 Too Many Requests (retry after 1s)":    answering(429, ""),
		"Unavailable (retry after 1h0m0s)":               answering(503, "", "Retry-After", time.Now().Add(48*time.Hour).UTC().Format(http.TimeFormat)),
		"HTTP 400 Bad Request: RepoNotFound: no such on": answering(400, `{"error":"RepoNotFound","message":"no\nsuch on"}`),
		ErrIsRelay.Error():                               answering(404, "", "Server", "indigo (atproto-relay)"),
	} {
		client, host := local(t, handler)
		_, streamErr := client.Subscribe(t.Context(), host, 0)
		for _, err := range []error{streamErr, client.DescribeServer(t.Context(), host)} {
			require.Error(t, err)
			require.True(t, strings.HasSuffix(err.Error(), want), err)
		}
	}
}

func TestOnlyHostsAreAdmitted(t *testing.T) {
	describe := func(handler http.HandlerFunc) error {
		client, host := local(t, handler)
		return client.DescribeServer(t.Context(), host)
	}
	require.NoError(t, describe(answering(200, `{"did":"did:web:x"}`)))
	require.ErrorIs(t, describe(answering(200, `{"did":"did:web:x"}`, "Server", "atproto-relay")), ErrIsRelay)
	require.ErrorContains(t, describe(answering(200, `<html>`)), "not the expected JSON")
	require.ErrorContains(t, describe(answering(200, `{}`)), "does not describe")
	require.ErrorIs(t, describe(answering(200, strings.Repeat(" ", maxAnswer+1))), ErrTooLarge)

	client, host := local(t, func(w http.ResponseWriter, r *http.Request) {
		if conn, _, _, err := (ws.HTTPUpgrader{Header: http.Header{"server": {"atproto-relay"}}}).Upgrade(r, w); err == nil {
			conn.Close()
		}
	})
	_, err := client.Subscribe(t.Context(), host, 0)
	require.ErrorIs(t, err, ErrIsRelay)
}

func TestSilentServerEndsWithTheContext(t *testing.T) {
	client, host := local(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := client.Subscribe(ctx, host, 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestListings(t *testing.T) {
	commit, rev := cid.Sum(nil), tid.TID(1<<40)
	client, host := local(t, answering(200, fmt.Sprintf(`{"cursor":"c",
		"repos":[{"did":"did:plc:a","head":%q,"rev":%q},{"did":"did:plc:b","head":"?","active":false,"status":"takendown"}]}`, commit, rev)))
	repos, next, err := client.ListRepos(t.Context(), host, "")
	require.NoError(t, err)
	require.Equal(t, "c", next)
	require.Equal(t, []Repo{
		{DID: "did:plc:a", Rev: rev, Commit: commit},
		{DID: "did:plc:b", Status: model.Status{Inactive: true, Reason: "takendown"}},
	}, repos)

	_, next, err = client.ListRepos(t.Context(), host, "c")
	require.NoError(t, err)
	require.Empty(t, next, "a cursor that stands still ends the listing")

	_, err = client.RepoStatus(t.Context(), host, "did:plc:a")
	require.ErrorContains(t, err, "does not give this account's status")
}

func TestEachFormOfAPauseIsRead(t *testing.T) {
	const date, unix, later = "Mon, 01 Jan 2024 00:00:00 GMT", "1704067270", "Mon, 01 Jan 2024 00:01:10 GMT"
	for name, c := range map[string]struct {
		status  int
		headers []string
		want    time.Duration
	}{
		"seconds":                  {429, []string{"RateLimit-Reset", "70"}, 70 * time.Second},
		"a Unix time":              {429, []string{"Date", date, "RateLimit-Reset", unix}, 70 * time.Second},
		"the older name":           {429, []string{"Date", date, "X-RateLimit-Reset", unix}, 70 * time.Second},
		"a date, by a wrong clock": {503, []string{"Date", date, "Retry-After", later}, 70 * time.Second},
		"Retry-After comes first":  {429, []string{"Retry-After", "5", "RateLimit-Reset", "70"}, 5 * time.Second},
		"a moment that has passed": {429, []string{"RateLimit-Reset", unix}, time.Second},
		"far ahead":                {429, []string{"RateLimit-Reset", "999999999999"}, time.Hour},
		"no limit was reached":     {400, []string{"RateLimit-Reset", "70"}, 0},
	} {
		client, host := local(t, answering(c.status, "", c.headers...))
		require.Equal(t, c.want, RetryAfter(client.DescribeServer(t.Context(), host)), name)
	}
}

func FuzzAPauseIsBounded(f *testing.F) {
	f.Add("", "999999999999", "Mon, 01 Jan 0001 00:00:00 GMT")
	f.Add("Fri, 31 Dec 9999 23:59:59 GMT", "", "")
	f.Fuzz(func(t *testing.T, after, reset, date string) {
		pause := retryAfter(&http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {after}, "Ratelimit-Reset": {reset}, "Date": {date}}})
		require.True(t, time.Second <= pause && pause <= maxRetryAfter, pause)
	})
}
