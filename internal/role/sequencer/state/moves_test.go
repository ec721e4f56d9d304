package state

import (
	"fmt"
	"testing"
	"time"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/testkit"
)

func TestACommitMadeWhileTheAccountWasAwayIsNotRelayedAfterItsReturn(t *testing.T) {
	r := newRig(t)
	first, stray := atptest.RevAt(start), atptest.RevAt(start.Add(time.Minute))
	r.submit(r.commit(alice, 0, first))
	r.moveTo(alice, hostNames[hostB])
	r.now = start.Add(time.Hour)
	r.moveTo(alice, hostNames[hostA])
	r.feed()
	r.submit(r.commit(alice, first, stray))
	var broken error
	if events := r.feed(); len(events) > 0 {
		broken = fmt.Errorf("consumers got %q", events)
	}
	testkit.OpenBug(t, "K119", broken)
}
