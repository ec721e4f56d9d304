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
	copied := map[string]bool{}
	for line := range strings.Lines(second.Do(t, "backfill", "app.bsky.feed.post")) {
		var m harness.Message
		if json.Unmarshal([]byte(line), &m) == nil && m.DID == behind.DID && m.Operation == "create" {
			copied[m.Rkey] = true
		}
	}
	require.Len(t, copied, posts, "on the records feeds")
}
