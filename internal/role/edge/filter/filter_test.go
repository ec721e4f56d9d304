package filter

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestCollections(t *testing.T) {
	f, err := New(jetstream.Options{WantedCollections: []string{"app.bsky.feed.*", "app.bsky.graph.follow", "org.*"}})
	require.NoError(t, err)
	for collection, want := range map[string]bool{
		"#account": true, "app.bsky.feed.post": true, "app.bsky.feed.a.b": true, "app.bsky.graph.follow": true, "org.example.note": true,
		"app.bsky.feedback.note": false, "app.bsky.graph.followers": false, "app.bsky.feed": false,
	} {
		require.Equal(t, want, f.WantsCollection(collection), collection)
	}
}

func TestAccountsWithOneShardKeyAreToldApart(t *testing.T) {
	var wanted, other string
	for i, seen := 0, map[uint32]string{}; other == ""; i++ {
		wanted = fmt.Sprintf("did:web:%d.test", i)
		other, seen[model.ShardKey(wanted)] = seen[model.ShardKey(wanted)], wanted
	}
	f, err := New(jetstream.Options{WantedDIDs: []string{wanted}})
	require.NoError(t, err)
	require.True(t, f.WantsAccount(model.ShardKey(wanted), FingerprintOf([]byte(wanted))))
	require.True(t, f.MayWantKey(model.ShardKey(other)))
	require.False(t, f.WantsAccount(model.ShardKey(other), FingerprintOf([]byte(other))))
}

func TestTheIndexAgreesWithTheFilters(t *testing.T) {
	var dids []string
	for i := range 6 {
		dids = append(dids, fmt.Sprintf("did:web:%d.test", i))
	}
	const room = 8
	rapid.Check(t, func(t *rapid.T) {
		index, filters, held := NewIndex(room*bytesPerDID), []*Filter{{}, {}, {}}, 0
		for range 10 {
			owner := rapid.Uint32Range(0, 2).Draw(t, "owner")
			next, err := New(jetstream.Options{WantedDIDs: rapid.SliceOf(rapid.SampledFrom(dids)).Draw(t, "dids")})
			require.NoError(t, err)
			needed := held - filters[owner].DIDs() + next.DIDs()
			if err = index.Replace(owner, filters[owner], next); err == nil {
				filters[owner], held = next, needed
			}
			require.Equal(t, needed > room, err != nil)
			for _, did := range dids {
				owners := index.Owners(nil, model.ShardKey(did))
				for i, f := range filters {
					require.Equal(t, f.DIDs() > 0 && f.MayWantKey(model.ShardKey(did)), slices.Contains(owners, uint32(i)))
				}
			}
		}
	})
}
