package directory

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// imported returns the numbers of the operations, and calls each after every page.
func imported(t *testing.T, client *Client, cursor string, each func()) (ops []int64) {
	require.NoError(t, client.Import(t.Context(), cursor, func(u Update) error {
		for _, change := range u.Changes {
			n, _ := strconv.ParseInt(strings.TrimPrefix(change.DID, "did:plc:"), 10, 64)
			ops = append(ops, n)
		}
		each()
		return nil
	}))
	return ops
}

func requireRun(t *testing.T, ops []int64, first, last int64) {
	t.Helper()
	require.Len(t, ops, int(last-first+1))
	for i, n := range ops {
		if n != first+int64(i) {
			require.Equal(t, first+int64(i), n)
		}
	}
}

// streaming gives a client whose feed has a stream that the test can meddle with, on real sockets.
func streaming(t *testing.T, ops int64, meddle func(*http.Request)) (*fakeFeed, *Client) {
	feed := &fakeFeed{ops: ops, stream: true, spacing: 1, pageCap: pageSize}
	feed.changed = sync.NewCond(&feed.mu)
	client := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/export/stream" {
			meddle(r)
		}
		feed.ServeHTTP(w, r)
	}))
	client.exporters[0].followed.Store(&position{Seq: ops})
	client.exporters[0].following.Store(true)
	return feed, client
}

func TestImportTakesWhatAStreamReplays(t *testing.T) {
	feed, client := streaming(t, 20_000, func(*http.Request) {})
	requireRun(t, imported(t, client, "", func() {}), 1, 20_000)
	require.Equal(t, []int{1, 1}, []int{feed.count(&feed.polls), feed.count(&feed.streams)})
}

func TestImportLosesNothingToAStreamThatIgnoresItsCursor(t *testing.T) {
	_, client := streaming(t, 3000, func(r *http.Request) { r.URL.RawQuery = url.Values{"cursor": {"2000"}}.Encode() })
	requireRun(t, imported(t, client, "", func() {}), 1, 3000)
}

func TestImportGoesOnByPagesWhileAStreamRefusesOrStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ops, stallsAt = (pagesBetweenReplays + 12) * pageSize, (pagesBetweenReplays+10)*pageSize + 500
		feed := &fakeFeed{ops: ops, stream: true, streamStatus: http.StatusNotFound, holds: true, released: stallsAt}
		pages := 0
		requireRun(t, imported(t, start(t, feed), "", func() {
			if pages++; pages == 2 {
				feed.change(func() { feed.streamStatus = 0 })
			}
		}), 1, ops)
		require.Equal(t, 2, feed.count(&feed.streams))
		require.Equal(t, pagesBetweenReplays+1+3, feed.count(&feed.polls))
	})
}

func TestAMarkIsFoundOnlyWhereItsOperationIs(t *testing.T) {
	const marked, ops, anHour = 5000, 5200, 60 // of operations
	synctest.Test(t, func(t *testing.T) {
		exporter := start(t, &fakeFeed{ops: marked})
		_, cursor := follow(t, exporter, Before(time.Now().AddDate(30, 0, 0))).sync(t)
		mark, err := exporter.Mark(t.Context(), cursor)
		require.NoError(t, err)
		require.Equal(t, model.FeedMark{Seq: marked, Millis: genesis.Add(marked * time.Minute).UnixMilli(), DID: "did:plc:5000", CID: "c5000"}, mark)

		for first, feed := range map[int64]*fakeFeed{marked + 1: {ops: ops}, marked - anHour: {ops: ops, spacing: 3}} {
			client := startAs(t, "mirror", feed)
			cursor, err := client.Locate(t.Context(), mark)
			require.NoError(t, err)
			requireRun(t, imported(t, client, cursor, func() {}), first, ops)
		}
		for name, feed := range map[string]*fakeFeed{"trails": {ops: marked - 1}, "went back": {ops: ops, redoneFrom: marked}, "another": {ops: ops, dids: 7}, "empty": {}} {
			_, err := start(t, feed).Locate(t.Context(), mark)
			require.ErrorIs(t, err, ErrUnmarked, name)
		}
	})
}
