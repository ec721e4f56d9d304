//go:build regress

package edge

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// The first relay is minutes behind a host when it dies, though its consumers are up to date with it.
func TestTheFailoverRecipeFindsWhatTheFirstRelayOwed(t *testing.T) {
	harness.NeedsSimulation(t)
	const posts = 800
	w := newWorld(t)
	second := harness.StartRelay(t, w.directory.URL, 1, "--keep-records", "all")[0]
	w.relay.Do(t, "hosts", "limit", "default", "--rate", "2")
	behind, hidden, current := w.author(), w.author(), w.author()
	for a, count := range map[*author]int{behind: posts, hidden: 1, current: 1} {
		for range count - 1 {
			a.send(a.Post())
		}
		a.host.Send(t, a.Post().Frame(a.seq()+1), a.Export(0))
		second.Do(t, "hosts", "add", a.host.Name)
	}
	feed := harness.Subscribe(t, w.relay.URL, 0)
	time.Sleep(130 * time.Second)
	w.relay.Do(t, "accounts", "takedown", hidden.DID)
	had := feed.AwaitStatus(t, hidden.DID, "takendown")
	w.relay.Kill()
	require.Less(t, len(had.Of(behind.DID, harness.Commit)), posts/2)

	var listed struct {
		Repos []struct {
			DID, Rev string
			Active   bool
		}
	}
	require.NoError(t, harness.Call(t, second.URL, "", "com.atproto.sync.listRepos", nil, &listed))
	var fetched []string
	for _, repo := range listed.Repos {
		status := had.Of(repo.DID, harness.Account).Last()
		if repo.Rev > had.Head(repo.DID).Rev || repo.Active != (status.Active || status.Seq == 0) {
			fetched = append(fetched, repo.DID)
		}
	}
	require.ElementsMatch(t, []string{behind.DID, hidden.DID}, fetched, "on the whole feed")
	require.Len(t, backfilled(t, second, "app.bsky.feed.post", behind.DID), posts, "on the records feeds")
}

// user/07. The second relay has no cause to send the rest.
func TestTheFailoverRecipeCompletesAnAccountWhoseRecordsWereCutShort(t *testing.T) {
	harness.NeedsSimulation(t)
	const records = 200
	w := newWorld(t)
	second := harness.StartRelay(t, w.directory.URL, 1, "--keep-records", "all")[0]
	a := w.author()
	second.Do(t, "hosts", "add", a.host.Name)
	for range records - 1 {
		a.send(a.commit(40_000))
	}
	a.host.Send(t, a.commit(40_000).Frame(a.seq()+1), a.Export(0))
	app := harness.NewMirror(t, "", w.relay)
	second.AwaitCursor(t, a.host.URL, records)
	w.relay.AwaitCursor(t, a.host.URL, records)
	w.relay.Do(t, "accounts", "takedown", a.DID)
	w.relay.Do(t, "accounts", "restore", a.DID)
	require.Eventually(t, func() bool { return len(app.Messages().Of(a.DID, "commit")) > records }, harness.Patience, time.Millisecond)
	w.relay.Kill()
	time.Sleep(10 * time.Second)
	had, err := app.Messages().Copy(a.DID)
	require.NoError(t, err)
	require.Less(t, len(had), records)
	require.Len(t, backfilled(t, second, "a.b.c", a.DID), records)
}

// backfilled returns the keys of an account's records in a new backfill of a collection.
func backfilled(t *testing.T, n *harness.Node, collection, did string) map[string]bool {
	keys := map[string]bool{}
	for line := range strings.Lines(n.Do(t, "backfill", collection)) {
		var m harness.Message
		if json.Unmarshal([]byte(line), &m) == nil && m.DID == did && m.Operation == "create" {
			keys[m.Rkey] = true
		}
	}
	return keys
}
