//go:build regress

package edge

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// The official clients ignore their progress, and come back with the time of their last message.
func TestAnExpiredCursorGoesOnIfItsFilterHasMissedNothing(t *testing.T) {
	const rare = "&collections=test.rare.note&kinds=commit"
	flags := []string{"--retention", "10s"}
	w := newWorld(t, flags...)
	a := w.author()
	write := func(keys ...string) {
		var writes []atptest.Write
		for _, key := range keys {
			writes = append(writes, atptest.Write{Path: key, Record: atptest.Record(key)})
		}
		a.send(a.Commit(writes...))
	}
	awaitExpiry := func(cursor int64) {
		harness.Await(t, func() error {
			a.send(a.Post())
			time.Sleep(200 * time.Millisecond)
			// A visit keeps its filter's cursor valid, so each has a new one.
			if !w.tooOld(cursor, fmt.Sprint("&kinds=commit&collections=test.other.note", a.seq())) {
				return fmt.Errorf("cursor %d has not expired", cursor)
			}
			return nil
		})
	}
	next := w.messages(secondVersion + "?" + rare)
	write("test.rare.note/a", "test.rare.note/b", "test.zzz.note/c")
	first, last := next().Payload.Seq, next().Payload.Seq
	awaitExpiry(last + 1e6)

	w.relay.Stop(t)
	w.relay.Start(t, flags...)
	harness.AwaitHealth(t, w.relay)
	require.True(t, w.tooOld(first+1, rare), "it lacks the second")
	require.True(t, w.tooOld(last, rare+"&shard=0/2"), "nothing is known of that filter")
	write("test.rare.note/d")
	resumed := w.messages(fmt.Sprint(secondVersion, "?cursor=", last, rare))().Payload
	require.Equal(t, "d", resumed.RKey)

	awaitExpiry(resumed.Seq + 1e6)
	require.True(t, w.tooOld(last, rare), "it lacks the third")
	require.False(t, w.tooOld(resumed.Seq, rare))
}

// The records that follow a #sync take seqs which the whole feed does not show.
func TestTheWholeFeedsNewestCursorOutlastsASilentWindow(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, "--retention", "10s")
	a, feed := w.author(), harness.Subscribe(t, w.relay.URL, 0)
	post := func() int64 {
		a.host.Send(t, a.Post().Frame(a.seq()+1), a.Export(0))
		feed.AwaitHead(t, a.DID, a.host.Sent().Last().Head.CID)
		time.Sleep(3 * time.Second)
		return feed.History().Last().Seq
	}
	resync := func() int64 {
		a.Post() // a gap
		return post()
	}
	resume := func(cursor int64) error {
		conn, input := w.dial(fmt.Sprint("/xrpc/com.atproto.sync.subscribeRepos?cursor=", cursor))
		defer func() { _ = conn.Close() }()
		post()
		frame, err := wsutil.ReadServerBinary(struct {
			io.Reader
			io.Writer
		}{input, conn})
		require.NoError(t, err)
		_, err = harness.Decode(frame)
		return err
	}
	post()
	cursor := resync()
	time.Sleep(time.Minute)
	require.NoError(t, resume(cursor))

	cursor = resync()
	time.Sleep(time.Minute)
	require.ErrorContains(t, resume(cursor-1), "OutdatedCursor", "it lacks the #sync")

	cursor = resync()
	time.Sleep(time.Minute)
	resync()
	require.NoError(t, resume(cursor), "a later entry does not hide the one that has expired")

	cursor = resync()
	post()
	time.Sleep(time.Minute)
	require.ErrorContains(t, resume(cursor), "OutdatedCursor", "it lacks the one commit after the entry")
}
