package model_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestFilledSinceGivesTheCanonicalFrame(t *testing.T) {
	ev := &event.Event{Kind: event.Commit, DID: "did:plc:since", Rev: 20, Blocks: []byte("\x65blobs\x80\x65since\xf6")}
	stored := func() model.StoredEvent {
		stored, _, err := model.Payload(nil).Append(ev, time.Unix(1e9, 0)).Next()
		require.NoError(t, err)
		return stored
	}
	without := stored()
	before := slices.Clone(without.After)
	ev.Since = 10
	require.Equal(t, stored(), without.WithSince(10))
	require.Equal(t, before, without.After, "a payload is shared")
}
