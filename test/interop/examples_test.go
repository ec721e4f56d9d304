//go:build interop

package interop

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// exampleIn saves the first program under a heading of one of the manual's pages, and returns its path.
func exampleIn(t *testing.T, pageName, heading, fileName string, replacements ...string) string {
	page, err := os.ReadFile("../../docs/" + pageName)
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)# " + heading + "\n.*?```\\w+\n(.*?)```").FindSubmatch(page)
	require.NotNil(t, match, "no program under %q", heading)
	path := filepath.Join(t.TempDir(), fileName)
	require.NoError(t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(match[1]))), 0o600))
	return path
}

func awaitConsumers(t *testing.T, relay *harness.Node, form string) {
	harness.Await(t, func() error {
		if listing := relay.Do(t, "consumers"); !strings.Contains(listing, form) {
			return fmt.Errorf("none takes %s: %s", form, listing)
		}
		return nil
	})
}

func TestTheShortExampleResumesAfterARestart(t *testing.T) {
	t.Parallel()
	directory, host, account := harness.NewDirectory(t), harness.NewHost(t), atptest.NewAccount("writer")
	directory.Publish(account.DID, account.Document(host.URL))
	relay := harness.StartRelay(t, directory.URL, 1)[0]
	require.NoError(t, relay.RequestCrawl(t.Context(), host.Name))

	posts := startNode(t, exampleIn(t, "consuming.md", "New posts", "posts.mjs", "127.0.0.1:2470", relay.Listen))
	awaitConsumers(t, relay, "records")

	var texts string
	post := func(seq int64) {
		text := fmt.Sprint("post ", seq)
		host.Send(t, account.Commit(
			atptest.Write{Path: fmt.Sprint("app.bsky.feed.post/", seq), Record: atptest.Record(text)},
			atptest.Write{Path: fmt.Sprint("app.bsky.feed.like/", seq), Record: atptest.Record("no post")},
		).Frame(seq), nil)
		texts += account.DID + " " + text + "\n"
	}
	post(1)
	posts.AwaitOutput(t, texts)
	relay.Stop(t)
	post(2)
	relay.Start(t)
	post(3)

	posts.AwaitOutput(t, texts)
	require.Equal(t, texts, posts.Output())
}

func TestTheBackfillExampleKeepsATrueCopyOfManyAccounts(t *testing.T) {
	t.Parallel()
	const retention = "--retention=2s"
	port := func() string { return strings.TrimPrefix(harness.FreeAddress(t), "127.0.0.1:") }
	directoryPort, hostPort := port(), port()
	relay := harness.StartRelay(t, "http://localhost:"+directoryPort, 1, retention)[0]
	startNode(t, "servers.js", t.TempDir(), relay.URL, directoryPort, hostPort).AwaitOutput(t, "servers are ready")
	create := func(name string) *session {
		return new(network).createAccount(t, &host{url: "http://localhost:" + hostPort}, name)
	}
	s := create("writer")
	awaitRelayed := func(s *session, commit string) {
		harness.Await(t, func() error {
			var head struct{ CID string }
			err := harness.Call(t, relay.URL, "", "com.atproto.sync.getLatestCommit?did="+s.DID, nil, &head)
			if err == nil && head.CID != commit {
				err = fmt.Errorf("the relay is at %s", head.CID)
			}
			return err
		})
	}

	// More than one page of the host's list.
	var creates, deletes []object
	var keys []string
	for i := range 150 {
		key := fmt.Sprintf("old%03d", i)
		keys, creates, deletes = append(keys, key), append(creates, write("create", key, 2)), append(deletes, write("delete", key, 0))
	}
	awaitRelayed(s, s.commit(creates...))
	var quiet []*session
	for i := range 12 {
		quiet = append(quiet, create(fmt.Sprint("quiet", i)))
		awaitRelayed(quiet[i], quiet[i].post("only"))
	}
	front := startBalancer(t, relay)
	copier := startNode(t, exampleIn(t, "consuming.md", "Copying from the hosts", "copy.mjs",
		"127.0.0.1:2470", strings.TrimPrefix(front.URL, "http://"), "app.bsky.feed.post", "test.driftwood.note", "limit=1000", "limit=5"))
	awaitCopyOf := func(s *session, keys ...string) {
		t.Helper()
		harness.Await(t, func() error {
			lines := regexp.MustCompile("(?m)^"+s.DID+" (.*)\n").FindAllStringSubmatch(copier.Output(), -1)
			if len(lines) == 0 || lines[len(lines)-1][1] != strings.Join(keys, ",") {
				return fmt.Errorf("the copy of %s is not %v", s.name, keys)
			}
			return nil
		})
	}
	awaitCopy := func(keys ...string) { t.Helper(); awaitCopyOf(s, keys...) }
	// It writes while the others are being fetched.
	var racing []string
	for i := range 40 {
		racing = append(racing, fmt.Sprintf("race%02d", i))
		quiet[0].post(racing[i])
	}
	quiet[0].commit(write("delete", "only", 0))
	awaitCopyOf(quiet[0], racing...)
	for _, q := range quiet[1:] {
		awaitCopyOf(q, "only")
	}
	awaitCopy(keys...)
	s.commit(append(deletes, write("create", "kept", 2))...)
	awaitCopy("kept")
	late := create("late")
	late.post("first")
	awaitCopyOf(late, "first")

	// The host goes back to an older copy, which only a #sync tells.
	backup := s.export()
	s.post("lost")
	awaitCopy("kept", "lost")
	s.call("com.atproto.repo.importRepo", backup, nil)
	s.post("later")
	awaitCopy("kept", "later")

	relay.Do(t, "accounts", "takedown", s.DID)
	awaitCopy()
	relay.Do(t, "accounts", "restore", s.DID)
	awaitCopy("kept", "later")

	// The consumer is cut off until a commit has expired.
	front.target.Store(harness.NewNode(t, relay.Directory))
	relay.Stop(t)
	relay.Start(t, retention)
	harness.AwaitHealth(t, relay)
	awaitRelayed(quiet[1], quiet[1].commit(write("delete", "only", 0)))
	awaitRelayed(s, s.post("missed"))
	var status wire.Cluster
	require.NoError(t, json.Unmarshal([]byte(relay.Do(t, "cluster", "status", "--json")), &status))
	before := fmt.Sprint(status.Head - 1)
	harness.Await(t, func() error {
		if _, err := relay.Try(t, "tail", "--cursor", before, "-n", "1"); err == nil || !strings.Contains(err.Error(), "OutdatedCursor") {
			return errors.Join(errors.New("the commit has not expired"), err)
		}
		return nil
	})
	front.target.Store(relay)
	awaitCopy("kept", "later", "missed")
	awaitCopyOf(quiet[1])
}
