package blackbox

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// send puts a commit on the author's host's stream.
func (a *author) send(t *testing.T, c *atptest.Commit, export []byte) harness.Event {
	return a.host.Send(t, c.Frame(a.nextSeq()), export)
}

func (a *author) nextSeq() int64 { return a.host.Sent().Last().Seq + 1 }

func kinds(history harness.History) (counts map[string]int) {
	counts = map[string]int{}
	for _, e := range history {
		counts[e.Type]++
	}
	return counts
}

func TestHabitsOfRealHostsCostNoValidCommit(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	skips, bridge, forgetful, unexported := w.authors[0], w.authors[1], w.authors[2], w.authors[3]
	relay := w.startRelay(1)[0]

	// Two gaps, each with 50 valid commits behind it.
	for i := range 103 {
		if c := skips.Post(); i != 1 && i != 52 {
			skips.send(t, c, skips.Export(0))
		}
	}
	// No since, ever; two commits out of order; and then a gap, with no export to be had.
	var late *atptest.Commit
	for i := range 10 {
		c := bridge.Post()
		c.Message.Since = nil
		switch i {
		case 2:
			late = c
		case 3:
			bridge.send(t, c, nil)
			bridge.send(t, late, nil)
		case 6:
		default:
			bridge.send(t, c, nil)
		}
	}
	// No prev in updates.
	for i := range 4 {
		c := forgetful.Commit(atptest.Write{Path: "app.bsky.actor.profile/self", Record: atptest.Record(fmt.Sprint(i))})
		c.Message.Ops[0].Prev = nil
		forgetful.send(t, c, nil)
		forgetful.send(t, forgetful.Post(), nil)
	}
	// A clock that steps back.
	unexported.send(t, unexported.Post(), nil)
	for i := range 3 {
		unexported.Now = func() time.Time { return time.Now().Add(time.Duration(-5*i) * time.Second) }
		unexported.host.Send(t, unexported.IdentityFrame(unexported.nextSeq(), ""), nil)
	}
	unexported.send(t, unexported.Post(), nil)

	history := w.heads(relay)
	require.Equal(t, map[string]int{harness.Commit: 1 + 49 + 49, harness.Sync: 2}, kinds(history.Of(skips.DID)))
	require.Equal(t, map[string]int{harness.Commit: 6 + 2, harness.Sync: 1}, kinds(history.Of(bridge.DID)))
	require.Equal(t, map[string]int{harness.Commit: 1 + 4, harness.Sync: 3}, kinds(history.Of(forgetful.DID)))
	require.Equal(t, unexported.host.Sent().Contents(), history.Of(unexported.DID).Contents())
	restart(t, relay)
	harness.RequireReplay(t, history, relay)
}
