package state

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestACursorIsQuietAsFarAsItsFiltersSpansSay(t *testing.T) {
	r, copied := newRig(t), newRig(t)
	var round byte
	rapid.Check(t, func(t *rapid.T) {
		round++
		var noted []model.QuietSpan
		for range 16 {
			span := model.QuietSpan{
				Filter: model.FilterID{round, rapid.ByteMax(1).Draw(t, "filter")},
				From:   rapid.Int64Range(1, 20).Draw(t, "from"), Through: rapid.Int64Range(1, 20).Draw(t, "through"),
			}
			r.must(Command{Quiet: []model.QuietSpan{span}})
			noted = append(noted, span)
		}
		require.NoError(t, copied.Restore(bytes.NewReader(image(t, r.Machine))))
		for cursor := range int64(22) {
			var want model.Seq
			for _, span := range noted {
				if span.Filter == noted[0].Filter && span.From <= cursor {
					want = max(want, span.Through)
				}
			}
			require.Equal(t, want, r.Quiet.Through(noted[0].Filter, cursor))
			require.Equal(t, want, copied.Quiet.Through(noted[0].Filter, cursor))
		}
	})
}

func TestSpansThatHaveExpiredOrAreTooManyAreForgotten(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 0, 1), r.commit(alice, 1, 2))
	spans := make([]model.QuietSpan, 100_002)
	for i := range spans {
		spans[i] = model.QuietSpan{Filter: model.FilterID{byte(i), byte(i >> 8), byte(i >> 16)}, From: 1, Through: model.Seq(i + 1)}
	}
	kept := func(i int) bool { return r.Quiet.Through(spans[i].Filter, 1) > 0 }
	r.must(Command{Quiet: spans[:2]})
	r.must(Command{Tick: &Tick{Trim: 2}})
	r.must(Command{Quiet: spans[2:3]})
	require.Equal(t, []bool{false, true, true}, []bool{kept(0), kept(1), kept(2)})
	r.must(Command{Quiet: spans[3:]})
	require.Equal(t, []bool{false, true, true}, []bool{kept(1), kept(2), kept(100_001)})
}
