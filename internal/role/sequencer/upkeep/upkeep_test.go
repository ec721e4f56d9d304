package upkeep

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const segmentEvents, archiveID = 15_000, 1

var storeIDs = []model.NodeID{1, 2, 3}

type window struct {
	*state.Machine
	tb  testing.TB
	dir string
}

func (w *window) open() {
	var err error
	w.Machine, err = state.Open(vfs.Default, w.dir, slog.New(slog.DiscardHandler))
	require.NoError(w.tb, err)
}

func (w *window) apply(c state.Command) state.Result {
	require.NoError(w.tb, w.Apply([]consensus.Entry{{Index: w.Applied() + 1, Data: c.Encode(), Local: &c}}))
	require.NoError(w.tb, c.Result.Err)
	return c.Result
}

// claimIn has node 1 be a store for just as long as a batch needs one, so that no erasure waits for its report.
func (w *window) claimIn(id model.ExtentID, session model.Session) {
	w.apply(state.Command{SetNodes: []model.Node{{ID: 1, Roles: model.Ingest | model.Store}}})
	w.apply(state.Command{Batch: &model.Batch{Node: 1, Session: session, Number: 1, Location: model.Location{Extent: id, Length: 100}}})
	w.apply(state.Command{SetNodes: []model.Node{{ID: 1, Roles: model.Ingest}}})
}

// fill takes segments through their whole lives. Only their files are missing.
func (w *window) fill(events model.Seq, archived bool) {
	w.apply(state.Command{Upgrade: model.NewestVersion})
	for _, id := range storeIDs {
		w.apply(state.Command{SetNodes: []model.Node{{ID: id, Roles: model.Store}}})
	}
	w.apply(state.Command{FirstSeq: events + 1})
	w.apply(state.Command{Segment: &state.SegmentChange{Archive: archiveID}})
	for after := model.Seq(0); after < events; after += segmentEvents {
		s := w.apply(state.Command{Segment: &state.SegmentChange{Begin: &state.Draft{
			Segment: model.Segment{After: after, Last: after + segmentEvents}, Writer: storeIDs[0], Stores: storeIDs,
		}}}).Segment
		s.Size, s.Events = 2900*segmentEvents, segmentEvents
		w.apply(state.Command{Segment: &state.SegmentChange{Written: &s}})
		for _, id := range storeIDs[1:] {
			w.apply(state.Command{Copies: &control.StoreReport{Node: id, Whole: []model.ExtentID{s.ID}}})
		}
		if archived {
			w.apply(state.Command{Segment: &state.SegmentChange{Uploaded: &s, Archive: archiveID}})
		}
	}
	require.Equal(w.tb, events, w.Summary().Bounds.Rewritten)
}

func TestASegmentThatCannotBeReadHoldsUpNoOther(t *testing.T) {
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	defer w.Close()
	w.fill(3*segmentEvents, false)
	now := time.Unix(1.8e9, 0)

	// No task is ever finished, as if each had failed.
	var archiving Archiving
	uploads := map[model.Seq]bool{}
	for range 8 {
		if task := archiving.Next(w, &control.TaskRequest{Node: 1, Archive: archiveID}, false, time.Hour, now); task.Upload != nil {
			uploads[task.Upload.Last] = true
		}
	}
	require.Len(t, uploads, 3)

	w.apply(state.Command{Redact: &model.Redaction{DIDs: []string{"did:web:a.test"}}})
	var erasure Erasure
	require.Zero(t, erasure.Step(w, &archiving, new(Orphans), noVitals, 0))
	_, search := erasure.Next(w, 1, now)
	require.Len(t, search, 3)
	erasure.Searched(1, map[model.ExtentID]bool{search[1].ID: true, search[2].ID: true})
	replacements := map[model.Seq]bool{}
	for range 3 {
		if replace, _ := erasure.Next(w, 1, now); replace != nil {
			replacements[replace.Last] = true
		}
	}
	require.Len(t, replacements, 2)
	require.Zero(t, erasure.Step(w, &archiving, new(Orphans), noVitals, 0))
	require.Equal(t, "1 segments to search, 2 to write again", erasure.waiting)
}

