package operator_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/harness"
)

// follow returns the cursor of each connection of `backfill --follow`. The first gets some messages, and then silence. Each plan's tip is 100 higher.
func follow(t *testing.T, messages ...[]byte) (next func() string) {
	var plans, streams atomic.Int32
	cursors := make(chan string, 16)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, "planSnapshot"):
			fmt.Fprintf(w, `{"sealedTipSeq": %d, "plannedThroughSeq": %[1]d}`, 100*plans.Add(1))
		case strings.HasSuffix(r.URL.Path, jetstream.Method):
			conn, _, _, err := ws.UpgradeHTTP(r, w)
			if err != nil {
				return
			}
			defer conn.Close()
			if cursors <- r.FormValue("cursor"); streams.Add(1) == 1 {
				for _, message := range messages {
					_ = wsutil.WriteServerText(conn, message)
				}
			}
			<-t.Context().Done()
		default:
			fmt.Fprint(w, "{}")
		}
	}))
	t.Cleanup(relay.Close)
	harness.StartProgram(t, nil, "backfill", "app.bsky.feed.post", "--follow", "--url", relay.URL)
	return func() string {
		select {
		case cursor := <-cursors:
			return cursor
		case <-time.After(harness.Patience):
			return "no connection"
		}
	}
}

func TestBackfillFillsAGapOfTheLiveFeedFromTheKeptRecords(t *testing.T) {
	t.Parallel()
	for _, kind := range []event.Kind{event.Info, event.Error} {
		next := follow(t, jetstream.NoticeV2(kind, "OutdatedCursor", "events have expired, or are lost"), jetstream.ProgressV2(500))
		require.Equal(t, []string{"101", "201"}, []string{next(), next()})
	}
}

func TestBackfillLeavesANodeThatHasFallenSilent(t *testing.T) {
	t.Parallel()
	next := follow(t, jetstream.ProgressV2(150))
	require.Equal(t, []string{"101", "151"}, []string{next(), next()})
}
