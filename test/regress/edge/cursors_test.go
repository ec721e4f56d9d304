//go:build regress

package edge

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestAQuietCursorOutlastsTheWindowThroughBriefVisits(t *testing.T) {
	harness.NeedsSimulation(t)
	const rare = "&collections=test.rare.note&kinds=commit"
	w := newWorld(t, "--retention", "80s")
	a := w.author()
	a.send(a.Commit(atptest.Write{Path: "test.rare.note/a", Record: atptest.Record("a")}))
	cursor := w.messages(secondVersion + "?cursor=0&kinds=commit")().Payload.Seq
	for visit := range 20 {
		a.send(a.Post())
		time.Sleep(9900 * time.Millisecond)
		require.False(t, w.tooOld(cursor, rare), "at visit %d", visit)
		conn, _ := w.dial(fmt.Sprint(secondVersion, "?cursor=", cursor, rare))
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, conn.Close())
	}
}

func TestACursorJustBeforeAQuietFiltersLastMessageGetsANoticeAndGoesOn(t *testing.T) {
	harness.NeedsSimulation(t)
	const rare = "/subscribe?wantedCollections=test.rare.note"
	w := newWorld(t, "--retention", "80s")
	a := w.author()
	note := func(key string) {
		a.send(a.Commit(atptest.Write{Path: "test.rare.note/" + key, Record: atptest.Record(key)}))
	}
	pass := func(seconds int) {
		for range seconds {
			a.send(a.Post())
			time.Sleep(time.Second)
		}
	}
	pass(90)
	note("first")
	next := w.messages(rare + "&cursor=0")
	last := next()
	for last.Kind != "commit" {
		last = next()
	}
	pass(200)
	note("second")

	require.Equal(t, "error", w.messages(fmt.Sprint(rare, "&cursor=", last.Micros-70e6))().Kind)
	require.Equal(t, "error", w.messages(fmt.Sprint("/subscribe?cursor=", last.Micros-5e6))().Kind, "another filter has missed events")
	next = w.messages(fmt.Sprint(rare, "&cursor=", last.Micros-5e6))
	require.Equal(t, "info", next().Kind)
	got := next()
	for got.Kind == "progress" {
		got = next()
	}
	require.Equal(t, a.Head.Rev.String(), got.Commit.Rev, got.Kind)
}

func TestAnEmptyCursorStartsLive(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t)
	a := w.author()
	a.send(a.Post())
	w.relay.AwaitCursor(t, a.host.URL, a.seq())
	time.Sleep(time.Second)
	for _, query := range []string{"?cursor=&fromTime=" + time.Now().UTC().Format(time.RFC3339Nano), "?cursor="} {
		conn, input := w.dial("/xrpc/com.atproto.sync.subscribeRepos" + query)
		time.Sleep(time.Second) // the stream finds its start after the handshake
		a.send(a.Post())
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(harness.Patience)))
		frame, err := wsutil.ReadServerBinary(struct {
			io.Reader
			io.Writer
		}{input, conn})
		require.NoError(t, err)
		require.Contains(t, string(frame), a.Head.Rev.String(), query)
	}
}

func TestTheFirstCursorOfAQuietStartMissesNothing(t *testing.T) {
	w := newWorld(t)
	a := w.author()
	for range 2 { // before the relay's first event, and after it
		first := w.records("")()
		require.Equal(t, "progress", first.Kind)
		a.send(a.Post())
		w.relay.AwaitCursor(t, a.host.URL, a.seq())
		require.NotEqual(t, "error", w.messages(fmt.Sprint("/subscribe?cursor=", first.Micros-5e6))().Kind, "stock clients go back a little")
		next := w.messages(fmt.Sprint("/subscribe?cursor=", first.Micros+1))
		got := next()
		for got.Kind == "identity" || got.Kind == "account" {
			got = next()
		}
		require.Equal(t, a.Head.Rev.String(), got.Commit.Rev, got.Kind)
	}
}

func TestATimeAmongEventsThatARestoreHasLostIsRefused(t *testing.T) {
	for name, saved := range map[string]int{"a backup with events": 1, "one with none": 0} {
		t.Run(name, func(t *testing.T) {
			w, backup := newWorld(t), filepath.Join(t.TempDir(), "relay.backup")
			a := w.author()
			post := func() int64 {
				next := w.messages(secondVersion + "?kinds=commit")
				a.send(a.Post())
				for {
					if seq := next().Payload.Seq; seq != 0 {
						return seq
					}
				}
			}
			restart := func() {
				w.relay.Start(t)
				harness.AwaitHealth(t, w.relay)
			}
			var before int64
			for range saved {
				before = post()
			}
			w.relay.Do(t, "backup", backup)
			lost := post()
			w.relay.Stop(t)
			whileDown := time.Now().UnixMicro()
			restart()
			require.False(t, w.tooOld(whileDown), "a restart loses nothing")

			w.relay.Stop(t)
			require.NoError(t, os.RemoveAll(filepath.Join(w.relay.Data, "sequencer")))
			_, err := harness.Run(t, nil, "restore", "--data", w.relay.Data, backup)
			require.NoError(t, err)
			restart()
			after := post()
			require.True(t, w.tooOld(lost))
			require.Equal(t, "error", w.messages(fmt.Sprint("/subscribe?cursor=", lost))().Kind)
			require.False(t, w.tooOld(before))
			require.False(t, w.tooOld(after))
		})
	}
}

func TestVisitsPushNoOtherConsumersQuietCursorOut(t *testing.T) {
	harness.NeedsSimulation(t)
	const rare = "&collections=test.rare.note&kinds=commit"
	w := newWorld(t, "--retention", "80s")
	a := w.author()
	pass := func(seconds int) {
		for range seconds {
			a.send(a.Post())
			time.Sleep(time.Second)
		}
	}
	visit := func(cursor int64, seconds int) {
		conn, _ := w.dial(fmt.Sprint(secondVersion, "?cursor=", cursor, rare))
		pass(seconds)
		require.NoError(t, conn.Close())
	}
	a.send(a.Commit(atptest.Write{Path: "test.rare.note/a", Record: atptest.Record("a")}))
	cursor := w.messages(secondVersion + "?cursor=0&kinds=commit")().Payload.Seq
	visit(cursor, 100)
	for range 25 {
		visit(time.Now().Add(-30*time.Second).UnixMicro(), 1)
	}
	pass(12)
	require.False(t, w.tooOld(cursor, rare))
}