func TestASegmentThatIsGoneIsNotUploadedUntilACopyTurnsUp(t *testing.T) {
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	defer w.Close()
	w.fill(segmentEvents, false)
	_, segments := w.Segments(0, 1)
	ids := []model.ExtentID{segments[0].ID}
	for _, store := range storeIDs {
		w.apply(state.Command{Copies: &control.StoreReport{Node: store, Lost: ids}})
	}
	var archiving Archiving
	next := func() control.Task {
		for {
			task := archiving.Next(w, &control.TaskRequest{Node: 1, Archive: archiveID}, false, time.Hour, time.Unix(1.8e9, 0))
			archiving.listings[1].compared = true
			if archiving.Swept(task.Sweep); task.Sweep == nil {
				return task
			}
		}
	}
	require.Equal(t, control.Task{Upload: &segments[0], NoCopy: true}, next())
	require.NotNil(t, next().Upload, "any other failure is tried again")
	archiving.Gone(ids[0])
	require.Zero(t, next())
	w.apply(state.Command{Copies: &control.StoreReport{Node: 2, Whole: ids}})
	require.Equal(t, control.Task{Upload: &segments[0]}, next())
}

func noVitals(model.NodeID) (none control.Vitals) { return none }

func cleared(model.NodeID) control.Vitals { return control.Vitals{IngestCleared: 1} }

func TestAnErasureWaitsForAStoreThatMayBeUploadingAPatch(t *testing.T) {
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	defer w.Close()
	w.apply(state.Command{Upgrade: model.NewestVersion})
	w.apply(state.Command{SetNodes: []model.Node{{ID: 1, Roles: model.AllRoles}}})
	w.apply(state.Command{Redact: &model.Redaction{DIDs: []string{"did:web:a.test"}}})
	var erasure Erasure
	var archives Archiving
	step := func(work string) uint64 {
		erasure.Reported(1, 1, nil, nil)
		archives.noteRequest(1, work)
		return erasure.Step(w, &archives, new(Orphans), cleared, 0)
	}
	require.Zero(t, step(erasing)+step(archiving)+step(archiving))
	require.Contains(t, erasure.waiting, "to end its upload")
	require.EqualValues(t, 1, step(erasing))
}

func TestAnErasureWaitsForBytesThatWereNeverClaimed(t *testing.T) {
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	defer w.Close()
	w.apply(state.Command{Upgrade: model.NewestVersion})
	w.apply(state.Command{SetNodes: []model.Node{{ID: 1, Roles: model.AllRoles}}})
	session := w.apply(state.Command{BeginSession: new(model.NodeID(1))}).Session
	id := w.apply(state.Command{OpenExtent: &state.OpenExtent{Node: 1, Session: session, Stores: storeIDs[:1]}}).Extent.ID
	w.apply(state.Command{Redact: &model.Redaction{DIDs: []string{"did:web:a.test"}}})
	var erasure Erasure
	var archiving Archiving
	step := func(open ...model.ExtentID) uint64 {
		erasure.Reported(1, 1, nil, open)
		archiving.noteRequest(1, erasing)
		archiving.Next(w, &control.TaskRequest{Node: 1}, false, time.Hour, time.Unix(1.8e9, 0))
		return erasure.Step(w, &archiving, new(Orphans), cleared, 0)
	}
	require.Zero(t, step())
	require.Zero(t, step(id))
	w.apply(state.Command{Batch: &model.Batch{Node: 1, Session: session, Number: 1, Location: model.Location{Extent: id, Length: 100}}})
	w.apply(state.Command{BeginSession: new(model.NodeID(1))})
	require.Zero(t, step(), "it is sealed now, and still there")
	w.apply(state.Command{Tick: &state.Tick{Retention: time.Hour}})
	require.Zero(t, step())
	require.EqualValues(t, 1, step())
}

func TestAnErasureCoversTheExtentsThatIngestBeginsUntilItIsClear(t *testing.T) {
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	defer w.Close()
	w.apply(state.Command{Upgrade: model.NewestVersion})
	w.apply(state.Command{SetNodes: []model.Node{{ID: 1, Roles: model.Ingest}}})
	session := w.apply(state.Command{BeginSession: new(model.NodeID(1))}).Session
	w.apply(state.Command{Redact: &model.Redaction{DIDs: []string{"did:web:a.test"}}})
	var erasure Erasure
	var archiving Archiving
	require.Zero(t, erasure.Step(w, &archiving, new(Orphans), noVitals, 0))
	id := w.apply(state.Command{OpenExtent: &state.OpenExtent{Node: 1, Session: session, Stores: storeIDs[:1]}}).Extent.ID
	w.claimIn(id, session)
	require.Zero(t, erasure.Step(w, &archiving, new(Orphans), cleared, 0))
	w.apply(state.Command{BeginSession: new(model.NodeID(1))})
	w.apply(state.Command{Tick: &state.Tick{Retention: time.Hour}})
	require.EqualValues(t, 1, erasure.Step(w, &archiving, new(Orphans), cleared, 0))
}

