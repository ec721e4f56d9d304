//go:build regress

package backfill

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/test/harness"
)

// lostReturn is a relay at which ann has left and returned since a backup. So it leaves her old rows out of what it
// serves, and they live again after a restore.
type lostReturn struct {
	*world
	ann, bob *account
	backup   string
	backedUp int64
	// blocks and tip are those of a plan from before the backup.
	blocks []string
	tip    int64
}

func newLostReturn(t *testing.T, leaveAndReturn func(*account)) *lostReturn {
	w := newWorld(t)
	l := &lostReturn{world: w, ann: w.old(4, notes), bob: w.old(1, likes)}
	late := w.old(1, likes)
	w.startWithBucket(1)
	w.requireFirstAnswer()
	l.bob.write(l.bob.put(notes, 1))
	time.Sleep(promised)
	late.write(late.put(notes, 1))
	time.Sleep(promised)
	var err error
	l.blocks, l.tip, err = consumer.Snapshot{}.Plan(t.Context(), w.nodes[0].URL)
	require.NoError(t, err)
	time.Sleep(time.Minute)
	l.backup, l.backedUp = w.backup(), time.Now().UnixMicro()
	leaveAndReturn(l.ann)
	time.Sleep(time.Minute)
	return l
}

// pauseUnreplayed leaves nothing that could show the pause to a restored relay.
func pauseUnreplayed(a *account) {
	a.setStatus("deactivated")
	time.Sleep(10 * time.Second)
	a.setStatus("")
	writer := a.w.accounts[1]
	writer.write(writer.put(notes, 2))
	time.Sleep(promised)
	a.w.host.ForgetAllBut(1)
}

func liftTakedown(a *account) {
	a.w.nodes[0].Do(a.w.t, "accounts", "takedown", a.DID)
	time.Sleep(time.Second)
	a.w.nodes[0].Do(a.w.t, "accounts", "restore", a.DID)
}

// stopBeforeTheBackup gives an app that has had a backfill up to its last row from before then.
func (l *lostReturn) stopBeforeTheBackup() *app {
	whole, stopped := newApp(), newApp()
	require.NoError(l.t, whole.catchUp(l.t, l.nodes[0], consumer.Snapshot{}))
	for _, row := range whole.rows {
		if row.Seq < l.backedUp {
			stopped.Apply(row, false)
			stopped.tip = row.Seq
		}
	}
	require.Empty(l.t, stopped.Accounts[l.ann.DID])
	return stopped
}

// firstNotice gives the name of the live feed's first message, if that is an #info.
func (w *world) firstNotice(cursor int64) string {
	return harness.FirstMessage(w.t, fmt.Sprint("cursor=", cursor), w.nodes[0]).Name
}

func TestABackfillFromBeforeARestoreIsNotResumed(t *testing.T) {
	for name, leaveAndReturn := range map[string]func(*account){"a pause": pauseUnreplayed, "a takedown": liftTakedown} {
		t.Run(name, func(t *testing.T) {
			l := newLostReturn(t, leaveAndReturn)
			stopped := l.stopBeforeTheBackup()
			l.restore(l.backup)
			for _, asked := range []consumer.Snapshot{{}, {DIDs: []string{l.ann.DID}}, {BeforeSeq: l.tip + 1}, {BeforeSeq: time.Now().UnixMicro()}} {
				require.ErrorContains(t, stopped.catchUp(t, l.nodes[0], asked), "CursorTooOld", asked)
			}
		})
	}
}

// The app planned before the backup, and its download has met the return.
func TestADownloadFromBeforeARestoreIsNotCompleted(t *testing.T) {
	l := newLostReturn(t, pauseUnreplayed)
	l.ann.setStatus("deactivated")
	time.Sleep(promised)
	indexer := newApp()
	indexer.load(t, l.nodes[0], l.blocks)
	require.Empty(t, indexer.Accounts[l.ann.DID])
	l.restore(l.backup)
	_, err := consumer.FetchBlock(t.Context(), l.nodes[0].URL, l.blocks[len(l.blocks)-1])
	require.ErrorContains(t, err, "CursorTooOld")
	require.Equal(t, "Restored", l.firstNotice(l.tip))
}

