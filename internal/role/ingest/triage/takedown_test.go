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
	require.Equal(t, 2, w.queried, "the early answer is not kept")
	w.stored[did] = control.StoredIdentity{Identity: w.directory[did], Fresh: control.NotStored}
	w.core.SetRedactions(2, w.now)
	h.commit(did, key1)
	h.notice(did, event.Account)
	w.pass(time.Second)
	require.Equal(t, []string{"2", "!3", "4"}, w.take(), "its status still counts")
	require.Zero(t, h.owed+h.held)
}
