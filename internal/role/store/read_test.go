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
		payloads, err := reader.ReadShards(t.Context(), stores, locs, model.Selection{Cover: cover}, lane)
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
		_, err = reader.ReadShards(t.Context(), stores, []model.Location{other}, model.Selection{Cover: cover}, lane)
		require.ErrorIs(t, err, extent.ErrCorrupt, "the store's record is not the one that was ordered")
	}
}

func TestRecordsAreSentAheadAndCountOnlyIfTheyAreTheOrderedOnes(t *testing.T) {
	c := newCluster(t, 1)
	w, reader := c.writer(time.Hour), extent.NewReader(c.net, c.client)
	write := func() record {
		payload := randomPayload(500)
		return c.wait([]record{{payload: payload, pending: w.Append(payload)}})[0]
	}
	read := func(at model.Location) []byte {
		return reader.ReadRecent(t.Context(), map[model.ExtentID][]model.NodeID{at.Extent: {1}}, []model.Location{at}, model.Selection{})[at]
	}
	first := write()
	require.Nil(t, read(first.at), "it was written before the tail began")
	var last record
	require.Eventually(t, func() bool { last = write(); return read(last.at) != nil }, 10*time.Second, time.Millisecond)
	require.Equal(t, last.payload, read(last.at), "two blocks can share a record")
	require.Nil(t, read(first.at))
	last.at.Checksum++
	require.Nil(t, read(last.at))
}

func TestAPartCostsItsOwnBytesAndIsNeverDamaged(t *testing.T) {
	c := newCluster(t, 1)
	var payload model.Payload
	for account := range 200 {
		payload = payload.Append(event.NewSync(fmt.Sprintf("did:web:%d.test", account), 1, randomPayload(500)), time.Unix(0, 0))
	}
	at := c.wait([]record{{payload: payload, pending: c.writer(time.Hour).Append(payload)}})[0].at
	reader, stores := extent.NewReader(c.net, c.client), []model.NodeID{1}
	var parts []model.Part
	for skip := uint32(0); skip < 200; skip += 2 {
		parts = append(parts, model.Part{Location: at, Skip: 198 - skip, Count: 2})
	}
	requireParts := func(parts []model.Part, lane rpc.Lane) {
		got, err := reader.ReadParts(t.Context(), stores, parts, model.Selection{}, lane)
		require.NoError(t, err)
		for i, p := range parts {
			want, _ := payload.Part(p.Skip, p.Count)
			require.Equal(t, []byte(want), got[i])
		}
	}
	requireParts(parts, rpc.Live)
	other := at
	other.Checksum++
	_, err := reader.ReadParts(t.Context(), stores, []model.Part{{Location: other, Count: 1}}, model.Selection{}, rpc.Bulk)
	require.ErrorIs(t, err, extent.ErrCorrupt)

	c.flipByte(1, at)
	damaged := 0
	for i := range parts {
		if _, err := reader.ReadParts(t.Context(), stores, parts[i:i+1], model.Selection{}, rpc.Bulk); err != nil {
			require.ErrorIs(t, err, extent.ErrRotten)
			damaged++
		} else {
			requireParts(parts[i:i+1], rpc.Bulk)
		}
	}
	require.Equal(t, 1, damaged, "the others are read without the rest of the record")
}
