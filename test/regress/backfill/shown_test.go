//go:build regress

package backfill

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/testkit"
)

func (a *account) deleteWhilePaused() {
	a.setStatus("deactivated")
	time.Sleep(2 * time.Second)
	a.unseen(remove(notes, 0))
	a.setStatus("")
}

func TestNoKeptRowComesBackOnceAnExportOrAStatusHasShownALaterHead(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	for _, how := range []string{"export", "status", "control"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			w := newAnyWorld(t)
			down, alice := w.outage(), w.old(300, notes)
			w.keepAll()
			w.requireFirstAnswer()
			alice.write(alice.put(notes, 900))
			w.requireSoon()
			if how != "export" {
				w.on("getRepo", refuse)
			}
			if how == "status" {
				w.on("getLatestCommit", refuse)
			}
			alice.deleteWhilePaused()
			if time.Sleep(5 * time.Second); how != "status" {
				down(true)
			}
			time.Sleep(65 * time.Second)
			require.NoError(t, w.servesDeleted(alice, 0))
		})
	}
}

// The relay has imported a head under the present key, half a year after the former one was replaced.
func TestAFormerKeyReplacesNothingThatWasImportedUnderThePresentOne(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	w := newAnyWorld(t)
	alice := w.old(300, notes)
	publish := alice.liveAudit()
	publish(w.hostURL, longAgo())
	thief := alice.Fork()
	alice.RotateKey()
	publish(w.hostURL, time.Now().AddDate(0, -6, 0))
	alice.Now = func() time.Time { return time.Now().AddDate(0, -1, 0) }
	alice.unseen(remove(notes, 0))
	alice.Now, thief.Now = time.Now, func() time.Time { return time.Now().AddDate(0, -7, 0) }
	w.keepAll()
	w.requireFirstAnswer()
	alice.setStatus("deactivated")
	time.Sleep(2 * time.Second)
	w.host.Omit(t, thief.Commit(alice.put(notes, 666)).Frame(1), thief.Export(0))
	alice.setStatus("")
	time.Sleep(20 * time.Second)
	testkit.OpenBug(t, "former key after an import", errors.Join(w.servesDeleted(alice, 666), w.servesDeleted(alice, 0)))
}
