package upkeep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

func TestUnknownFilesGiveWayOldestFirstAndNeverTheWindowsOwn(t *testing.T) {
	s := &restoredState{}
	s.summary.View = &model.View{Nodes: []model.Node{{ID: 1, Roles: model.Store}}}
	s.summary.Bounds = control.Bounds{Rewritten: 30, Head: 1005, Jumps: []model.Jump{{After: 45, Next: 1000}}}
	s.summary.Unknown = []ledger.UnknownIDs{{After: 9, Last: 1000}}
	offered := &control.Orphans{
		Store: 1, Runs: []model.Segment{{ID: 10, After: 30, Last: 50}, {ID: 13, After: 50, Last: 60}},
		Files: []control.OrphanFile{
			{ID: 1001, Problem: "EIO"}, {ID: 8}, // retired by this history
			{ID: 10, Size: 100},                                                     // has the window's events
			{ID: 11, Size: 100, Problem: "EIO"}, {ID: 12, Size: 100, Damaged: true}, // may have them
			{ID: 15, Size: 100}, {ID: 14, Size: 100}, {ID: 13, Size: 100},
		},
	}
	var orphans Orphans
	keeps := func(short int64, erasing uint64) []model.ExtentID {
		offered.Short = short
		return orphans.Offer(s, offered, erasing)
	}
	require.Equal(t, []model.ExtentID{10, 11, 12, 13, 14, 15}, keeps(0, 0))
	require.Equal(t, control.UnknownFiles{Files: 5, Bytes: 500}, orphans.Unknown(s.summary.View))
	require.Len(t, orphans.Unread(s.summary.View), 1)
	require.Equal(t, []model.ExtentID{10, 11, 12, 15}, keeps(101, 0))
	require.Equal(t, []model.ExtentID{10, 11, 12}, keeps(1<<30, 1))

	s.summary.Bounds.Rewritten = 45
	require.Equal(t, []model.ExtentID{11}, keeps(1<<30, 0))
	require.Empty(t, keeps(0, 1))
	s.summary.Unknown = nil
	require.Empty(t, keeps(0, 0))
	require.Empty(t, orphans.Unread(s.summary.View))
}

func TestWhatALaterHistoryHasLeftInTheArchiveExpiresAndIsErased(t *testing.T) {
	s := &restoredState{}
	s.summary.View, s.summary.LastExtent = &model.View{}, 1000
	offered := &control.Orphans{
		Runs:  []model.Segment{{ID: 2001, Contents: model.Contents{LastMicros: 10}}, {ID: 2002, Contents: model.Contents{LastMicros: 20}}},
		Files: []control.OrphanFile{{ID: 2001}, {ID: 2002}},
	}
	var orphans Orphans
	require.Equal(t, []model.ExtentID{2001, 2002}, orphans.Offer(s, offered, 0))
	require.EqualValues(t, 2, orphans.Unknown(s.summary.View).Files)
	require.False(t, orphans.overdue(&s.summary))
	s.summary.Bounds.TrimmedMicros = 15
	require.Equal(t, []model.ExtentID{2002}, orphans.Offer(s, offered, 0))
	require.Empty(t, orphans.Offer(s, offered, 1))
}

func TestOnlyLaterEventsThatWereUploadedLaterShowARival(t *testing.T) {
	jump := time.Unix(1.8e9, 0)
	summary := &state.Summary{Totals: ledger.Totals{LastExtent: 1010, Unknown: []ledger.UnknownIDs{{After: 9, Last: 1000, At: jump, Expired: true}}}}
	rival := func(id model.ExtentID, event, upload time.Duration) bool {
		return hasRival(summary, &control.Orphans{
			Runs:   []model.Segment{{ID: id, Contents: model.Contents{LastMicros: jump.Add(event).UnixMicro()}}},
			Recent: []control.Written{{ID: id, At: jump.Add(upload)}},
		})
	}
	require.True(t, rival(20, time.Second, time.Minute))
	require.True(t, rival(2000, time.Second, time.Minute), "it has jumped later")
	require.False(t, rival(1005, time.Second, time.Minute), "this history wrote it")
	require.False(t, rival(20, -time.Minute, time.Minute), "the prefix was copied")
	require.False(t, rival(20, time.Second, -time.Minute), "the lost history's clock was fast")
}
