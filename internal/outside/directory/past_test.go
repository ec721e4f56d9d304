package directory

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

// Each letter is an operation, ten milliseconds after the last. It names a host, none (-), or is a tombstone (x).
func TestPast(t *testing.T) {
	identity := func(letter rune) model.Identity {
		switch letter {
		case 'x':
			return model.Identity{}
		case '-':
			return model.Unusable
		}
		return model.Identity{Host: string(letter), Key: testKey}
	}
	const anywhere = "abcz"
	for _, c := range []struct {
		log         string
		amended     int64
		hosts       string
		left, since int64
	}{
		{"", 0, "", 0, 0},
		{"aa", 0, "", 0, 10},
		{"axa", 0, "", 0, 10},
		{"-a", 0, "", 0, 20},
		{"bca", 0, "bc", 20, 30},
		{"aabaa", 50, "ab", 30, 40},
		{"baca", 0, "abc", 30, 40},
		{"ababa", 0, "ab", 20, 50},
		{"a-a", 0, "a", 20, 30},
		{"bac", 20, "b", 20, 20},
		{"", 70, anywhere, 0, 70},
		{"a", 70, anywhere, 10, 70},
		{"abc", 70, anywhere, 20, 70},
	} {
		var h AuditLog
		for i, letter := range c.log {
			h.All, h.At = append(h.All, identity(letter)), append(h.At, int64(10*(i+1)))
		}
		past, hosts := h.Past(identity('a'), c.amended), ""
		for _, host := range anywhere {
			if past.Hosts.Has(string(host)) {
				hosts += string(host)
			}
		}
		require.Equal(t, []any{c.hosts, c.left, c.since}, []any{hosts, past.Left, past.Since}, c)
	}
}

func TestATraceCostsOneRequestAndSaysIfTheLogWasWithheld(t *testing.T) {
	const traces = 100
	a := atptest.NewAccount("a")
	for name, c := range map[string]struct {
		status           int
		body             string
		requests, length int
		exists, withheld bool
	}{
		"a log":         {http.StatusOK, strings.ReplaceAll(auditLog(), "did:plc:0", a.DID), traces, 3, true, false},
		"no such DID":   {http.StatusNotFound, `{"message":"DID not registered: x"}`, traces, 0, false, false},
		"no such route": {http.StatusNotFound, "", traces + lackedLogs, 0, true, false},
		"a failing log": {http.StatusBadGateway, "", 2 * traces, 0, true, true},
		"a mangled one": {http.StatusOK, "[{}]", 2 * traces, 0, true, true},
	} {
		var requests atomic.Int64
		client := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if requests.Add(1); !strings.HasSuffix(r.URL.Path, "/log/audit") {
				_, _ = w.Write(a.Document("https://2.example"))
				return
			}
			w.WriteHeader(c.status)
			fmt.Fprint(w, c.body)
		}))
		for range traces {
			identity, log, err := client.Trace(t.Context(), a.DID)
			require.NoError(t, err, name)
			require.Equal(t, []any{c.exists, c.length, c.withheld}, []any{identity.Host == "2.example", len(log.All), log.Withheld}, name)
		}
		require.InDelta(t, c.requests, requests.Load(), 2, name) // a slow run may ask again for a log
	}
}
