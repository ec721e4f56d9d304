package directory

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/test/atptest"
)

func answering(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}
}

func TestResolveTellsNoFromNoAnswer(t *testing.T) {
	account := atptest.NewAccount("alice")
	good := string(account.Document("https://PDS.example/"))
	found := model.Identity{Host: "pds.example", Key: account.Key}
	edit := func(old, with string) http.HandlerFunc {
		require.Contains(t, good, old)
		return answering(200, strings.Replace(good, old, with, 1))
	}
	for name, test := range map[string]struct {
		handler  http.HandlerFunc
		want     model.Identity
		noAnswer bool
	}{
		"found":           {handler: answering(200, good), want: found},
		"another service": {handler: edit(`"service":[`, `"service":[{"id":"#x","serviceEndpoint":{"a":1}},`), want: found},
		"a path":          {handler: edit("https://PDS.example/", "https://pds.example/pds"), want: found},
		"unknown":         {handler: answering(404, `{"message":"DID not registered: x"}`), want: model.Unusable},
		"a proxy's 404":   {handler: answering(404, "<html>"), want: model.Unusable},
		"tombstoned":      {handler: answering(404, `{"message":"DID not available: x"}`)},
		"gone":            {handler: answering(410, "")},
		"another's":       {handler: answering(200, string(atptest.NewAccount("bob").Document("https://pds.example"))), want: model.Unusable},
		"no key":          {handler: edit("Multikey", "RSA"), want: model.Unusable},
		"no host":         {handler: edit("https://PDS.example/", "mailto:a@b"), want: model.Unusable},
		"down":            {handler: answering(503, ""), noAnswer: true, want: model.Unusable},
		"a proxy's page":  {handler: answering(200, "<html>"), noAnswer: true, want: model.Unusable},
	} {
		got, err := serve(t, test.handler).Resolve(t.Context(), account.DID)
		require.Equal(t, test.noAnswer, err != nil, "%s: %v", name, err)
		require.Equal(t, test.want, got, name)
	}
}

func TestUnresolvableDIDsCostNoRequest(t *testing.T) {
	client := serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the directory was asked") }))
	client.web = nil
	for _, did := range []string{"", "did:key:abc", "did:plc:../export", "did:web:localhost", "did:web:localhost:80", "did:web:a.test%2Fpath"} {
		got, err := client.Resolve(t.Context(), did)
		require.NoError(t, err)
		require.Equal(t, model.Unusable, got)
	}
}

func TestRetryAfterHoldsAcrossCalls(t *testing.T) {
	var calls atomic.Int32
	client := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		calls.Add(1)
		w.Header().Set("Retry-After", "600")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	for n := range 5 {
		_, err := client.Resolve(t.Context(), fmt.Sprint("did:plc:", n))
		require.Greater(t, outbound.RetryAfter(err), 5*time.Minute)
	}
	require.EqualValues(t, 1, calls.Load())
}

func webDID(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return "did:web:" + strings.Replace(server.Listener.Addr().String(), ":", "%3A", 1)
}

func TestAFailingSiteIsNoTombstone(t *testing.T) {
	client := serve(t, http.NotFoundHandler())
	for _, site := range []http.HandlerFunc{answering(404, ""), answering(410, ""), answering(200, `{"id":"did:web:other.example"}`)} {
		got, err := client.Resolve(t.Context(), webDID(t, site))
		require.NoError(t, err)
		require.Equal(t, model.Unusable, got)
	}
}

func TestASiteThatServesAMaintenancePageIsAway(t *testing.T) {
	client := serve(t, http.NotFoundHandler())
	for _, page := range []string{"<html>", `{"status":"maintenance"}`, "", strings.Repeat("<p>", maxDocument)} {
		_, err := client.Resolve(t.Context(), webDID(t, answering(200, page)))
		require.Error(t, err, "%.20s", page)
	}
}

func TestLookupsGoPastADirectoryThatIsDownOrTrails(t *testing.T) {
	account := atptest.NewAccount("alice")
	var config Config
	for _, handler := range []http.HandlerFunc{answering(503, ""), answering(404, ""), answering(200, string(account.Document("https://pds.example")))} {
		config.URLs = append(config.URLs, serve(t, handler).resolvers[0].url)
	}
	client, err := New(config)
	require.NoError(t, err)
	for range 2 * breakerFailures {
		got, err := client.Resolve(t.Context(), account.DID)
		require.NoError(t, err)
		require.Equal(t, "pds.example", got.Host)
	}
	require.False(t, client.LookupsFail())
}

