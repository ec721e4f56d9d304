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

// Of three segments the last two are lost, and so are the extents after them. A worker reports only what lies ahead of it.
func TestARunOfLostEventsIsOneLossWhoeverMeetsItFirst(t *testing.T) {
	const head = 4 * segmentEvents
	run := model.SeqRange{After: segmentEvents, Last: head}
	starts := map[string]model.Seq{erasing: run.After, rewriting: 3 * segmentEvents}
	for name, c := range map[string]struct {
		reporters []string
		placed    bool // the state still names stores for the files, as it does for damaged ones
		inArchive bool // a lost history has uploaded them
		want      model.SeqRange
	}{
		"erasing":                    {reporters: []string{erasing}, want: run},
		"rewriting":                  {reporters: []string{rewriting}, want: run},
		"erasing, rewriting":         {reporters: []string{erasing, rewriting}, want: run},
		"rewriting, erasing":         {reporters: []string{rewriting, erasing}, want: run},
		"damage that both have met":  {reporters: []string{erasing, rewriting}, placed: true, want: run},
		"files that stores may have": {reporters: []string{rewriting}, placed: true, want: model.SeqRange{After: starts[rewriting], Last: head}},
		"files that the archive has": {reporters: []string{rewriting}, inArchive: true, want: model.SeqRange{After: starts[rewriting], Last: head}},
	} {
		t.Run(name, func(t *testing.T) {
			w := filledWindow(t, 3, false)
			w.apply(state.Command{FirstSeq: head + 1})
			_, segments := w.Segments(0, 3)
			w.apply(state.Command{Segment: &state.SegmentChange{Uploaded: &segments[0], Archive: archiveID}})
			w.apply(state.Command{SetNodes: []model.Node{{ID: 4, Roles: model.Store}}})
			if !c.placed {
				for _, id := range storeIDs {
					w.apply(state.Command{RemoveNode: &state.RemoveNode{ID: id, ForGood: true}})
				}
			}
			l := &Leader{
				State: w.Machine, Now: func() time.Time { return time.Unix(1.8e9, 0) }, Vitals: noVitals, Retention: func() time.Duration { return time.Hour },
				Log:    slog.New(slog.DiscardHandler),
				Commit: func(c *state.Command) (*state.Result, error) { return new(w.apply(*c)), nil },
			}
			l.orphans.listed = map[model.ExtentID]uint32{}
			for i, s := range segments {
				if i == 0 || c.inArchive {
					l.orphans.listed[s.ID] = s.Size
				}
			}
			for _, work := range c.reporters {
				l.admit(&control.TaskRequest{Node: 4, Problem: "lost", Lost: model.SeqRange{After: starts[work], Last: head}}, work)
				require.Equal(t, c.want, l.Status().Lost.SeqRange)
			}

			givenUp, err := l.GiveUp(t.Context(), &control.Consent{})
			require.NoError(t, err)
			require.Equal(t, c.want, givenUp.SeqRange)
			for _, s := range segments {
				require.Equal(t, s.Last > c.want.After, segmentAfter(w, s.After).SkipsLost)
			}
		})
	}
}

func TestALossIsShownOnlyOnceTheEarlierDraftsHaveBeenTried(t *testing.T) {
	w := filledWindow(t, 0, false)
	w.apply(state.Command{FirstSeq: 2*segmentEvents + 1})
	w.apply(state.Command{Segment: &state.SegmentChange{Begin: &state.Draft{Segment: model.Segment{Last: segmentEvents}, Writer: 1, Stores: storeIDs}}})
	l := &Leader{State: w.Machine, Now: func() time.Time { return time.Unix(1.8e9, 0) }, Vitals: noVitals}
	run := model.SeqRange{Last: 2 * segmentEvents}
	l.admit(&control.TaskRequest{Node: 2, Problem: "lost", Lost: model.SeqRange{After: segmentEvents, Last: run.Last}}, rewriting)
	require.Zero(t, l.Status().Lost)
	l.admit(&control.TaskRequest{Node: 1, Problem: "lost", Lost: run}, rewriting)
	require.Equal(t, run, l.Status().Lost.SeqRange)
}

func TestNamedEventsAndKeptFilesAreGivenUpApart(t *testing.T) {
	seqs := model.SeqRange{After: 4, Last: 9}
	both := lostFiles{Loss: control.Loss{SeqRange: seqs, KeptFiles: 2}, stopped: seqs, keptFiles: []model.ExtentID{7}, keptObjects: []model.Segment{{ID: 8}}}
	events, err := both.within(&control.Consent{Events: seqs})
	require.NoError(t, err)
	require.Equal(t, lostFiles{Loss: control.Loss{SeqRange: seqs}, stopped: seqs}, events)
	kept, err := both.within(&control.Consent{OnlyKept: true})
	require.NoError(t, err)
	require.Equal(t, lostFiles{Loss: control.Loss{KeptFiles: 2}, keptFiles: both.keptFiles, keptObjects: both.keptObjects}, kept)
}
