package state

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
	"driftwood.example/driftwood/test/testkit"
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

func TestNoPauseFromBeforeVersion7IsRecalled(t *testing.T) {
	r := newRigAt(t, model.Version6)
	r.must(Command{Keep: &storage.KeepCommand{Scopes: &model.Patterns{model.AllCollections}}})
	r.submit(r.commit(alice, 0, 1), r.sync(alice, 2), r.statusAt("deactivated", minute(1)))
	paused := r.Summary().NextMicros - model.OpSpacing
	r.must(Command{Upgrade: model.Version7})
	require.GreaterOrEqual(t, r.Kept(control.KeptQuery{}).Pauses.After, paused)
}

func TestNothingIsRecalledAfterAChangeThatNoRootDisproves(t *testing.T) {
	r := newRig(t)
	r.must(Command{Keep: &storage.KeepCommand{Scopes: &model.Patterns{model.AllCollections}}})
	r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{{DID: alice, Listed: model.Listed{Rev: 1, Commit: head(1).Commit}}}}})
	r.submit(r.sync(alice, 2), r.statusAt("deactivated", minute(1)), r.statusAt("", minute(2)))
	debts, err := r.Debts([]string{alice})
	require.NoError(t, err)
	require.True(t, debts[0].Owed() && !debts[0].Returned)
}

func TestASyncWithholdsTheRowsOfAnAccountWhoseRootIsNotKnown(t *testing.T) {
	r := newRig(t)
	r.must(Command{Keep: &storage.KeepCommand{Scopes: &model.Patterns{model.AllCollections}}})
	r.must(Command{Listing: &control.Listing{Host: hostA, Accounts: []control.ListedAccount{{DID: alice, Listed: model.Listed{Rev: 1, Commit: head(1).Commit}}}}})
	r.submit(r.sync(alice, 2))
	synced := r.Summary().Bounds.Head
	r.must(Command{Tick: &Tick{Retention: time.Hour}})
	var served error
	if r.Summary().Bounds.Head == synced {
		served = errors.New("no piece outdates them")
	}
	testkit.OpenBug(t, "backfill/03", served)
}
