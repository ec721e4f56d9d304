package blackbox

import (
	"cmp"
	"encoding/json"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// awaitStory waits until an account has as many events as its story, which they must then be.
func awaitStory(t *testing.T, feed *harness.Feed, did string, story ...string) {
	t.Helper()
	history := feed.Await(t, strings.Join(story, " "), func(h harness.History) bool { return len(h.Of(did)) >= len(story) })
	var got []string
	for _, e := range history.Of(did) {
		got = append(got, e.Type+e.Status)
	}
	require.Equal(t, story, got)
	require.NoError(t, history.Check())
}

func TestConsumersAreToldOfWhatTheyMayLack(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	redacted, rotates, late, newHome := w.authors[0], w.authors[1], w.authors[2], w.authors[3].host
	// Its first commit is still on its way when its key changes.
	late.send(t, late.Post(), nil)
	late.RotateKey()
	w.directory.Publish(late.DID, late.Document(late.host.URL))
	late.send(t, late.Post(), nil)
	late.send(t, late.Post(), nil)
	relay := w.startRelay(1)[0]
	feed := harness.Subscribe(t, relay.URL, 0)
	redacted.send(t, redacted.Post(), redacted.Export(0))
	rotates.send(t, rotates.Post(), nil)
	awaitStory(t, feed, redacted.DID, "#commit")
	awaitStory(t, feed, rotates.DID, "#commit")

	t.Run("a chain that begins behind a refused commit", func(t *testing.T) {
		awaitStory(t, feed, late.DID, "#sync", "#commit")
	})
	t.Run("a new key and a new host that nobody announces", func(t *testing.T) {
		rotates.RotateKey()
		w.directory.Publish(rotates.DID, rotates.Document(rotates.host.URL))
		rotates.send(t, rotates.Post(), nil)
		awaitStory(t, feed, rotates.DID, "#commit", "#identity", "#commit")
		rotates.host = newHome
		w.directory.Publish(rotates.DID, rotates.Document(rotates.host.URL))
		rotates.send(t, rotates.Post(), nil)
		awaitStory(t, feed, rotates.DID, "#commit", "#identity", "#commit", "#identity", "#commit")
	})
	t.Run("a redacted account that is restored", func(t *testing.T) {
		relay.Do(t, "accounts", "redact", redacted.DID, "--yes", "--no-wait")
		relay.Do(t, "accounts", "restore", redacted.DID)
		awaitStory(t, feed, redacted.DID, "#commit", "#accounttakendown", "#account", "#sync")
	})
}

func TestARedactedAccountsCommitsReachNoStore(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelay(1)
	culprit := w.authors[0]
	w.flow(nodes...)
	nodes[0].Do(t, "accounts", "redact", culprit.DID, "--yes", "--no-wait")
	secret := culprit.link(t)
	nodes[0].AwaitCursor(t, culprit.host.URL, culprit.host.Sent().Last().Seq)
	require.False(t, storesHold(t, nodes, secret))
}

// readRecords returns the first messages of the records feed, each as its DID and then its record's text or its kind.
func readRecords(t *testing.T, relay *harness.Node, count int) (byDID map[string][]string) {
	conn, early, _, err := ws.Dial(t.Context(), "ws"+strings.TrimPrefix(relay.URL, "http")+"/subscribe?cursor=0")
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(harness.Patience)))
	stream := struct {
		io.Reader
		io.Writer
	}{conn, conn}
	if early != nil {
		stream.Reader = early
	}
	byDID = map[string][]string{}
	for range count {
		text, err := wsutil.ReadServerText(stream)
		require.NoError(t, err, "after %v", byDID)
		var m struct {
			DID, Kind string
			Commit    struct {
				Operation, Note string
				Record          struct{ Text string }
			}
		}
		require.NoError(t, json.Unmarshal(text, &m))
		if m.Commit.Note != "" {
			m.Commit.Record.Text = "note"
		}
		byDID[m.DID] = append(byDID[m.DID], cmp.Or(m.Commit.Record.Text, m.Commit.Operation, m.Kind))
	}
	return byDID
}

func TestTheRecordsFeedHasEveryVerifiedCommitsRecords(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	mover, withholder, skipper, forgetful := w.authors[0], w.authors[1], w.authors[2], w.authors[3]
	write := func(key, text string) atptest.Write {
		return atptest.Write{Path: "a.b.c/" + key, Record: atptest.Record(text)}
	}
	for _, a := range w.authors {
		a.send(t, a.Commit(write("old", "first")), nil)
	}
	for _, a := range []*author{mover, withholder} {
		moved := write("new", "first")
		c := a.Commit(atptest.Write{Path: "a.b.c/old"}, moved)
		header, blocks, _ := car.Sections(nil, c.Message.Blocks)
		c.Message.Blocks = slices.Clone(header)
		for _, block := range blocks {
			if cid.Sum(block.Data) != cid.Sum(moved.Record) {
				c.Message.Blocks = append(c.Message.Blocks, block.Whole...)
			}
		}
		a.send(t, c, map[*author][]byte{mover: a.Export(0)}[a])
		a.send(t, a.Commit(write("next", "next")), nil)
	}
	skipper.Commit(write("lost", "lost"))
	skipper.send(t, skipper.Commit(write("behind", "behind")), nil)
	skipper.send(t, skipper.Commit(write("next", "next")), skipper.Export(0))
	update := forgetful.Commit(write("old", "changed"))
	update.Message.Ops[0].Prev = nil
	forgetful.send(t, update, nil)

	relay := w.startRelayWith(1, quickRewrite)[0]
	history := w.heads(relay)
	want := map[string][]string{
		mover.DID:      {"first", "delete", "first", "next"},
		withholder.DID: {"first", "delete", "note", "next"},
		skipper.DID:    {"first", "behind", "sync", "next"},
		forgetful.DID:  {"first", "changed", "sync"},
	}
	require.Equal(t, want, readRecords(t, relay, 15))
	awaitWindow(t, relay, allRewritten)
	restart(t, relay)
	require.Equal(t, want, readRecords(t, relay, 15))
	harness.RequireReplay(t, history, relay)
}
