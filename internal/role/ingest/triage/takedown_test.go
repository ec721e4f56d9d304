package triage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
)

func TestARedactionEndsTheStoringOfACachedAccount(t *testing.T) {
	const did = "did:plc:redacted"
	w := newWorld()
	h := w.host("a")
	w.know(did, h, key1)
	h.commit(did, key1)
	early := w.core.NextQuery(w.now)
	w.now = w.now.Add(time.Millisecond)
	w.core.SetRedactions(1, w.now)
	w.answerQuery(early) // the sequencer read this before the redaction
	w.settle()
	require.Equal(t, []string{"1"}, w.take())

	h.commit(did, key1)
	w.settle()
	require.Equal(t, 3, w.queried, "the early answer is not kept, and lets not even its own event through")
	w.stored[did] = control.StoredIdentity{Identity: w.directory[did], Fresh: control.NotStored}
	w.core.SetRedactions(2, w.now)
	h.commit(did, key1)
	h.notice(did, event.Account)
	w.pass(time.Second)
	require.Equal(t, []string{"2", "!3", "4"}, w.take(), "its status still counts")
	require.Zero(t, h.owed+h.held)
}

func TestAnEventThatWaitedThroughARedactionIsAskedAboutAgain(t *testing.T) {
	const redacted, other = "did:plc:redacted", "did:plc:other"
	w := newWorld()
	h := w.host("a")
	w.down = true
	for _, did := range []string{redacted, other} {
		w.publish(did, h, key1)
		h.commit(did, key1)
	}
	w.pass(time.Second)
	for range 2 {
		w.core.SetRedactions(1, w.now)
	}
	require.EqualValues(t, 1, w.core.Cleared(), "what waits for the directory holds up no erasure")

	w.now = w.now.Add(longestRetry)
	w.core.Tick(w.now)
	for l := w.core.NextLookup(w.now); l != nil; l = w.core.NextLookup(w.now) {
		w.core.LookedUp(l, w.directory[l.DID], nil, w.now)
	}
	w.stored[redacted] = control.StoredIdentity{Fresh: control.NotStored}
	w.pass(time.Second)
	require.ElementsMatch(t, []string{"!1", "2"}, w.take())
	require.Zero(t, h.owed+h.held)
}

func TestARedactionIsClearedOnlyOnceTheEarlierBatchesAreCommitted(t *testing.T) {
	const did = "did:plc:a"
	w := newWorld()
	h := w.host("a")
	w.know(did, h, key1)
	h.commit(did, key1)
	w.answerQuery(w.core.NextQuery(w.now))
	w.verified(w.core.NextChecks(1)[0])
	for range 2 {
		w.core.SetRedactions(1, w.now)
	}
	require.Zero(t, w.core.Cleared())
	w.settle()
	w.core.SetRedactions(1, w.now)
	require.EqualValues(t, 1, w.core.Cleared())
}
