//go:build regress

package directory

import (
	"testing"
	"time"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestAFeedThatTrailsLookupsBringsNoOldKeyBack(t *testing.T) {
	a := atptest.NewAccount("rotates")
	w := newWorld(t, 1, a)
	sent := []harness.Event{w.post(a, w.home)}
	w.requireCommits(a.DID, sent...)
	time.Sleep(10 * time.Second) // so that it hides nothing that it has shown
	w.trails.Store(int64(8 * time.Second))
	w.publish(a.Fork(), w.home)
	time.Sleep(4 * time.Second)
	a.RotateKey()
	w.publish(a, w.home)
	for range 20 {
		time.Sleep(500 * time.Millisecond)
		sent = append(sent, w.post(a, w.home))
	}
	w.requireCommits(a.DID, sent...)
}

func TestAnUnknownPastCostsNoCommit(t *testing.T) {
	w, a := newWorld(t, 1), atptest.NewAccount("picks a handle")
	w.noAudits.Store(true)
	w.nodes[0].Stop(t)
	w.publish(a, w.home)
	sent := []harness.Event{w.post(a, w.home), w.post(a, w.home)}
	time.Sleep(time.Second)
	w.publish(a, w.home)
	for _, status := range []string{"deactivated", ""} {
		time.Sleep(time.Second)
		w.home.Send(t, a.AccountFrame(w.home.Sent().Last().Seq+1, status == "", status), a.Export(0))
	}
	w.nodes[0].Start(t)
	harness.AwaitHealth(t, w.nodes[0])
	w.requireCommits(a.DID, append(sent, w.post(a, w.home))...)
}
