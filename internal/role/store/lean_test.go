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
	"driftwood.example/driftwood/test/atptest"
)

// proving writes records of commits to one store, and reads them.
type proving struct {
	*cluster
	*extent.Reader
	write func() record
}

var lean, oneStore = model.Selection{}.Lean(), []model.NodeID{1}

func startProving(t *testing.T) proving {
	var payload model.Payload
	for i := range 8 {
		ev, err := event.Parse(atptest.NewAccount(fmt.Sprint(i)).Post().Frame(1))
		require.NoError(t, err)
		payload = payload.Append(ev, time.Unix(0, 0))
	}
	c := newCluster(t, 1)
	w := c.writer(time.Hour)
	return proving{c, extent.NewReader(c.net, c.client), func() record { return c.wait([]record{{payload: payload, pending: w.Append(payload)}})[0] }}
}

func (p proving) recent(t *testing.T, at model.Location, s model.Selection) model.Payload {
	return p.ReadRecent(t.Context(), map[model.ExtentID][]model.NodeID{at.Extent: oneStore}, []model.Location{at}, s)[at]
}

func TestEveryReadOfASelectionIsCutAndCheckedAgainstTheOrder(t *testing.T) {
	for _, s := range []model.Selection{lean, {Detail: model.WithoutProofs, Proved: model.Cover{{Index: 1, Of: 2}}}} {
		p := startProving(t)
		var r record
		require.Eventually(t, func() bool { r = p.write(); return p.recent(t, r.at, s) != nil }, 10*time.Second, time.Millisecond)
		want, err := model.Payload(r.payload).Narrow(s)
		require.NoError(t, err)
		require.Less(t, len(want), len(r.payload))
		other := r.at
		other.Checksum++
		require.Equal(t, want, p.recent(t, r.at, s))
		require.Nil(t, p.recent(t, other, s))
		for _, lane := range []rpc.Lane{rpc.Live, rpc.Bulk} {
			got, err := p.ReadShards(t.Context(), oneStore, []model.Location{r.at}, s, lane)
			require.NoError(t, err)
			require.Equal(t, [][]byte{want}, got)
			got, err = p.ReadParts(t.Context(), oneStore, []model.Part{{Location: r.at, Count: 8}}, s, lane)
			require.NoError(t, err)
			require.Equal(t, [][]byte{want}, got)
			_, err = p.ReadShards(t.Context(), oneStore, []model.Location{other}, s, lane)
			require.ErrorIs(t, err, extent.ErrCorrupt)
		}
		require.Nil(t, p.recent(t, r.at, model.Selection{}), "what was sent ahead lacks proofs that are now wanted")
	}
}

func TestNoStoreIsAskedToCutProofsBeforeVersion9(t *testing.T) {
	p := startProving(t)
	p.mu.Lock()
	p.view.ClusterVersion, p.view.Version = model.Version9-1, p.view.Version+1
	p.mu.Unlock()
	p.eventually(func() bool { return !p.client.View().Reached(model.Version9) })
	var r record
	require.Eventually(t, func() bool { r = p.write(); return p.recent(t, r.at, lean) != nil }, 10*time.Second, time.Millisecond)
	require.EqualValues(t, r.payload, p.recent(t, r.at, lean))
	got, err := p.ReadShards(t.Context(), oneStore, []model.Location{r.at}, lean, rpc.Live)
	require.NoError(t, err)
	require.Equal(t, [][]byte{r.payload}, got)
}
