//go:build regress

package repair

import (
	"net/http"
	"testing"
	"time"

	"driftwood.example/driftwood/test/harness"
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

func TestAHostsTakedownWaitsOnlyAnHourForAStreamThatIsDown(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, "--sweep-interval", "1m")
	a := w.known("banned")
	w.host.replace("subscribeRepos", answer(http.StatusBadGateway, ""))
	w.host.change(func() { w.host.cut = w.host.dials })
	w.host.awaitHangUp(t)
	a.post(3)
	a.sendStatus("takendown")
	time.Sleep(6 * time.Minute)
	a.require("commit active:desynchronized")
	harness.Leap(t, time.Hour, time.Hour, w.relay)
	time.Sleep(3 * time.Minute)
	a.require("commit active:desynchronized inactive:takendown")
	a.sendStatus("")
	w.host.replace("subscribeRepos", nil)
	time.Sleep(2 * time.Minute)
	a.requireOnlyCommits(4)
}
