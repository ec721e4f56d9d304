package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

func TestAnImportAfterARestoreBeginsAboveTheFastestThatWasUndone(t *testing.T) {
	floorAt := func(at time.Time) int64 {
		r := newRig(t)
		r.must(Command{At: at, Keep: &storage.KeepCommand{Scopes: &model.Patterns{model.AllCollections}}})
		return r.Kept(control.KeptQuery{}).Scopes[0].Floor
	}
	const rowsInAnHour = 3600 * 1_000_000
	began := time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)
	require.GreaterOrEqual(t, floorAt(began.Add(time.Hour)), floorAt(began)+rowsInAnHour)
}
