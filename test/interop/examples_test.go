//go:build interop

package interop

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// example saves the first program under a heading of the consumers' page, and returns its path.
func example(t *testing.T, heading, fileName string, replacements ...string) string {
	page, err := os.ReadFile("../../docs/consuming.md")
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

func TestTheShortExamplesResumeAfterARestart(t *testing.T) {
	t.Parallel()
	directory, host, account := harness.NewDirectory(t), harness.NewHost(t), atptest.NewAccount("writer")
	directory.Publish(account.DID, account.Document(host.URL))
	relay := harness.StartRelay(t, directory.URL, 1)[0]
	require.NoError(t, relay.RequestCrawl(t.Context(), host.Name))

	program := filepath.Join(t.TempDir(), "consumer")
	output, err := exec.Command("go", "build", "-o", program, example(t, "A consumer", "main.go")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	whole := harness.StartProcess(t, "consumer", exec.Command(program, "ws://"+relay.Listen))
	posts := startNode(t, example(t, "New posts", "posts.mjs", "127.0.0.1:2470", relay.Listen))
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
	whole.AwaitOutput(t, "connection refused")
	relay.Start(t)
	post(3)

	posts.AwaitOutput(t, texts)
	require.Equal(t, texts, posts.Output())
	for _, e := range harness.Subscribe(t, relay.URL, 0).AwaitHead(t, account.DID, host.Sent().Last().Head.CID) {
		line := fmt.Sprintln(e.Seq, e.Type, e.DID)
		whole.AwaitOutput(t, line)
		require.Equal(t, 1, strings.Count(whole.Output(), line))
	}
}

func TestTheExampleKeepsATrueCopy(t *testing.T) {
	t.Parallel()
	const retention = "--retention=2s"
	port := func() string { return strings.TrimPrefix(harness.FreeAddress(t), "127.0.0.1:") }
	directoryPort, hostPort := port(), port()
	relay := harness.StartRelay(t, "http://localhost:"+directoryPort, 1, retention)[0]
	startNode(t, "servers.js", t.TempDir(), relay.URL, directoryPort, hostPort).AwaitOutput(t, "servers are ready")
	s := new(network).createAccount(t, &host{url: "http://localhost:" + hostPort}, "writer")
	awaitRelayed := func(commit string) {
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
	awaitRelayed(s.commit(creates...))
	front := startBalancer(t, relay)
	copier := startNode(t, example(t, "Keeping a copy", "copy.mjs",
		"127.0.0.1:2470", strings.TrimPrefix(front.URL, "http://"), "app.bsky.feed.post", "test.driftwood.note"), s.DID)
	awaitCopy := func(keys ...string) {
		t.Helper()
		harness.Await(t, func() error {
			if !strings.HasSuffix(copier.Output(), "posts: "+strings.Join(keys, ",")+"\n") {
				return fmt.Errorf("the copy is not %v", keys)
			}
			return nil
		})
	}
	awaitCopy(keys...)
	s.commit(append(deletes, write("create", "kept", 2))...)
	awaitCopy("kept")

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
	awaitRelayed(s.post("missed"))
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
}
