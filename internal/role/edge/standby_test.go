package edge

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/spare"
	"driftwood.example/driftwood/test/atptest"
)

var asRecords = render.Form{Records: true}

func lingering(d time.Duration) func(*setup) { return func(s *setup) { s.linger = d } }

func startSpare(t *testing.T, adjust ...func(*setup)) *world {
	w := startWorld(t, adjust...)
	w.log.consumers.Store(spare.Crowd)
	w.awaitFeed(t, true)
	require.Eventually(t, func() bool { return w.log.orderReads.Load() > 1 }, deadline, poll) // it has waited at the head
	return w
}

func (l *fakeLog) changeFirstNode(change func(*model.Node)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.view = &model.View{Version: l.view.Version + 1, ClusterVersion: model.NewestVersion, Nodes: slices.Clone(l.view.Nodes)}
	change(&l.view.Nodes[0])
}

func (e *testEdge) awaitFeed(t *testing.T, running bool) {
	t.Helper()
	require.Eventually(t, func() bool { return e.feed.Check(time.Now()).Running == running }, deadline, poll)
}

func TestAnEmptyEdgeHasWhatACrowdThatComesOverHasMissed(t *testing.T) {
	t.Parallel()
	e := startLone(t, lingering(time.Hour)) // after a stall of that long, it would begin again at the head
	e.log.join(model.Node{ID: 2, Addr: "elsewhere", Roles: model.Edge})
	e.log.consumers.Store(spare.Crowd)
	e.awaitFeed(t, true)
	e.log.add(3, 5, 100)
	require.Eventually(t, func() bool { return e.Newest() == 15 }, deadline, poll)
	reads := e.stores.reads.Load()
	e.connect(t, "cursor=3", 3).expectAll()
	require.Equal(t, reads, e.stores.reads.Load())
}

func TestAnEdgeThatHasServedStandsByOnlyWhileThereIsACrowd(t *testing.T) {
	t.Parallel()
	e := startOneOfTwo(t)
	e.log.consumers.Store(spare.Crowd)
	e.awaitFeed(t, true)
	c := e.connect(t, "", 0)
	e.log.add(3, 5, 100)
	c.expectAll()
	c.conn.Close()
	e.log.consumers.Store(spare.Crowd - 1)
	e.awaitFeed(t, false)
}

func TestAnEmptyEdgeThatWasCutOffBeginsAgainAtTheHead(t *testing.T) {
	t.Parallel()
	e := startOneOfTwo(t)
	e.log.consumers.Store(spare.Crowd)
	e.awaitFeed(t, true)
	e.stores.broken.Store(true)
	e.log.add(3, 5, 100)
	require.Eventually(t, func() bool { return e.Newest() == 15 && e.Health() == nil }, deadline, poll)
}

func TestASpareEdgeServesOldRecordsFromItsFiles(t *testing.T) {
	t.Parallel()
	w := startSpare(t)
	w.bustle(t, 5)
	w.log.jump(70_000)
	w.bustle(t, 5)
	w.awaitFiled(t, asRecords)
	rendered, reads := w.work()
	w.listen(t, "/subscribe?cursor=1", "").expect(w.records(t, 0), nil)
	renderedSince, readsSince := w.work()
	require.Equal(t, []any{rendered, reads}, []any{renderedSince, readsSince})
}

func TestARedactionErasesWhatASpareEdgeHasFiled(t *testing.T) {
	t.Parallel()
	w := startSpare(t)
	offend := func(path string) {
		w.emit(t, w.accounts[5].Commit(atptest.Write{Path: path, Record: atptest.Record("a secret")}).Frame(1))
	}
	offend("test.feed.post/1")
	w.awaitFiled(t, asRecords)
	require.True(t, w.disk.holds("a secret"))
	offend("test.feed.post/2") // which is rendered, and has yet to be filed
	require.Eventually(t, func() bool { rendered, _ := w.work(); return rendered == 2 }, deadline, poll)
	w.log.redact(w.accounts[5].DID)
	require.Eventually(t, func() bool { return w.Erased() == 1 }, deadline, poll)
	require.Eventually(t, func() bool {
		filed := w.files.Find(asRecords, w.log.head()-1) != nil
		w.emit(t, w.commit(w.accounts[0], 3, 100_000))
		return filed
	}, deadline, 300*time.Millisecond, "it goes on")
	require.False(t, w.disk.holds("a secret"))
}