func TestSlowWebHostHoldsUpNobodyElse(t *testing.T) {
	client := serve(t, answering(404, ""))
	var stuck atomic.Int32
	slow := webDID(t, func(_ http.ResponseWriter, r *http.Request) { stuck.Add(1); <-r.Context().Done() })
	for range 2 * webLookups {
		go client.Resolve(t.Context(), slow) //nolint:errcheck // these end with the test
	}
	require.Eventually(t, func() bool { return stuck.Load() >= domainLookups }, time.Minute, time.Millisecond)

	account := atptest.NewAccount("web")
	account.DID = webDID(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/.well-known/did.json" {
			_, _ = w.Write(account.Document("http://localhost:2583"))
		}
	})
	got, err := client.Resolve(t.Context(), account.DID)
	require.NoError(t, err)
	require.Equal(t, model.Identity{Host: "localhost:2583", Key: account.Key}, got)
	_, err = client.Resolve(t.Context(), "did:plc:other")
	require.NoError(t, err)
	require.EqualValues(t, domainLookups, stuck.Load())
	a, b := client.site("a.example.com"), client.site("b.example.com")
	require.Same(t, a.slots, b.slots)
	a.pause.record(&outbound.StatusError{Status: http.StatusServiceUnavailable, RetryAfter: time.Hour})
	require.Error(t, client.site("a.example.com").pause.admit())
	require.NoError(t, b.pause.admit(), "one site asks only for itself")
}

func TestEveryTypeOfOperation(t *testing.T) {
	feed := &fakeFeed{spacing: 1}
	lines := []string{
		feed.line(1),
		fmt.Sprintf(`{"seq":2,"did":"did:plc:2","operation":{"type":"create","signingKey":%q,"service":"old.example"}}`, keyText),
		`{"seq":3,"did":"did:plc:3","operation":{"type":"plc_tombstone"}}`,
		`{"seq":4,"did":"did:plc:4","operation":{"type":"plc_operation","services":[],"verificationMethods":{"atproto":7}}}`,
		`{"seq":5,"did":"did:plc:5","nullified":true,"operation":{"type":"plc_tombstone"}}`,
	}
	require.Equal(t, []Change{
		{DID: "did:plc:1", Identity: model.Identity{Host: "1.example", Key: testKey}},
		{DID: "did:plc:2", Identity: model.Identity{Host: "old.example", Key: testKey}},
		{DID: "did:plc:3"}, {DID: "did:plc:4", Identity: model.Unusable}, {DID: "did:plc:5", Identity: model.Unusable},
	}, readExport(t, strings.Join(lines, "\r\n")))
}

func readExport(t *testing.T, export string) (changes []Change) {
	client := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("after") == "0" {
			fmt.Fprint(w, export)
		}
	}))
	require.NoError(t, client.Import(t.Context(), "", func(u Update) error { changes = append(changes, u.Changes...); return nil }))
	return changes
}

func TestRecordedDocumentsAgreeWithTheRecordedFeed(t *testing.T) {
	client, last := serve(t, http.NotFoundHandler()), map[string]model.Identity{}
	for line := range bytes.Lines(atptest.SharedFile(t, "reference-pds/timeline.jsonl")) {
		var recorded struct {
			Kind, DID, PDS, Key string
			Doc                 json.RawMessage
		}
		require.NoError(t, json.Unmarshal(line, &recorded))
		if recorded.Kind == "doc" {
			identity, err := client.readDocument(recorded.DID, recorded.Doc)
			require.NoError(t, err)
			require.Equal(t, recorded.PDS+" "+recorded.Key, "http://"+identity.Host+" "+identity.Key.String())
			last[recorded.DID] = identity
		}
	}
	followed := map[string]model.Identity{}
	for _, change := range readExport(t, string(atptest.SharedFile(t, "reference-pds/plc-export.jsonl"))) {
		followed[change.DID] = change.Identity
	}
	require.Len(t, last, 5)
	require.Equal(t, last, followed)
}

func BenchmarkResolve(b *testing.B) {
	account := atptest.NewAccount("alice")
	client := serve(b, answering(200, string(account.Document("https://pds.example"))))
	b.SetParallelism(8)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if identity, err := client.Resolve(b.Context(), account.DID); !identity.Exists() {
				b.Error("not resolved:", err)
			}
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "lookups/s")
}

func TestOneDirectoryThatFailsDoesNotUndoAnothersAnswer(t *testing.T) {
	account := atptest.NewAccount("alice")
	urlOf := func(status int, body string) string { return serve(t, answering(status, body)).resolvers[0].url }
	down, unaware, knows := urlOf(500, ""), urlOf(404, ""), urlOf(200, string(account.Document("https://pds.example")))
	for name, test := range map[string]struct {
		Config
		host     string
		noAnswer bool
	}{
		"the stand-in is down":          {Config: Config{URLs: []string{unaware, down}}},
		"the feed's server knows":       {Config: Config{URLs: []string{down}, FeedURLs: []string{knows}}, host: "pds.example"},
		"the feed's server has no page": {Config: Config{URLs: []string{down}, FeedURLs: []string{unaware}}, noAnswer: true},
	} {
		client, err := New(test.Config)
		require.NoError(t, err)
		got, err := client.Resolve(t.Context(), account.DID)
		require.Equal(t, test.noAnswer, err != nil, name)
		require.Equal(t, test.host, got.Host, name)
	}
}
