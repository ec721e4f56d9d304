//go:build regress

package repair

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// postWithCounterAt posts as a host whose revs are a counter, and so lie in 1970.
func (a account) postWithCounterAt(h *host) {
	since := a.Head.Rev.String()
	if a.Head.Rev.Time().Year() > 1970 {
		a.Head.Rev, a.Now = 1, func() time.Time { return time.Unix(30, 0) }
	}
	commit := a.Post()
	commit.Message.Since, commit.Message.Time = &since, time.Now().UTC().Format(time.RFC3339Nano)
	h.calls.Omit(a.t, commit.Frame(1), a.Export(0))
	h.stream(commit.Frame)
}

func TestConsumersAreToldOfAMoveToLowerRevs(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("moves")
	f.move(a, f.other)
	a.require("commit identity")
	time.Sleep(30 * time.Second) // for the move's own check, and the first sweep
	for range 3 {
		a.postWithCounterAt(f.other)
	}
	a.require("commit identity active:desynchronized")
}

func TestConsumersAreToldOfLowerRevsWhileTheAccountKeepsWriting(t *testing.T) {
	w := newWorld(t)
	a := w.known("busy")
	for range 60 {
		a.postWithCounterAt(w.host)
		time.Sleep(time.Second)
	}
	require.Len(t, w.feed.History().Of(a.DID), 2)
	a.require("commit active:desynchronized")
}

func TestConsumersAreToldOfLowerRevsInANewStream(t *testing.T) {
	w := newWorld(t)
	a := w.known("outlives a reset")
	w.known("first neighbour")
	w.known("second neighbour")
	w.host.change(func() { w.host.log, w.host.cut = nil, w.host.dials })
	time.Sleep(3 * time.Minute) // for the sweep that follows a reset
	a.postWithCounterAt(w.host)
	a.require("commit active:desynchronized")
}

func TestCallsThatTrailTheStreamAreNoRewind(t *testing.T) {
	const trail = 25 * time.Second
	w := newWorld(t)
	a := w.known("busy")
	var trailing sync.WaitGroup
	for range 50 {
		commit := a.Post()
		w.host.stream(commit.Frame)
		export := a.Export(0)
		trailing.Go(func() {
			time.Sleep(trail)
			w.host.calls.Omit(t, commit.Frame(1), export)
		})
		time.Sleep(time.Second)
	}
	w.host.stream(a.statusFrame("deactivated"), a.statusFrame("")) // which has the account checked
	trailing.Wait()
	time.Sleep(time.Minute)
	a.require(commits(51) + "inactive:deactivated active")
}
