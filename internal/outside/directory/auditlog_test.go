package directory

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// auditLog moves did:plc:0 to hosts 1, 2 and 3, of which the last move is overruled.
func auditLog() string {
	f := &fakeFeed{dids: 1, perMilli: 1}
	return fmt.Sprintf("[%s,%s,%s]", f.line(1), f.line(2), strings.Replace(f.line(3), "false", "true", 1))
}

func TestHistory(t *testing.T) {
	client := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/did:plc:0/log/audit", "/did:plc:other/log/audit":
			fmt.Fprint(w, auditLog())
		case "/did:plc:busy/log/audit":
			w.WriteHeader(http.StatusBadGateway)
		default:
			http.NotFound(w, r)
		}
	}))
	log, err := client.AuditLog(t.Context(), "did:plc:0")
	require.NoError(t, err)
	require.Equal(t, model.Identity{Host: "2.example", Key: testKey}, log.Present)
	require.Equal(t, []bool{true, true, false}, []bool{log.Names("1.example"), log.Names("3.example"), log.Names("4.example")})

	log, err = client.AuditLog(t.Context(), "did:plc:unknown")
	require.NoError(t, err)
	require.Zero(t, log)
	for _, did := range []string{"did:plc:other", "did:plc:busy"} {
		_, err = client.AuditLog(t.Context(), did)
		require.Error(t, err, did)
	}
}

func FuzzHistory(f *testing.F) {
	client, err := New(Config{URLs: []string{"http://localhost:1"}})
	require.NoError(f, err)
	f.Add(auditLog())
	f.Add(`{"id":"did:plc:0"}`)
	f.Fuzz(func(t *testing.T, body string) {
		if log, err := client.readAuditLog("did:plc:0", []byte(body)); err == nil && log.Present != model.Unusable {
			require.Contains(t, log.All, log.Present)
		}
	})
}
