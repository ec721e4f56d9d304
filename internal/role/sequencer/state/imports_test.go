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
	require.Greater(t, r.Summary().Bounds.Head, synced)
}

func (r *rig) keeping() *control.KeptList {
	return r.Kept(control.KeptQuery{SeqRange: model.SeqRange{Last: control.NoEnd}})
}

// changeKept adds files of some seqs.
func (r *rig) changeKept(change control.KeptChange, files ...model.SeqRange) {
	for _, seqs := range files {
		id := r.must(Command{Keep: &storage.KeepCommand{Begin: &control.KeptDraft{Size: 100}, Stores: []model.NodeID{node}}}).Extent.ID
		r.must(Command{Keep: &storage.KeepCommand{Seal: id}})
		change.Add = append(change.Add, model.KeptFile{ID: id, After: seqs.After, Last: seqs.Last, Size: 100, Clean: r.keeping().Clean})
	}
	change.Epoch = r.keeping().Epoch
	r.must(Command{Keep: &storage.KeepCommand{Change: &change}})
}

func (r *rig) importFile(done bool) {
	k := r.keeping()
	step := &control.Imported{ImportProgress: model.ImportProgress{Step: k.Import.Step + 1}, Last: k.Imported + 10, Done: done}
	r.changeKept(control.KeptChange{Imported: step}, model.SeqRange{After: k.Imported, Last: step.Last})
}

func TestAnImportThatBeginsAgainLeavesNoRowsThatPassForFormerOnes(t *testing.T) {
	r := newRig(t)
	r.must(Command{Keep: &storage.KeepCommand{Scopes: &model.Patterns{model.AllCollections}}})
	r.importFile(true)
	former := r.keeping().Files
	r.changeKept(control.KeptChange{Again: true})
	r.importFile(false)
	require.Len(t, r.keeping().Files, 2)
	r.changeKept(control.KeptChange{Again: true})
	require.Equal(t, former, r.keeping().Files)
}

func TestALostFileThatBeginsAnImportIsAGapThroughItsLastSeq(t *testing.T) {
	r := newRig(t)
	r.must(Command{Keep: &storage.KeepCommand{Scopes: &model.Patterns{model.AllCollections}}})
	r.importFile(true)
	seqs := model.SeqRange{After: r.keeping().Through + 10, Last: r.keeping().Through + 20}
	r.changeKept(control.KeptChange{Followed: &control.Followed{Through: seqs.Last}}, seqs)
	files := r.keeping().Files
	r.changeKept(control.KeptChange{Again: true, Gap: seqs.After, Remove: []model.KeptFile{files[1].KeptFile}})
	require.Equal(t, files[:1], r.keeping().Files)
	require.Equal(t, seqs, model.SeqRange{After: r.keeping().Gap, Last: r.keeping().Intact})
}
