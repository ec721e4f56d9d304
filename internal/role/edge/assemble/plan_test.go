package assemble

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAnEdgeThatHearsOfSeveralEntriesAtOnceCutsTheSameBlocks(t *testing.T) {
	var records []model.OrderRecord
	for i := range uint32(9) { // the entries' ends fall within payloads too
		records = append(records, model.OrderRecord{First: model.Seq(i + 1), Count: 1, Skip: i % 2, Location: model.Location{Offset: i / 2, Length: 60}})
	}
	ends := func(after, last model.Seq, cuts ...model.Seq) (ends []model.Seq) {
		for _, plan := range splitRecords(after, &control.OrderReply{Records: records[after:last]}, 100, cuts) {
			ends = append(ends, plan.Last)
		}
		return ends
	}
	oneByOne := append(append(ends(0, 1), ends(1, 8)...), ends(8, 9)...)
	require.Equal(t, []model.Seq{1, 4, 8, 9}, oneByOne)
	require.Equal(t, oneByOne, ends(0, 9, 1, 8))
}
