package blackbox

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/harness"
)

func awaitText(t *testing.T, want string, read func() string) (text string) {
	t.Helper()
	harness.Await(t, func() error {
		text = read()
		if !strings.Contains(text, want) {
			return fmt.Errorf("%q is not in %s", want, text)
		}
		return nil
	})
	return text
}

func publicAnswer(t *testing.T, n *harness.Node, method string) func() string {
	return func() string {
		var body []byte
		if err := harness.Call(t, n.URL, "", method, nil, &body); err != nil {
			return err.Error()
		}
		return string(body)
	}
}

func TestTroubleIsNotCalledHealth(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	relay := harness.StartRelay(t, w.directory.URL, 1)[0]
	require.Contains(t, awaitText(t, "no host is connected", publicAnswer(t, relay, "_health")), `"status":"ok"`, "none was added yet")

	garbled := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, _, _, err := ws.UpgradeHTTP(r, w); err == nil {
			defer conn.Close()
			_ = wsutil.WriteServerBinary(conn, []byte("no frame"))
			_, _, _ = wsutil.ReadClientData(conn) // until the relay leaves
		}
	}))
	t.Cleanup(garbled.Close)
	name := garbled.Listener.Addr().String()
	relay.Do(t, "hosts", "import", writeLines(t, name))
	status := awaitText(t, "its frames cannot be read", publicAnswer(t, relay, "com.atproto.sync.getHostStatus?hostname="+name))
	require.Contains(t, status, `"status":"offline"`)
	// The answer is still a 200, so that a load balancer leaves the consumers where they are.
	require.Contains(t, awaitText(t, `"status":"warning"`, publicAnswer(t, relay, "_health")), "no host is connected")

	w.announce(relay)
	w.flow(relay)
	forger := w.authors[0]
	forger.RotateKey()
	forger.send(t, forger.Post(), nil)
	var explanation struct{ Flowing bool }
	text := awaitText(t, "bad signature", func() string { return relay.Do(t, "explain", forger.DID, "--json") })
	require.NoError(t, json.Unmarshal([]byte(text), &explanation))
	require.False(t, explanation.Flowing)
	awaitText(t, `"version":"0.`+fmt.Sprint(model.NewestVersion)+`"}`, publicAnswer(t, relay, "_health")) // and no message
}

func TestPublicHealthNamesNoClusterAddress(t *testing.T) {
	t.Parallel()
	nodes := harness.StartRelay(t, harness.NewDirectory(t).URL, 3)
	for _, n := range nodes {
		n.Kill()
	}
	nodes[0].Start(t)
	require.NotContains(t, awaitText(t, "[address]", publicAnswer(t, nodes[0], "_health")), "127.0.0.1")
	output, _ := nodes[0].Try(t, "cluster", "status")
	require.Contains(t, output, nodes[1].ClusterAddr, "the operator is told")
}

func writeLines(t *testing.T, lines ...string) string {
	path := filepath.Join(t.TempDir(), "lines")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	return path
}

func TestExplainTellsARedactionFromATakedown(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	relay := w.startRelay(1)[0]
	w.flow(relay)
	byName, withHost, takenDown := w.authors[0], w.authors[1], w.authors[2]
	relay.Do(t, "accounts", "redact", byName.DID, "--yes", "--no-wait")
	relay.Do(t, "hosts", "redact", withHost.host.Name, "--yes", "--no-wait")
	relay.Do(t, "accounts", "takedown", takenDown.DID)

	require.Contains(t, relay.Do(t, "explain", byName.DID), "redacted the account")
	require.Contains(t, relay.Do(t, "explain", withHost.DID), "redacted the account")
	require.NotContains(t, relay.Do(t, "explain", takenDown.DID), "redacted")
}
