package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

func TestAReadOfShardsGetsTheirEventsInTheirPlaces(t *testing.T) {
	c := newCluster(t, 1)
	w := c.writer(time.Hour)
	records := make([]record, 5)
	for i := range records {
		for account := range 20 {
			ev := event.NewSync(fmt.Sprintf("did:web:%d.test", account), 1, randomPayload(500))
			records[i].payload = model.Payload(records[i].payload).Append(ev, time.Unix(0, 0))
		}
		records[i].pending = w.Append(records[i].payload)
	}
	var locs []model.Location
	for _, r := range c.wait(records) {
		locs = append(locs, r.at)
	}
	reader, stores := extent.NewReader(c.net, c.client), []model.NodeID{1}
	cover := model.Cover{{Index: 1, Of: 4}, {Index: 0, Of: 6}}
	for _, lane := range []rpc.Lane{rpc.Live, rpc.Bulk} {
		payloads, err := reader.ReadShards(t.Context(), stores, locs, cover, lane)
		require.NoError(t, err)
		for i, r := range records {
			whole, narrow := model.Payload(r.payload), model.Payload(payloads[i])
			require.Less(t, len(narrow), len(whole)*3/4)
			for len(whole) > 0 {
				var want, got model.StoredEvent
				want, whole, _ = whole.Next()
				got, narrow, err = narrow.Next()
				require.NoError(t, err)
				if !cover.Has(want.ShardKey) {
					want.Before, want.After = []byte{}, []byte{}
				}
				require.Equal(t, want, got)
			}
		}

		other := locs[2]
		other.Checksum++
		_, err = reader.ReadShards(t.Context(), stores, []model.Location{other}, cover, lane)
		require.ErrorIs(t, err, extent.ErrCorrupt, "the store's record is not the one that was ordered")
	}
}

func TestRecentRecordsOfSeveralExtentsComeOnlyIfSound(t *testing.T) {
	c := newCluster(t, 1)
	want, stores := map[model.Location]model.Payload{}, map[model.ExtentID][]model.NodeID{}
	var locs []model.Location
	for range 3 {
		payload := randomPayload(500)
		at := c.wait([]record{{payload: payload, pending: c.writer(time.Hour).Append(payload)}})[0].at
		locs, want[at], stores[at.Extent] = append(locs, at), payload, []model.NodeID{1}
	}
	other, later := locs[0], locs[1]
	other.Checksum, later.Offset = other.Checksum+1, later.End()
	require.Equal(t, want, extent.NewReader(c.net, c.client).ReadRecent(t.Context(), stores, append(locs, other, later)))
}
