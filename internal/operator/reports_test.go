package operator_test

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

// These tests hold each command to reporting only what it has done.

func startNode(t *testing.T, flags ...string) *harness.Node {
	t.Parallel()
	return harness.StartRelay(t, harness.NewDirectory(t).URL, 1, flags...)[0]
}

func requireRestorable(t *testing.T, backup string) {
	t.Helper()
	_, err := harness.Run(t, nil, "restore", "--data", t.TempDir(), backup)
	require.NoError(t, err)
}

func requireKind(t *testing.T, kind os.FileMode, path string) {
	t.Helper()
	info, err := os.Lstat(path)
	require.NoError(t, err)
	require.Equal(t, kind, info.Mode().Type(), path)
}

func TestABackupGoesWhereALinkLeads(t *testing.T) {
	n, here, offsite := startNode(t), t.TempDir(), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(offsite, "links"), 0o700))
	require.NoError(t, os.Symlink(filepath.Join(offsite, "links"), filepath.Join(here, "mount")))
	require.NoError(t, os.Symlink("../relay.backup", filepath.Join(offsite, "links", "newest")))
	link, target := filepath.Join(here, "latest"), filepath.Join(offsite, "relay.backup")
	require.NoError(t, os.Symlink("mount/newest", link))

	n.Do(t, "backup", link) // the target does not exist yet
	requireRestorable(t, target)
	require.NoError(t, os.WriteFile(target, []byte("an older one"), 0o600))
	n.Do(t, "backup", link)
	requireRestorable(t, target)
	requireKind(t, os.ModeSymlink, link)
}

func TestABackupReplacesNoSpecialFile(t *testing.T) {
	n, folder := startNode(t), t.TempDir()
	pipe, link, loop := filepath.Join(folder, "pipe"), filepath.Join(folder, "link"), filepath.Join(folder, "loop")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	require.NoError(t, os.Symlink(pipe, link))
	require.NoError(t, os.Symlink(loop, loop))
	for path, kind := range map[string]os.FileMode{pipe: os.ModeNamedPipe, link: os.ModeSymlink, loop: os.ModeSymlink, folder: os.ModeDir} {
		_, err := n.Try(t, "backup", path)
		require.ErrorContains(t, err, "no backup was saved")
		requireKind(t, kind, path)
	}
}

func TestABackupToStandardOutputIsWholeOrFails(t *testing.T) {
	n, file := startNode(t), filepath.Join(t.TempDir(), "piped")
	backup := n.Do(t, "backup", "-")
	require.NoFileExists(t, "-")
	unpacked, err := gzip.NewReader(strings.NewReader(backup))
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, unpacked)
	require.NoError(t, err, "nothing follows the backup")
	require.NoError(t, os.WriteFile(file, []byte(backup), 0o600))
	requireRestorable(t, file)

	cut := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, backup[:len(backup)-4]) }))
	t.Cleanup(cut.Close)
	_, err = harness.Run(t, n.Env, "backup", "-", "--url", cut.URL)
	require.ErrorContains(t, err, "the output is not a whole backup")
}

func TestAddingAHostSaysWhetherItAnswers(t *testing.T) {
	n, well, away := startNode(t), harness.NewHost(t), harness.FreeAddress(t)
	other := harness.StartRelay(t, n.Directory, 1)[0]
	_, err := n.Try(t, "hosts", "add", other.URL)
	require.ErrorContains(t, err, "was not added: the server is a relay")
	require.Empty(t, decode[[]wire.Host](t, n, "hosts", "list"))

	require.Equal(t, "added "+well.Name+"\n", n.Do(t, "hosts", "add", well.Name))
	require.Contains(t, n.Do(t, "hosts", "add", away), "does not answer as a host now")
	require.Len(t, decode[[]wire.Host](t, n, "hosts", "list"), 2)
}

func TestAnImportNamesWhatItLeavesOut(t *testing.T) {
	old, host := startNode(t), harness.NewHost(t)
	old.Do(t, "hosts", "add", host.Name)
	fresh := harness.StartRelay(t, old.Directory, 1)[0]
	require.Regexp(t, "not copied: .*For its cursors, takedowns", fresh.Do(t, "hosts", "import", old.URL, "--yes"))

	fresh.Env = append(fresh.Env, "DRIFTWOOD_OLD_ADMIN_PASSWORD="+old.Password)
	output := fresh.Do(t, "hosts", "import", old.URL, "--yes")
	for _, text := range []string{"redactions", "consumer bans", "closed requestCrawl", "hosts limit default", "keep the cursors and limits"} {
		require.Contains(t, output, text)
	}
}

func TestAConsumerBanThatMatchesNobodyWarnsOfProxies(t *testing.T) {
	n := startNode(t)
	harness.Subscribe(t, n.URL, 0)
	awaitOutput(t, n, "127.0.0.1", "consumers")
	require.Contains(t, n.Do(t, "consumers", "ban", "192.0.2.7"), "--trusted-proxies")
	require.Equal(t, "banned 127.0.0.0/8\n", n.Do(t, "consumers", "ban", "127.0.0.0/8"))
}

func TestAConsumerBanCoversBackfills(t *testing.T) {
	n := startNode(t, "--keep-records", "all")
	call := func(method string, body any) error {
		return harness.Call(t, n.URL, "", "network.bsky.jetstream."+method, body, new(any))
	}
	require.ErrorContains(t, call("getSegment?name=x", nil), "SegmentNotFound")
	n.Do(t, "consumers", "ban", "127.0.0.1")
	harness.Await(t, func() error {
		for method, body := range map[string]any{"planSnapshot": struct{}{}, "getSegment?name=x": nil, "getBlock?segment=x&blockIndex=0": nil} {
			if err := call(method, body); err == nil || !strings.Contains(err.Error(), "ConsumerBanned") {
				return fmt.Errorf("%s was not refused as banned: %w", method, err)
			}
		}
		return nil
	})
}

func TestLiftingWhatIsNotInForceSaysSo(t *testing.T) {
	n, host := startNode(t), harness.NewHost(t)
	n.Do(t, "hosts", "add", host.Name)
	for _, c := range []struct{ kind, impose, lift, subject, lifted string }{
		{"hosts", "ban", "unban", host.Name, "unbanned"},
		{"domains", "ban", "unban", "spam.test", "unbanned"},
		{"accounts", "takedown", "restore", "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa", "restored"},
	} {
		require.Contains(t, n.Do(t, c.kind, c.lift, c.subject), "found nothing to lift for "+c.subject)
		n.Do(t, c.kind, c.impose, c.subject)
		require.Contains(t, n.Do(t, c.kind, c.lift, c.subject), c.lifted+" "+c.subject)
	}
}

func TestLiftingAWideBanNamesANarrowerOneThatStays(t *testing.T) {
	n := startNode(t)
	for kind, bans := range map[string][2]string{"domains": {"spam.test", "worst.spam.test"}, "consumers": {"192.0.2.0/24", "192.0.2.7/32"}} {
		n.Do(t, kind, "ban", bans[0], bans[1])
		require.Contains(t, n.Do(t, kind, "unban", bans[0]), bans[1]+" has a ban of its own")
	}
}
