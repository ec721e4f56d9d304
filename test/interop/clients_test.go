//go:build interop

package interop

import (
	"cmp"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// longAgo is a time cursor before any event. Jetstream's clients take 0 for none.
const longAgo = "1000000000000000"

// startRecordClients runs each client of the records feed, with at most one wanted collection.
func startRecordClients(t *testing.T, relayURL string, collection ...string) map[string]*harness.Process {
	clients := map[string]*harness.Process{"browser": startBrowser(t, url.Values{"relay": {relayURL}, "collection": collection})}
	for _, name := range []string{"skyware", "atcute", "v2"} {
		clients[name] = startNode(t, "records.js", append([]string{name, relayURL, longAgo}, collection...)...)
	}
	return clients
}

func startBrowser(t *testing.T, query url.Values) *harness.Process {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, "testdata/page.html") }))
	t.Cleanup(site.Close)
	cmd := chromium(t)
	cmd.Args = append(cmd.Args, site.URL+"/?"+query.Encode())
	return harness.StartProcess(t, "browser", cmd)
}

// chromium prepares Chromium, or the program that CHROMIUM names, so that it reaches nothing but loopback.
func chromium(t *testing.T) *exec.Cmd {
	profile, err := os.MkdirTemp("", "driftwood-browser")
	require.NoError(t, err)
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--enable-logging=stderr", "--user-data-dir=" + profile,
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	// Its helpers may write to the folder for a moment after it has been killed.
	t.Cleanup(func() {
		require.Eventually(t, func() bool { return os.RemoveAll(profile) == nil }, harness.Patience, 100*time.Millisecond)
	})
	cmd := exec.Command(cmp.Or(os.Getenv("CHROMIUM"), "chromium"), args...)
	cmd.Env = append(os.Environ(), "TMPDIR="+profile)
	return cmd
}

var eventLine = regexp.MustCompile(`event (\{.*\}) ?\n`)

// printed returns the events that a client has printed.
func printed(client *harness.Process) (events []string) {
	for _, match := range eventLine.FindAllStringSubmatch(client.Output(), -1) {
		events = append(events, match[1])
	}
	return events
}

// balancer passes connections to one node at a time.
type balancer struct {
	URL    string
	target atomic.Pointer[harness.Node]
}

func startBalancer(t *testing.T, first *harness.Node) *balancer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	b := &balancer{URL: "http://" + listener.Addr().String()}
	b.target.Store(first)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go b.pass(conn)
		}
	}()
	return b
}

func (b *balancer) pass(client net.Conn) {
	defer client.Close()
	node, err := net.Dial("tcp", b.target.Load().Listen)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(node, client)
		node.Close()
	}()
	_, _ = io.Copy(client, node)
}
