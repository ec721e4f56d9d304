package records

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAPurgeAtAnyPointOfAnEntryChangesNobodysPlace(t *testing.T) {
	keeping := &model.Keeping{Scopes: []model.Scope{{Pattern: model.AllCollections, Since: model.FirstLogRow}}}
	did, collection := []byte("did"), []byte("notes")
	stubOf := func(r jetstream.Row, marks []jetstream.Row) (jetstream.Row, bool) {
		deaths := NewDeaths("", 0)
		for _, mark := range marks {
			require.NoError(t, deaths.Add(deaths.AppendItems(nil, &mark)))
		}
		return (&Sieve{Keeping: keeping, Deaths: deaths.Search()}).Stub(&r)
	}
	for seed := range uint64(300) {
		chance, create := rand.New(rand.NewPCG(seed, 0)), jetstream.Row{Seq: 1, Kind: jetstream.CreateRow, DID: did, Collection: collection, Rkey: []byte("k")}
		var marks []jetstream.Row
		var inEntry, has, left bool
		for i := range int64(8) {
			mark := jetstream.Row{Seq: model.FirstLogRow + 1 + i, Kind: pieceRow, DID: did, Rkey: []byte("likes")}
			if !inEntry || chance.IntN(5) == 0 {
				mark.Kind, mark.Rkey, inEntry, has = jetstream.SyncRow, nil, true, false
			} else if chance.IntN(2) == 0 {
				mark.Rkey, has = collection, true
			}
			if mark.Kind == pieceRow && chance.IntN(3) == 0 {
				mark.Rev, inEntry, left = lastMark, false, left || !has
			}
			marks = append(marks, mark)
		}
		for purged := range len(marks) + 1 {
			for known := range purged + 1 { // a server may still have older deaths
				stub, stayed := stubOf(create, marks[:purged])
				if stayed {
					_, stayed = stubOf(stub, marks[known:])
				}
				require.Equal(t, !left, stayed, "seed %d, purged %d, known %d", seed, purged, known)
			}
		}
	}
}
