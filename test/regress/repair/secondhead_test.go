//go:build regress

package repair

import (
	"testing"
	"time"
)

// None of these accounts has ever moved, and their host answers every call at once.
func TestAStatusOvertakesNoCommitOfAnAccountWithNoRecordedPast(t *testing.T) {
	for name, begin := range map[string]func(*world) account{
		"with an audit log": func(w *world) account { return w.logged("a") },
		"with none":         func(w *world) account { return w.known("a") },
		"a did:web":         func(w *world) account { a, _ := w.webAccount("a"); return a },
	} {
		t.Run(name, func(t *testing.T) {
			a := begin(newWorld(t, "--plc-unlimited=false"))
			a.require("commit")
			time.Sleep(20 * time.Second)
			a.post(3)
			a.sendStatus("deactivated")
			a.require(commits(4) + "inactive:deactivated")
		})
	}
}

func TestWhatFollowsACommitCostsAnAccountWithNoRecordedPastNothing(t *testing.T) {
	for name, c := range map[string]struct {
		send  func(account)
		story string
	}{
		"a takedown": {func(a account) { a.post(30); a.sendStatus("takendown") }, commits(30) + "inactive:takendown"},
		"a deletion": {func(a account) { a.post(1); a.sendStatus("deleted") }, "commit inactive:deleted"},
		"a gap":      {func(a account) { a.post(40); a.write(); a.post(1) }, commits(40) + "sync"},
		"a sync": {func(a account) {
			a.post(1)
			a.write()
			a.host.stream(a.SyncFrame)
			a.post(1)
		}, "commit sync commit"},
		"a pause that ends": {func(a account) {
			a.post(2)
			a.sendStatus("deactivated")
			a.sendStatus("")
			a.post(2)
		}, "commit commit inactive:deactivated active commit commit"},
		"an identity": {func(a account) {
			a.post(1)
			a.host.stream(func(seq int64) []byte { return a.IdentityFrame(seq, "a.test") })
			a.post(1)
		}, "commit identity commit"},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := newWorld(t, "--plc-unlimited=false").webAccount("a")
			a.require("commit")
			time.Sleep(2 * time.Second)
			c.send(a)
			a.require("commit " + c.story)
		})
	}
}
