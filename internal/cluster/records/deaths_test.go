package records

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/sorted"
)

func TestAnEntryRunsFromTheLastSyncToItsEnd(t *testing.T) {
	const open = math.MaxInt64
	d := NewDeaths("", 0)
	for i, step := range []struct {
		kind        jetstream.RowKind
		ends        bool
		after, last int64
	}{
		{pieceRow, true, 0, 0}, {jetstream.SyncRow, false, 2, open}, {pieceRow, false, 2, open}, {pieceRow, true, 2, 4},
		{jetstream.AccountRow, false, 2, 4}, {pieceRow, false, 2, 4}, {jetstream.SyncRow, false, 7, open}, {pieceRow, true, 7, 8},
	} {
		death := row(int64(i+1), step.kind, "did:web:a", "", "")
		if death.Rev = nil; step.ends {
			death.Rev = lastMark
		}
		require.NoError(t, d.Add(d.AppendItems(nil, death)))
		seqs, ended := d.Search().Entry([]byte("did:web:a"))
		require.Equal(t, model.SeqRange{After: step.after, Last: step.last}, seqs)
		require.Equal(t, step.last != 0 && step.last != open, ended)
		seqs, _ = d.Search().Entry([]byte("did:web:b"))
		require.Zero(t, seqs)
	}
}

// Half of the rows are of accounts with deaths. The log has an account's rows apart, and an import together.
func BenchmarkSievingARow(b *testing.B) {
	const deaths, accounts = 4 << 20, 1 << 20
	chance := rand.New(rand.NewPCG(1, 0))
	draw := func(seq int64, kind jetstream.RowKind, account int) *jetstream.Row {
		return row(seq, kind, fmt.Sprintf("did:plc:%024d", account), "a.b.c", fmt.Sprint(chance.Int64()))
	}
	for place, dir := range map[string]string{"memory": "", "disk": b.TempDir()} {
		d, items := NewDeaths(dir, 16<<20), []sorted.Item(nil)
		for i := range int64(deaths) {
			if items = d.AppendItems(items, draw(model.FirstLogRow+1+i, jetstream.DeleteRow, chance.IntN(accounts))); len(items) == pageRows {
				require.NoError(b, d.Add(items))
				items = nil
			}
		}
		for _, together := range []int{1, 100} {
			var rows []*jetstream.Row
			for len(rows) < 200_000 {
				account := chance.IntN(2 * accounts)
				for range together {
					rows = append(rows, draw(1, jetstream.CreateRow, account))
				}
			}
			b.Run(fmt.Sprint(place, "/", together), func(b *testing.B) {
				sieve := Sieve{Keeping: &model.Keeping{Scopes: []model.Scope{{Pattern: model.AllCollections, Since: model.FirstLogRow}}}, Deaths: d.Search()}
				for i := 0; b.Loop(); i++ {
					sieve.Counts(rows[i%len(rows)])
				}
			})
		}
		d.Close()
	}
}
