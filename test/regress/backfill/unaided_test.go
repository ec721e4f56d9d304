//go:build regress

package backfill

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func (a *account) takeDownAndRestore(meanwhile func()) {
	a.w.nodes[0].Do(a.w.t, "accounts", "takedown", a.DID)
	meanwhile()
	a.w.nodes[0].Do(a.w.t, "accounts", "restore", a.DID)
}

func (w *world) goOffline() {
	harness.Cut(w.t, w.hostURL, harness.Addresses(w.nodes...)...)
	time.Sleep(2 * time.Minute)
}

func TestATakedownIsUndoneWithNoHelpFromTheHost(t *testing.T) {
	order := func(verb string) func(*world) {
		return func(w *world) { w.nodes[0].Do(w.t, "hosts", verb, strings.TrimPrefix(w.hostURL, "http://")) }
	}
	for name, c := range map[string]struct {
		nodes int
		kept  string
		lose  func(*world)
	}{
		"offline": {1, "all", (*world).goOffline}, "offline, a list": {1, notes, (*world).goOffline},
		"banned": {3, "all", order("ban")}, "removed": {1, "all", order("remove")},
	} {
		t.Run(name, func(t *testing.T) {
			w := withDefaults(t)
			writer, quiet := w.old(210, notes, likes), w.old(210, notes, likes)
			w.start(c.nodes, "--keep-records="+c.kept)
			w.requireFirstAnswer(notes)
			writer.write(writer.put(notes, 300), remove(notes, 0))
			w.requireSoon(notes)
			c.lose(w)
			for range 2 {
				writer.takeDownAndRestore(func() {})
				quiet.takeDownAndRestore(func() {})
				w.awaitTruth(notes)
			}
			if c.kept == "all" {
				w.requireMirrored(writer)
				w.requireMirrored(quiet)
				require.NoError(t, errors.Join(writer.compareLookups(w.nodes[0], notes, 100), quiet.compareLookups(w.nodes[0], likes, 100)))
				require.Zero(t, w.lacking().Accounts)
			} else {
				require.EqualValues(t, 2, w.lacking(notes).Accounts, "nothing proves them whole")
			}
		})
	}
}

func TestNoKeptRowComesBackAfterADroppedCommitOrARedaction(t *testing.T) {
	for name, harm := range map[string]func(*account){
		"dropped": func(a *account) { a.write(remove(notes, 0)) },
		"redacted": func(a *account) {
			a.w.nodes[0].Do(a.w.t, "accounts", "redact", a.DID, "--yes", "--no-wait")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := withDefaults(t)
			alice := w.abandoned(w.keepAll)
			alice.takeDownAndRestore(func() { harm(alice); time.Sleep(promised); w.goOffline() })
			alice.hidden = true
			time.Sleep(time.Minute)
			w.requireSoon()
			require.Equal(t, jetstream.Lacking{Accounts: 1}, w.lacking())
		})
	}
}

// breakOffAnEntry kills the relay once an account's records have begun to follow its return. Its host then gives no export.
func (w *world) breakOffAnEntry(flag string) *account {
	t, chance := w.t, rand.NewChaCha8([32]byte{})
	alice := w.old(1, likes)
	for key := range 60 {
		alice.longAgo(noisy(chance, notes, key, 100_000))
	}
	w.start(1, flag)
	w.requireFirstAnswer(notes)
	alice.write(alice.put(likes, 1))
	app := harness.NewMirror(t, "", w.nodes...)
	alice.pause()
	for len(app.Messages().Of(alice.DID, "sync")) == 0 {
		time.Sleep(5 * time.Millisecond)
	}
	w.nodes[0].Kill()
	w.on("getRepo", func(answer http.ResponseWriter, _ *http.Request) { answer.WriteHeader(http.StatusInternalServerError) })
	w.nodes[0].Start(t)
	return alice
}

func TestKeptRowsMakeUpForAnEntryThatBreaksOff(t *testing.T) {
	w := withDefaults(t)
	alice := w.breakOffAnEntry("--keep-records=all")
	w.requireWhole()
	w.requireMirrored(alice)
}

// The node's memory takes the paths of about 84,000 records.
func TestAnAccountLargerThanTheMemoryIsRecalled(t *testing.T) {
	w := withDefaults(t)
	alice := w.old(1, notes)
	for first := 1; first < 90_000; first += 6000 {
		var writes []atptest.Write
		for key := range 6000 {
			writes = append(writes, alice.put(notes, first+key))
		}
		alice.longAgo(writes...)
	}
	w.start(1, "--keep-records=all", "--memory=512MiB")
	w.requireFirstAnswer()
	w.goOffline()
	alice.takeDownAndRestore(func() {})
	time.Sleep(30 * time.Second)
	w.requireSoon()
}

func TestRowsThatAreRecalledAtTheBudgetAreRecalledAgainOnceThereIsRoom(t *testing.T) {
	w := withDefaults(t)
	w.large(1)
	alice := w.old(50, notes)
	w.keepAll()
	w.requireFirstAnswer()
	w.restart("--max-kept=100kB")
	w.goOffline()
	alice.takeDownAndRestore(func() {})
	time.Sleep(time.Minute)
	w.requireShort(50, 1)
	w.restart()
	w.requireWhole()
}