func TestAnEdgeThatNoCrowdWouldComeToDoesNotStandBy(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		linger time.Duration
		change func(*model.Node)
	}{
		"demoted":  {time.Hour, func(n *model.Node) { n.Relieved = model.Edge }},
		"draining": {balanceInterval, func(n *model.Node) { n.Draining = true }},
		"far":      {balanceInterval, func(n *model.Node) { n.Zone, n.Roles = "far", model.Edge }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startSpare(t, lingering(c.linger))
			heard := w.config.Control.View().Version
			w.log.changeFirstNode(c.change)
			require.Eventually(t, func() bool { return w.config.Control.View().Version > heard }, deadline, poll) // a stall, too, stops the feed
			w.awaitFeed(t, false)
			require.Never(t, func() bool { return w.feed.Check(time.Now()).Running }, 3*balanceInterval, poll)
		})
	}
}

func TestASpareEdgeNarrowsItsFeedToItsFirstConsumer(t *testing.T) {
	t.Parallel()
	for path, isNarrow := range map[string]func(model.Selection) bool{
		"/?shard=0/4": func(s model.Selection) bool { return len(s.Cover) > 0 },
		"/subscribe":  func(s model.Selection) bool { return s.Detail == model.WithoutProofs },
	} {
		edges := startTree(t, 3, deadline, lingering(balanceInterval))
		child := &world{testEdge: edges[2]}
		for range spare.Crowd {
			edges[0].connect(t, "", 0)
		}
		child.log.add(1, 5, 100)
		child.log.consumers.Store(spare.Crowd)
		child.awaitFeed(t, true)
		require.Eventually(t, func() bool { s := child.feed.Check(time.Now()); return s.Last > 0 && s.Selection.IsAll() }, deadline, poll)
		child.listen(t, path, "")
		require.Eventually(t, func() bool {
			child.log.add(1, 5, 100)
			return isNarrow(child.feed.Check(time.Now()).Selection)
		}, deadline, balanceInterval, path)
	}
}

func TestNothingWaitsForAnEdgeThatServesNobody(t *testing.T) {
	t.Parallel()
	w := startSpare(t, lingering(balanceInterval), func(s *setup) { s.maxStuck = deadline })
	w.stores.broken.Store(true)
	require.Eventually(t, func() bool {
		w.log.add(1, 1, 100)
		return w.feed.Check(time.Now()).Behind > 3*balanceInterval
	}, deadline, poll)
	lags := func(a control.Audience) []time.Duration { return []time.Duration{a.Behind, a.Delay, a.Slip} }
	require.Zero(t, slices.Max(lags(w.Audience())))
	w.connect(t, "", 0)
	require.Eventually(t, func() bool {
		w.log.add(1, 1, 100)
		return slices.Min(lags(w.Audience())) > balanceInterval
	}, deadline, poll)
}

func TestASpareEdgeThatIsHealthyButBehindBeginsAgainAtTheHead(t *testing.T) {
	t.Parallel()
	w := startSpare(t, lingering(balanceInterval), func(s *setup) { s.maxStuck = deadline })
	w.stores.broken.Store(true)
	w.log.add(3, 5, 100)
	require.Eventually(t, func() bool { return w.Newest() == 15 }, maxBehind/2, poll)
}

func TestAStopThatOvertakesTheStandbyLeavesNoFeedRunning(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	e.stop()
	e.renderLive(ctx, spare.Records, new(spare.Limit))
	require.False(t, e.feed.Check(time.Now()).Running)
}
