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
	require.True(t, f.Authors().Has(Hash([]byte(wanted))))
	require.True(t, f.Authors().HasKey(model.ShardKey(other)))
	require.False(t, f.Authors().Has(Hash([]byte(other))))
}

func TestTheSieveKeepsEveryWantedKeyAndNoOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var dids []string
		for i := range 200 {
			dids = append(dids, fmt.Sprintf("did:web:%d.test", i))
		}
		wanted := rapid.SliceOfN(rapid.SampledFrom(dids), 1, 100).Draw(t, "dids")
		f, err := New(jetstream.Options{WantedDIDs: wanted})
		require.NoError(t, err)
		for _, did := range dids {
			require.Equal(t, slices.Contains(wanted, did), f.Authors().HasKey(model.ShardKey(did)))
		}
	})
}
