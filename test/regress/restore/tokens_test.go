//go:build regress

package restore

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// holder runs commands with a token, and with no other secret.
type holder struct {
	t     *testing.T
	token string
}

func (w *world) addToken(name string, flags ...string) holder {
	output := w.nodes[0].Do(w.t, append([]string{"tokens", "add", name}, flags...)...)
	token := regexp.MustCompile(`dwo_\w+`).FindString(output)
	require.NotEmpty(w.t, token)
	return holder{w.t, token}
}

func (h holder) try(n *harness.Node, args ...string) error {
	_, err := harness.Run(h.t, []string{"DRIFTWOOD_ADMIN_PASSWORD=" + h.token}, append(args, "--url", n.URL)...)
	return err
}

func TestATokenWorksOnEveryNodeUntilItIsRevokedOrExpires(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3).found()
	alice, bob := w.addToken("alice", "--role", "moderator"), w.addToken("bob", "--role", "viewer", "--expires", "1m")
	time.Sleep(time.Second)
	for _, n := range w.nodes {
		require.NoError(t, alice.try(n, "accounts", "takedown", w.account.DID, "--reason", "case 41"))
		require.ErrorContains(t, alice.try(n, "accounts", "redact", w.account.DID, "--yes"), "this needs the role admin")
		require.NoError(t, bob.try(n, "cluster", "status"))
	}
	require.Equal(t, []string{w.account.DID, w.account.DID, w.account.DID}, subjectsOf(w.audit(w.nodes[0], "--actor", "alice")))
	for _, wrong := range [][]string{{"alice", "--role", "admin"}, {"admin", "--role", "admin"}, {"Carol Smith", "--role", "admin"}, {"carol", "--role", "root"}, {"carol"}} {
		_, err := w.nodes[0].Try(t, append([]string{"tokens", "add"}, wrong...)...)
		require.Error(t, err, wrong)
	}

	w.nodes[1].Do(t, "tokens", "revoke", "alice")
	time.Sleep(time.Second)
	for _, n := range w.nodes {
		require.ErrorContains(t, alice.try(n, "hosts", "list"), "the token alice is revoked")
	}
	time.Sleep(time.Minute)
	require.ErrorContains(t, bob.try(w.nodes[2], "hosts", "list"), "the token bob expired")
	require.Regexp(t, `alice +moderator +revoked .*\nbob +viewer +expired`, w.nodes[2].Do(t, "tokens", "list"))

	w.addToken("alice", "--role", "admin")
	time.Sleep(time.Second)
	require.ErrorContains(t, alice.try(w.nodes[0], "hosts", "list"), "no such token")
	w.stop(w.nodes...)
	for _, n := range w.nodes {
		require.NotContains(t, n.Output(), alice.token)
		require.NoError(t, filepath.WalkDir(n.Data, func(path string, _ fs.DirEntry, err error) error {
			content, _ := os.ReadFile(path) // a folder has none
			require.False(t, bytes.Contains(content, []byte(alice.token)), path)
			return err
		}))
	}
}

func TestARestoreKeepsTokensAndTheirRevocations(t *testing.T) {
	w, n, _, _ := archivedWorld(t)
	before := w.addToken("before", "--role", "admin")
	backup := w.backup()
	after := w.addToken("after", "--role", "backup")
	n.Do(t, "tokens", "revoke", "before")
	w.loseAndRestore(n, backup)
	require.ErrorContains(t, before.try(n, "hosts", "list"), "revoked")
	require.NoError(t, after.try(n, "backup", filepath.Join(t.TempDir(), "relay.backup")))
}

func TestAnAdminPortTakesTheAdminAPIOffThePublicOne(t *testing.T) {
	t.Parallel()
	private := harness.FreeAddress(t)
	w := newWorld(t, 1, "DRIFTWOOD_ADMIN_LISTEN="+private)
	n := w.nodes[0]
	w.start(n)
	harness.AwaitHealth(t, n)
	_, err := n.Try(t, "hosts", "add", w.host.Name)
	require.ErrorContains(t, err, "--admin-listen")

	public := n.URL
	n.URL = "http://" + private
	n.Do(t, "hosts", "add", w.host.Name)
	n.Do(t, "cluster", "status")
	_, err = n.Try(t, "tail", "-n", "1")
	require.ErrorContains(t, err, "the feeds are at the node's --listen address")
	n.URL = public
	require.NotEmpty(t, w.flow(n))
}
