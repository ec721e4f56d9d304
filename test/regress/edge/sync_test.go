//go:build regress

package edge

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

func TestASyncBehindAGapHasNoOtherFieldsAndKeepsItsRecords(t *testing.T) {
	t.Parallel()
	directory := harness.NewDirectory(t)
	nodes := harness.StartRelay(t, directory.URL, 3, "--rewrite-after", "1s")
	w := &world{t: t, directory: directory, relay: nodes[0]}
	a, feed := w.author(), harness.Subscribe(t, nodes[1].URL, 0)
	a.send(a.Post())
	feed.AwaitHead(t, a.DID, a.host.Sent().Last().Head.CID)
	a.Post()
	commit := a.Commit(a.NewPosts(2)...)
	a.host.Send(t, commit.Frame(a.seq()+1), a.Export(0))
	history := feed.AwaitHead(t, a.DID, a.host.Sent().Last().Head.CID)
	sync := history.Of(a.DID, harness.Sync).Last()
	require.NotContains(t, string(sync.Frame), "\x63ops")
	require.NotContains(t, string(sync.Frame), "\x67records")

	requireBothFeeds := func() {
		harness.RequireReplay(t, history, nodes...)
		for _, w.relay = range nodes {
			next := w.records(fmt.Sprint("?cursor=", sync.Seq))
			require.Equal(t, []string{"commit", "commit", "sync"}, []string{next().Kind, next().Kind, next().Kind})
		}
	}
	requireBothFeeds()
	harness.Await(t, func() error {
		var status wire.Cluster
		require.NoError(t, json.Unmarshal([]byte(w.relay.Do(t, "cluster", "status", "--json")), &status))
		if status.Window.Rewritten < sync.Seq {
			return errors.New("the #sync is in no segment")
		}
		return nil
	})
	for _, n := range nodes { // so that no edge has the events at hand
		n.Stop(t)
		n.Start(t, "--rewrite-after", "1s")
		harness.AwaitHealth(t, nodes...)
	}
	requireBothFeeds()
}
