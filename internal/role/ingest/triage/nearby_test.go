package triage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestANearVotersAnswerNeverSpeaksAgainstAnEvent(t *testing.T) {
	const did = "did:plc:near"
	for name, c := range map[string]struct {
		answer  func(control.StoredIdentity) control.StoredIdentity
		queries int
	}{
		"the right one": {func(s control.StoredIdentity) control.StoredIdentity { return s }, 0},
		"none":          {func(control.StoredIdentity) control.StoredIdentity { return control.StoredIdentity{} }, 1},
		"an old host": {func(s control.StoredIdentity) control.StoredIdentity {
			return control.StoredIdentity{Identity: model.Identity{Host: "former", Key: s.Identity.Key}, Fresh: s.Fresh}
		}, 1},
		"an old key": {func(s control.StoredIdentity) control.StoredIdentity { s.Identity.Key = key2; return s }, 1},
	} {
		w := newWorld()
		h := w.host("a")
		w.know(did, h, key1)
		w.core.SetNearVoter(true)
		h.commit(did, key1)
		require.Nil(t, w.core.NextQuery(w.now), name)
		w.core.Stored(w.core.NextNearQuery(w.now), []control.StoredIdentity{c.answer(w.stored[did])}, w.now)
		w.settle()
		require.Equal(t, []string{"1"}, w.take(), name)
		require.Equal(t, c.queries, w.queried, name)
	}
}

func TestOnlyTheLeaderIsAskedWhileTheCacheIsNoUse(t *testing.T) {
	w := newWorld()
	h := w.host("a")
	w.core.SetNearVoter(true)
	w.core.SetFollowed(false)
	h.commit("did:plc:near", key1)
	require.Nil(t, w.core.NextNearQuery(w.now.Add(time.Second)))
	require.NotNil(t, w.core.NextQuery(w.now))
}
