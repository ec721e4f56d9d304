package records

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestNamesOfSpansLeadToJustTheirRows(t *testing.T) {
	for seed := range uint64(6) {
		chance := rand.New(rand.NewPCG(seed, 0))
		var b Builder
		var rows []*jetstream.Row
		var spans Spans
		var want []int64
		for i := range int64(30_000) {
			r := row(model.FirstLogRow+model.OpSpacing*(i+1), jetstream.CreateRow, "did:web:a", fmt.Sprint("a.b.c", chance.IntN(2+chance.IntN(2)*2000)), "k")
			if rows = append(rows, r); chance.IntN(4) == 0 {
				spans, want = append(spans, Span{string(r.Collection), model.SeqRange{After: r.Seq - 1, Last: r.Seq}, int64(r.Size())}), append(want, r.Seq)
			}
		}
		if seed%2 == 1 { // as when files with a mixed topic are merged
			slices.Reverse(rows[10_000:20_000])
		}
		for _, r := range rows {
			b.Add(r)
		}
		var f model.KeptFile
		file := b.Finish(&f)
		d, err := ParseDirectory(file, f.Size)
		require.NoError(t, err)

		var got []int64
		for _, some := range CutSpans(spans) {
			text := (&Name{Selection: Selection{Spans: some}, Tip: 2 * model.FirstLogRow, Cuts: []int64{some[0].After, some[len(some)-1].Last}}).String()
			require.Less(t, len(text), 7000)
			named := ParseName(text).Selection.Spans
			require.Equal(t, some, named)
			for _, p := range d.Holding(named, false, false) {
				require.NoError(t, EachRow(file, &p, func(r *jetstream.Row) {
					if named.Have(r.Seq) {
						got = append(got, r.Seq)
					}
				}))
			}
		}
		slices.Sort(got)
		require.Equal(t, want, got, "seed %d", seed)
	}
}

func TestASpanFindsTheTakedownThatStandsForItsRow(t *testing.T) {
	for _, erased := range []bool{false, true} {
		var b Builder
		r := row(7, jetstream.DeleteRow, "did:web:a", "a.b.c", "k")
		if erased {
			r = row(7, jetstream.AccountRow, "did:web:a", "", "")
		}
		b.Add(r)
		var f model.KeptFile
		file := b.Finish(&f)
		d, err := ParseDirectory(file, f.Size)
		require.NoError(t, err)
		for _, topic := range []string{"a.b.c", AccountTopic} { // as named before the index's own erasure, and after it
			require.Len(t, d.Holding(Spans{{Topic: topic, SeqRange: model.SeqRange{After: 6, Last: 7}}}, true, !erased), 1)
		}
	}
}
