package backfill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// A merge during a purge can put a create, whose account has left the collection since, before the stub of its return.
func TestAMergeKeepsAStubBehindACreateThatMayBeDead(t *testing.T) {
	create := jetstream.Row{Seq: model.FirstLogRow + 1, Kind: jetstream.CreateRow, DID: []byte("did"), Collection: []byte("notes"), Rkey: []byte("k"), Payload: []byte{0xa0}}
	var rows records.Builder
	rows.Add(&create)
	rows.Add(&jetstream.Row{Seq: create.Seq + 2, Kind: create.Kind, DID: create.DID, Collection: create.Collection})
	var f model.KeptFile
	file := rows.Finish(&f)
	keeping := &model.Keeping{Scopes: []model.Scope{{Pattern: model.AllCollections, Since: model.FirstLogRow}}}
	rowsAfter := func(deaths *records.DeathSearch) int64 {
		var sifted records.Builder
		_, err := sift(&sifted, &f, file, &records.Sieve{Keeping: keeping, Deaths: deaths})
		require.NoError(t, err)
		return sifted.Rows()
	}
	require.EqualValues(t, 2, rowsAfter(nil))
	require.EqualValues(t, 1, rowsAfter(records.NewDeaths("", 0).Search()), "a purge knows that the account has stayed")
}