func TestAReplayFromBeforeARestoreBringsAnAccountWhoseTakedownWasLifted(t *testing.T) {
	l := newLostReturn(t, liftTakedown)
	l.restore(l.backup)
	l.bob.write(l.bob.put(notes, 2))
	harness.NewMirror(t, "", l.nodes[0]).Await(t, func(messages harness.Messages) error {
		records, err := messages.Copy(l.ann.DID)
		if err == nil && len(records) != 4 {
			err = fmt.Errorf("%d of 4 records", len(records))
		}
		return err
	})
}

func TestAListingFromBeforeARestoreBeginsAgain(t *testing.T) {
	l := newLostReturn(t, pauseUnreplayed)
	listed, cursor := l.members("", 1)
	require.Equal(t, []string{l.bob.DID}, listed)
	l.restore(l.backup)
	listed = nil
	for pages := 0; cursor != "" && pages < 10; pages++ {
		var page []string
		page, cursor = l.members(cursor, 1)
		listed = append(listed, page...)
	}
	require.ElementsMatch(t, []string{l.ann.DID, l.bob.DID, l.accounts[2].DID}, listed)
}

func TestABackfillFromAfterARestoreGoesOn(t *testing.T) {
	for name, since := range map[string]func(*account){"with events since": pauseUnreplayed, "with none": func(*account) {}} {
		t.Run(name, func(t *testing.T) {
			l := newLostReturn(t, since)
			l.restore(l.backup)
			relay, whole, narrow := l.nodes[0], newApp(), newApp()
			require.NoError(t, whole.catchUp(t, relay, consumer.Snapshot{}))
			ofBob := consumer.Snapshot{DIDs: []string{l.bob.DID}}
			require.NoError(t, narrow.catchUp(t, relay, ofBob))
			require.NoError(t, whole.catchUp(t, relay, consumer.Snapshot{}))

			resumed := newApp()
			resumed.tip = whole.rows[0].Seq
			require.NoError(t, resumed.catchUp(t, relay, consumer.Snapshot{BeforeSeq: whole.tip}))
			require.Equal(t, whole.rows[1:], resumed.rows)

			l.bob.write(l.bob.put(notes, 3))
			time.Sleep(promised)
			require.NotEqual(t, "Restored", l.firstNotice(whole.tip))
			require.NoError(t, whole.catchUp(t, relay, consumer.Snapshot{}))
			require.Equal(t, l.truth(), whole.records())
			had := len(narrow.records())
			require.NoError(t, narrow.catchUp(t, relay, ofBob))
			require.Len(t, narrow.records(), had+1)
		})
	}
}

// No event has followed the restore, so the tip is its time.
func TestATipFromAFastClockAtARestoreSkipsNoLaterRecord(t *testing.T) {
	w := newWorld(t)
	bob := w.old(2, notes)
	w.keepAll()
	w.requireFirstAnswer()
	bob.write(bob.put(notes, 5))
	time.Sleep(promised)
	relay, backup, indexer := w.nodes[0], w.backup(), newApp()
	relay.Stop(t)
	w.putState(backup)
	relay.Machine(t).SetClock(20 * time.Second)
	harness.Cut(t, relay.URL, w.hostURL)
	relay.Start(t)
	harness.Await(t, func() error { return indexer.catchUp(t, relay, consumer.Snapshot{}) })
	relay.Machine(t).SetClock(0)
	harness.Mend(t)
	for i := range 8 {
		time.Sleep(3 * time.Second)
		bob.write(bob.put(notes, 10+i))
	}
	time.Sleep(time.Minute)
	require.NoError(t, indexer.catchUp(t, relay, consumer.Snapshot{}))
	require.Equal(t, w.truth(), indexer.records())
}
