package edge

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/block"
)

func fieldsOf(t *testing.T, frame []byte) (names []string) {
	_, rest, err := cbor.Cut(frame)
	require.NoError(t, err)
	body, rest, err := cbor.Cut(rest)
	require.NoError(t, err)
	require.Empty(t, rest)
	for name := range body.Fields() {
		names = append(names, string(name))
	}
	return names
}

func TestASyncThatStandsForACommitHasOnlyTheLexiconsFields(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	commit := w.commit(w.accounts[0], 2, 100)
	ev, err := event.Parse(commit)
	require.NoError(t, err)
	ev.BecomeSync() // as ingest does
	asCommit, asSync := payloadOf(t, commit), model.Payload(nil).Append(ev, time.Unix(0, 0))
	for _, r := range []model.OrderRecord{{Inline: asCommit, Since: model.AsSync}, {Inline: asCommit, Since: model.AsPlainSync}, {Inline: asSync, Since: model.AsPlainSync}} {
		r.Count = 1
		w.log.order(r)
	}
	plain := []string{"did", "rev", "seq", "time", "blocks"}
	for _, offer := range []string{"", offerDeflate} {
		frames := w.listen(t, "/?cursor=0", offer)
		require.Equal(t, append(slices.Insert(slices.Clone(plain), 1, "ops"), "records"), fieldsOf(t, frames.message()), "an earlier release's stays as it was")
		require.Equal(t, plain, fieldsOf(t, frames.message()))
		require.Equal(t, plain, fieldsOf(t, frames.message()))
	}
	records := w.listen(t, "/subscribe?cursor=0", "")
	for seq := 1; seq <= 3; seq++ {
		for _, want := range []string{`"record":{"`, `"record":{"`, `"kind":"sync"`} {
			got := records.record()
			require.Contains(t, got.text, want)
			require.Contains(t, got.text, fmt.Sprint(`"cursor":`, seq))
		}
	}
}

func TestAnAsideReachesTheEdgesBelowAndGoesWithARedaction(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	w.log.order(model.OrderRecord{Inline: payloadOf(t, w.commit(w.accounts[0], 2, 100)), Count: 1, Since: model.AsPlainSync})
	logged, f := w.log.since(0)[0], block.NewFramer()
	require.NoError(t, f.AddFrame(segment.Event{Seq: 1, StoredEvent: logged.StoredEvent}))
	packed, err := f.Finish(block.Block{Last: 1}).Pack(model.Selection{}.Lean())
	require.NoError(t, err)
	below, err := packed.Unpack()
	require.NoError(t, err)
	require.Equal(t, logged.frame(), below.Frame(0))
	require.NotEmpty(t, logged.aside())
	require.Equal(t, logged.aside(), below.Asides()[1])

	w.log.redact(w.accounts[0].DID)
	require.Equal(t, "account", w.listen(t, "/subscribe?cursor=0", "").record().Kind)
}
