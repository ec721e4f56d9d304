package blackbox

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// hangUp returns once the node has logged a text once more.
func hangUp(t *testing.T, n *harness.Node, outcome string) {
	t.Helper()
	before := strings.Count(n.Output(), outcome)
	require.NoError(t, syscall.Kill(n.Pid(), syscall.SIGHUP))
	harness.Await(t, func() error {
		if strings.Count(n.Output(), outcome) == before {
			return fmt.Errorf("the node has not logged %q", outcome)
		}
		return nil
	})
}

func TestSecretsAreRotatedWithoutARestart(t *testing.T) {
	harness.NeedsReal(t, "signals")
	t.Parallel()
	const oldSecret, newSecret = "the first cluster secret", "the second cluster secret"
	w, dir := newWorld(t), t.TempDir()
	write := func(name, text string) string {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	nodes := []*harness.Node{harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL)}
	harness.Link(nodes...)
	files := []string{
		"DRIFTWOOD_ADMIN_PASSWORD_FILE=" + write("password", nodes[0].Password),
		"DRIFTWOOD_CLUSTER_SECRET_FILE=" + write("secret", oldSecret), "DRIFTWOOD_PREVIOUS_CLUSTER_SECRET_FILE=" + write("previous", ""),
	}
	for _, n := range nodes {
		n.Env = append(n.Env, files...)
		n.Start(t)
	}
	nodes[0].Do(t, "cluster", "init")
	harness.AwaitHealth(t, nodes...)
	w.announce(nodes[0])

	write("secret", "short")
	hangUp(t, nodes[0], "keeping the old secrets")
	write("secret", newSecret)
	write("password", "")
	hangUp(t, nodes[0], "keeping the old secrets")
	require.NoError(t, nodes[0].RequestCrawl(t.Context(), w.authors[0].host.Name))

	write("password", "the admin's next password")
	for _, previous := range []string{oldSecret, ""} {
		write("previous", previous)
		for _, n := range nodes {
			hangUp(t, n, "were read again")
			w.flow(nodes...)
		}
	}
	require.ErrorContains(t, nodes[0].RequestCrawl(t.Context(), w.authors[0].host.Name), "wrong or missing password")
	nodes[0].Do(t, "hosts", "list")
	nodes[2].Stop(t)
	nodes[2].Start(t) // it knows only the new secret
	w.flow(nodes...)
}

func TestHealthWarnsOfACertificateUntilAHangUpBringsItsRenewal(t *testing.T) {
	harness.NeedsReal(t, "signals")
	t.Parallel()
	w, file := newWorld(t), filepath.Join(t.TempDir(), "pair.pem")
	testkit.WriteCertificate(t, file, 2000*time.Hour, 100*time.Hour)
	n := harness.NewNode(t, w.directory.URL)
	n.Start(t, "--tls-cert", file, "--tls-key", file)
	n.URL, n.Env = "https://"+n.Listen, append(n.Env, "SSL_CERT_FILE="+file)
	harness.Await(t, func() error { _, err := n.Try(t, "hosts", "add", w.authors[0].host.Name); return err })
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	awaitHealth := func(text string) (served time.Time) {
		harness.Await(t, func() error {
			answer, err := client.Get(n.URL + "/xrpc/_health")
			require.NoError(t, err)
			defer answer.Body.Close()
			body, err := io.ReadAll(answer.Body)
			served = answer.TLS.PeerCertificates[0].NotAfter
			if err == nil && !strings.Contains(string(body), text) {
				return errors.New(string(body))
			}
			return err
		})
		return served
	}
	old := awaitHealth("certificate expires on")
	testkit.WriteCertificate(t, file, 0, 2000*time.Hour)
	hangUp(t, n, "were read again")
	require.True(t, awaitHealth(`"status"`).After(old))
	awaitHealth(`"status":"ok"`)
}

func TestTheLogWarnsOfDoubtfulSettingsAndHidesNoChange(t *testing.T) {
	harness.NeedsReal(t, "the program's own variables")
	t.Parallel()
	n := harness.NewNode(t, harness.NewDirectory(t).URL)
	n.Env = append(n.Env, "DRIFTWOOD_RETENSION=1h", "DRIFTWOOD_ADMIN_PASSWORD=a", "DRIFTWOOD_URL="+n.URL, "DRIFTWOOD_LOG_LEVEL=warn")
	n.Launch(t)
	harness.AwaitHealth(t, n)
	n.Do(t, "hosts", "limit", "default", "--accounts", "7", "--rate", "0.5")
	n.AwaitOutput(t, "subject=* from=127.0.0.1 accounts=7 rate=0.5")
	n.AwaitOutput(t, "variable=DRIFTWOOD_RETENSION")
	n.AwaitOutput(t, "the admin password is short")
	require.Equal(t, 1, strings.Count(n.Output(), "variable="))
}
