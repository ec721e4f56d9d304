//go:build regress

// Package days runs relays through hours and days.
package days

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

type world struct {
	*testing.T
	nodes  []*harness.Node
	host   *harness.Lister
	author *atptest.Account
}

func newWorld(t *testing.T, nodeCount int, flags ...string) *world {
	harness.NeedsSimulation(t)
	directory := harness.NewDirectory(t)
	w := &world{t, harness.StartRelay(t, directory.URL, nodeCount, flags...), harness.NewLister(t), atptest.NewAccount("author")}
	directory.Publish(w.author.DID, w.author.Document(w.host.URL))
	require.NoError(t, w.nodes[0].RequestCrawl(t.Context(), w.host.Name))
	return w
}

// post returns the commit as the relay sends it.
func (w *world) post() harness.Event {
	w.host.Send(w.T, w.author.Post().Frame(w.host.Sent().Last().Seq+1), w.author.Export(0))
	return w.awaitHead().Last()
}

func (w *world) awaitHead() harness.History {
	return harness.Follow(w.T, w.nodes[0].URL, 0).AwaitHead(w.T, w.author.DID, w.author.Head.Commit.String())
}

func TestTheFeedGoesOnAfterDaysAndAfterAMonth(t *testing.T) {
	harness.OnBothShapes(t, func(t *testing.T, nodeCount int) {
		w := newWorld(t, nodeCount)
		first := w.post()
		harness.Leap(t, 71*time.Hour, 12*time.Hour, w.nodes...)
		harness.RequireReplay(t, harness.History{first, w.post()}, w.nodes...)
		harness.Leap(t, 32*24*time.Hour, 8*24*time.Hour, w.nodes...)
		require.Equal(t, harness.Commit, w.post().Type)
		require.NoError(t, w.awaitHead().Check())
	})
}

func TestEventsAreKeptForTheRetentionAndNoLonger(t *testing.T) {
	w := newWorld(t, 1, "--retention=20m")
	first, second := w.post(), w.post()
	time.Sleep(19*time.Minute + 55*time.Second)
	third := w.post()
	harness.RequireReplay(t, harness.History{first, second, third}, w.nodes...)

	time.Sleep(90 * time.Second)
	harness.Subscribe(t, w.nodes[0].URL, first.Seq).AwaitRefusal(t, "OutdatedCursor")
	require.Equal(t, harness.History{third}, harness.Subscribe(t, w.nodes[0].URL, second.Seq).AwaitHead(t, w.author.DID, third.Head.CID))
}

func TestTheHourlySweepFindsWhatAStreamLeftOut(t *testing.T) {
	harness.OnBothShapes(t, func(t *testing.T, nodeCount int) {
		w := newWorld(t, nodeCount)
		w.post()
		harness.Leap(t, 10*time.Minute, 5*time.Minute, w.nodes...) // past the first sweep
		w.host.Omit(t, w.author.Post().Frame(1), w.author.Export(0))
		harness.Leap(t, 2*time.Hour, 15*time.Minute, w.nodes...)
		history := w.awaitHead()
		require.Equal(t, harness.Sync, history.Last().Type)
		require.NoError(t, history.Check())
	})
}
