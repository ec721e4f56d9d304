//go:build regress

package repair

import (
	"testing"
	"time"
)

func TestCommitsBehindALostActivationOutlastAChangeOfIdentity(t *testing.T) {
	for name, change := range map[string]func(*followed, account) *host{
		"a move": func(f *followed, a account) *host {
			f.move(a, f.other)
			f.other.calls.Omit(f.t, a.SyncFrame(1), a.Export(0))
			f.other.stream(a.statusFrame(""))
			return f.other
		},
		"a new key": func(f *followed, a account) *host {
			a.RotateKey()
			f.move(a, f.host)
			return f.host
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("pauses")
			a.sendStatus("deactivated")
			a.require("commit inactive:deactivated")
			a.setStatus("")
			a.post(5)
			time.Sleep(3 * time.Second)
			a.postAt(change(f, a))
			a.require("commit inactive:deactivated active" + commits(5) + "identity commit")
		})
	}
}