func TestAnErasureIsRevocableUntilEveryDoubtfulUploadIsPlugged(t *testing.T) {
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	defer w.Close()
	w.fill(3*segmentEvents, false)
	change := func(c state.SegmentChange) model.Segment { return w.apply(state.Command{Segment: &c}).Segment }
	_, old := w.Segments(0, 3)
	for i, stores := range [][]model.NodeID{{1}, {1, 1}, {3, 1}} { // the last of each succeeds
		for _, store := range stores {
			change(state.SegmentChange{Uploading: &old[i], Store: store})
		}
		change(state.SegmentChange{Uploaded: &old[i], Archive: archiveID, Store: 1})
	}
	w.apply(state.Command{RemoveNode: &state.RemoveNode{ID: 3, ForGood: true}})
	w.apply(state.Command{Redact: &model.Redaction{DIDs: []string{"did:web:a.test"}}})
	for i := range old {
		draft := Replacement(&old[i], 1)
		draft.Stores = storeIDs[:2]
		s := change(state.SegmentChange{Begin: &draft})
		s.Size = 100
		change(state.SegmentChange{Written: &s})
		w.apply(state.Command{Copies: &control.StoreReport{Node: 2, Whole: []model.ExtentID{s.ID}}})
	}
	var erasure Erasure
	var archiving Archiving
	var plugged []model.Segment
	step := func(elapsed time.Duration) (erased uint64) {
		w.apply(state.Command{Tick: &state.Tick{Elapsed: elapsed, Retention: time.Hour}})
		for range 4 {
			for _, store := range storeIDs[:2] {
				erasure.Reported(store, 1, nil, nil)
				archiving.noteRequest(store, erasing)
				if sweep := archiving.Next(w, &control.TaskRequest{Node: store, Archive: archiveID}, false, time.Hour, time.Unix(1.8e9, 0)).Sweep; sweep != nil {
					plugged, archiving.listings[store].compared = sweep.Unsettled, true
					archiving.Swept(sweep)
				}
			}
			erased = erasure.Step(w, &archiving, new(Orphans), noVitals, 0)
		}
		return erased
	}
	require.EqualValues(t, 1, step(0))
	require.Equal(t, []model.Segment{{ID: old[1].ID, Last: old[1].Last}, {ID: old[2].ID, Last: old[2].Last}}, plugged)
	w.apply(state.Command{Erased: 1})
	for i := range plugged {
		count, why := revocable(w, new(Orphans))
		require.EqualValues(t, 1, count)
		require.Contains(t, why, fmt.Sprint("to ", plugged[i].Last))
		change(state.SegmentChange{Settled: plugged[i : i+1]})
	}
	count, _ := revocable(w, new(Orphans))
	require.Zero(t, count)
}

func TestAnErasureThatGoesBackToRewritingSweepsAgain(t *testing.T) {
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	defer w.Close()
	w.apply(state.Command{Upgrade: model.NewestVersion})
	w.apply(state.Command{SetNodes: []model.Node{{ID: 1, Roles: model.Ingest}}})
	session := w.apply(state.Command{BeginSession: new(model.NodeID(1))}).Session
	id := w.apply(state.Command{OpenExtent: &state.OpenExtent{Node: 1, Session: session, Stores: storeIDs[:1]}}).Extent.ID
	w.apply(state.Command{Redact: &model.Redaction{DIDs: []string{"did:web:a.test"}}})
	var erasure Erasure
	archiving := Archiving{listings: map[model.NodeID]*listing{1: {given: true}}}
	step := func() uint64 { return erasure.Step(w, &archiving, new(Orphans), cleared, 0) }
	sweep := func() {
		archiving.sweeps++
		archiving.Swept(&control.Sweep{Number: archiving.sweeps, Through: control.NoEnd})
	}
	require.Zero(t, step())
	w.claimIn(id, session)
	require.Zero(t, step())
	require.Zero(t, erasure.due(w.Summary()), "so this sweep searches no unknown object")
	sweep()
	w.apply(state.Command{BeginSession: new(model.NodeID(1))})
	w.apply(state.Command{Tick: &state.Tick{Retention: time.Hour}})
	require.Zero(t, step())
	sweep()
	require.EqualValues(t, 1, step())
}
