package upkeep

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func TestOnlyASegmentThatAStoreHasSeenVanishIsLostWithoutAnOperator(t *testing.T) {
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	defer w.Close()
	w.fill(4*segmentEvents, true)
	_, all := w.Segments(0, 4)
	now := time.Unix(1.8e9, 0)
	l := &Leader{
		State: w.Machine, Now: func() time.Time { return now }, Retention: func() time.Duration { return time.Hour }, Log: slog.New(slog.DiscardHandler),
		Vitals: func(model.NodeID) control.Vitals { return control.Vitals{Archive: model.ArchiveAccess{ID: archiveID}} },
		Commit: func(c *state.Command) (*state.Result, error) { return new(w.apply(*c)), nil },
	}
	retired := control.OrphanFile{ID: 1}
	w.apply(state.Command{Tick: &state.Tick{Elapsed: time.Hour}}) // no id is unknown any more
	list := func(run uint64, found ...int) (deletes bool) {
		now = now.Add(2 * time.Hour)
		l.archiving.uploadNext = false
		task, err := l.NextArchiving(t.Context(), &control.TaskRequest{Node: 1, Archive: archiveID, Run: run})
		require.NoError(t, err)
		listing := &control.ArchiveListing{Store: 1, Run: run, Sweep: task.Sweep.Number, Sizes: map[model.ExtentID]uint32{}}
		for _, i := range found {
			listing.Sizes[all[i].ID] = all[i].Size
		}
		keep, err := l.OfferOrphans(t.Context(), &control.Orphans{Listing: listing, Files: []control.OrphanFile{retired}})
		require.NoError(t, err)
		return len(*keep) == 0
	}
	lost := func() (indexes []int) {
		for i := range all {
			if _, err := l.AbsentFromArchive(t.Context(), &all[i]); err == nil {
				indexes = append(indexes, i)
			}
		}
		return indexes
	}

	for range 2 {
		require.False(t, list(1, 0, 2), "the copy lacks the newest")
		require.Empty(t, lost())
	}
	require.Contains(t, l.ArchiveStatus().Warning, "old copy")
	require.True(t, list(1, 0, 2, 3))
	require.Empty(t, lost(), "the copy may still be under way")
	require.Equal(t, model.SeqRange{After: all[1].After, Last: all[1].Last}, l.Status().Lost.SeqRange)

	list(1, 2, 3)
	require.Equal(t, []int{0}, lost())
	list(2, 3)
	require.Equal(t, []int{0}, lost(), "a new process may have another prefix")
	require.Equal(t, 3, l.Status().Missing)

	_, err := l.GiveUp(t.Context(), &control.Consent{})
	require.NoError(t, err)
	require.Equal(t, []int{0, 1, 2}, lost())
	require.Empty(t, l.ArchiveStatus().Warning)
	require.EqualValues(t, segmentEvents, l.Status().Events)
	list(2, 1, 3)
	require.Equal(t, []int{0, 2}, lost(), "one was put back")

	list(2, 1)
	list(2, 1)
	w.apply(state.Command{Segment: &state.SegmentChange{Listed: []model.Segment{all[3].Name()}}}) // as when another store finds it put back
	l.short = nil
	require.True(t, list(2, 1, 3), "it lists again, though it seemed to lack the newest")
}

func TestALossStaysGivenUpInItsSegmentsOnceItsExtentsAreRewritten(t *testing.T) {
	w := filledWindow(t, 1, false)
	w.apply(state.Command{FirstSeq: 2*segmentEvents + 1})
	w.apply(state.Command{Segment: &state.SegmentChange{GiveUp: &model.SeqRange{Last: 2 * segmentEvents}}})
	w.rewrite(model.Segment{After: segmentEvents, Last: 2 * segmentEvents, Contents: model.Contents{Size: 1}}, 2, 3)
	require.EqualValues(t, 2*segmentEvents, w.Summary().Bounds.Rewritten)
	require.Equal(t, model.SeqRange{Last: segmentEvents}, givenUpAfter(w, 0))
	require.Zero(t, givenUpAfter(w, segmentEvents))
}
