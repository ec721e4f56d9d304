//go:build regress

package repair

import (
	"net/http"
	"testing"
	"time"
)

func TestConsumersHearOfAHostThatHasGoneBack(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "2s")
	a := w.account("rewound")
	first := a.write()
	export := a.Export(0)
	w.host.stream(first.Frame)
	a.post(2)
	a.require(commits(3))
	w.host.calls.Omit(t, first.Frame(1), export)
	a.require(commits(3) + "active:desynchronized")
	a.post(1)
	a.require(commits(3) + "active:desynchronized commit active")
}

func TestARestoredHostsInactiveAccountIsNeverActive(t *testing.T) {
	w := newWorld(t)
	left, kept := w.known("left"), w.known("kept")
	w.relay.Do(t, "hosts", "takedown", w.host.Name, "--yes")
	w.host.awaitHangUp(t)
	left.sendStatus("deactivated")
	w.relay.Do(t, "hosts", "restore", w.host.Name)
	kept.require("commit inactive:takendown active")
	left.require("commit inactive:takendown inactive:deactivated")
}

func TestRefusedCallsMakeNoAccountActive(t *testing.T) {
	w := newWorld(t)
	a := w.known("down")
	w.keepBusy()
	for _, method := range []string{"getRepoStatus", "getLatestCommit", "listRepos"} {
		w.host.replace(method, answer(http.StatusForbidden, ""))
	}
	underWay := a.write()
	a.sendStatus("takendown")
	w.host.stream(underWay.Frame)
	time.Sleep(20 * time.Second) // twice the time for which a status must stand
	a.require("commit inactive:takendown")
}
