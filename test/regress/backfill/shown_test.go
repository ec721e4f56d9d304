//go:build regress

package backfill

import (
	"fmt"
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

// The relay has imported a head. Its host then serves another, under a key that the account replaced half a year ago.
func TestAFormerKeyReplacesNothingThatWasImported(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	monthsAgo := func(months int) func() time.Time {
		return func() time.Time { return time.Now().AddDate(0, -months, 0) }
	}
	for name, c := range map[string]struct{ leftBehind, quiet, listsLater, widened, arrivesLater bool }{
		"under the present key":                              {},
		"though the key was left at another host":            {leftBehind: true},
		"under the same key":                                 {quiet: true},
		"though the host lists a later rev":                  {listsLater: true},
		"in a second import":                                 {widened: true},
		"under the same key, which was left at another host": {leftBehind: true, quiet: true},
		"by an entry":                                        {arrivesLater: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAnyWorld(t)
			kept := "--keep-records=all"
			if c.widened {
				kept = "--keep-records=" + notes
			}
			if w.old(1, notes); c.arrivesLater {
				w.start(1, kept, "--sweep-interval=30s")
				w.requireFirstAnswer(notes)
			}
			alice := w.old(300, notes)
			publish := alice.liveAudit()
			if c.leftBehind {
				publish("https://elsewhere.invalid", longAgo())
			} else {
				publish(w.hostURL, longAgo())
			}
			thief := alice.Fork()
			alice.RotateKey()
			publish(w.hostURL, monthsAgo(6)())
			if alice.Now, thief.Now = monthsAgo(1), monthsAgo(7); !c.quiet {
				alice.unseen(remove(notes, 0))
			}
			if !c.arrivesLater {
				w.start(1, kept, "--sweep-interval=30s")
			}
			w.awaitTruth(notes)

			alice.Now = time.Now
			if !c.widened {
				alice.setStatus("deactivated")
				time.Sleep(2 * time.Second)
			}
			w.host.Omit(t, thief.Commit(alice.put(notes, 666)).Frame(1), thief.Export(0))
			if c.listsLater {
				w.lists(fmt.Sprintf(`{"did": %q, "head": %q, "rev": %q, "active": true}`, alice.DID, thief.Head.Commit, alice.Head.Rev+1))
				time.Sleep(time.Minute)
			}
			if c.widened {
				time.Sleep(time.Minute)
				w.nodes[0].Stop(t)
				w.nodes[0].Flags = []string{"--keep-records=all"}
				w.nodes[0].Start(t)
			} else {
				alice.setStatus("")
			}
			time.Sleep(90 * time.Second)
			if c.leftBehind && c.quiet {
				testkit.OpenBug(t, "former key after an import", w.servesDeleted(alice, 666))
				return
			}
			require.NoError(t, w.servesDeleted(alice, 666), "the forged record")
			if !c.quiet {
				require.NoError(t, w.servesDeleted(alice, 0))
			}
		})
	}
}

// The host calls the account deleted, and then brings it back under a key that it had replaced.
func TestAFormerKeyForgesNothingBehindADeletion(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	for _, status := range []string{"deleted", "takendown"} {
		t.Run(status, func(t *testing.T) {
			t.Parallel()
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
			alice.setStatus(status)
			time.Sleep(5 * time.Second)
			w.host.Omit(t, thief.Commit(alice.put(notes, 666)).Frame(1), thief.Export(0))
			alice.setStatus("")
			time.Sleep(time.Minute)
			require.NoError(t, w.servesDeleted(alice, 666), "the forged record")
		})
	}
}
