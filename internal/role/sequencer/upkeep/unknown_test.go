package upkeep

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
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
	keeps := func(short int64) []model.ExtentID {
		offered.Short = short
		return orphans.Offer(s, offered)
	}
	require.Equal(t, []model.ExtentID{10, 11, 12, 13, 14, 15}, keeps(0))
	unknown, _ := orphans.Count(&s.summary)
	require.Equal(t, control.FileCount{Files: 5, Bytes: 500}, unknown)
	require.Len(t, orphans.Unread(&s.summary), 1)
	require.Equal(t, []model.ExtentID{10, 11, 12, 15}, keeps(101))
	require.Equal(t, []model.ExtentID{10, 11, 12}, keeps(1<<30))

	s.summary.Bounds.Rewritten = 45
	require.Equal(t, []model.ExtentID{11}, keeps(1<<30))
	s.summary.Unknown = nil
	require.Empty(t, keeps(0))
	require.Empty(t, orphans.Unread(&s.summary))
}

func TestWhatALaterHistoryHasLeftInTheArchiveExpires(t *testing.T) {
	s := &restoredState{}
	s.summary.View, s.summary.LastExtent = &model.View{}, 1000
	offered := &control.Orphans{
		Runs:    []model.Segment{{ID: 2001, Contents: model.Contents{LastMicros: 10}}, {ID: 2002, Contents: model.Contents{LastMicros: 20}}},
		Listing: &control.ArchiveListing{},
		Files:   []control.OrphanFile{{ID: 2001}, {ID: 2002}},
	}
	var orphans Orphans
	require.Equal(t, []model.ExtentID{2001, 2002}, orphans.Offer(s, offered))
	unknown, _ := orphans.Count(&s.summary)
	require.EqualValues(t, 2, unknown.Files)
	require.False(t, orphans.overdue(&s.summary))
	s.summary.Bounds.TrimmedMicros = 15
	require.Equal(t, []model.ExtentID{2002}, orphans.Offer(s, offered))

	s.summary.LastExtent, s.summary.History = 3000, model.History{ID: 1, Seq: 2000}
	require.Empty(t, orphans.Offer(s, offered), "this history has issued and retired them")
	offered.Files[1].History = 2
	require.Equal(t, []model.ExtentID{2002}, orphans.Offer(s, offered), "another has issued the same id")
}

func TestEveryUnknownFileIsSearchedForEachRedactionAndNoneIsGivenUp(t *testing.T) {
	s := &restoredState{}
	s.summary.View, s.summary.LastExtent, s.summary.Bounds.Redactions.Made = &model.View{}, 2000, 2
	s.summary.Unknown = []ledger.UnknownIDs{{After: 9, Last: 1000}, {After: 1000, Last: 2000, Redactions: 2}}
	files := []control.OrphanFile{{ID: 10, Size: 1}, {ID: 11, Problem: "EIO"}, {ID: 1500, Size: 1}, {ID: 5000, Size: 1}}
	var orphans Orphans
	require.Len(t, orphans.Offer(s, &control.Orphans{Files: files, Listing: &control.ArchiveListing{}}), len(files))
	require.Empty(t, orphans.next(&s.summary, &control.UnknownSearched{}, 0).Files)
	search := orphans.next(&s.summary, &control.UnknownSearched{}, 2)
	require.Equal(t, &control.UnknownSearch{Files: []control.OrphanFile{files[0], files[3]}, Redactions: 2}, search)
	search = orphans.next(&s.summary, &control.UnknownSearched{Clean: search.Files, Redactions: 2}, 2)
	require.Equal(t, &control.UnknownSearch{Files: files[2:3], Redactions: 2, Prior: 2}, search, "a rival never had the prior ones")
	require.Empty(t, orphans.next(&s.summary, &control.UnknownSearched{Clean: search.Files, Redactions: 2}, 2).Files)
	require.True(t, orphans.unsettled(&s.summary, 2), "one cannot be read")
	require.True(t, orphans.isClean(&s.summary, 0, 10, 2))
	require.False(t, orphans.isClean(&s.summary, 0, 10, 3))
	require.False(t, orphans.isClean(&s.summary, 0, 11, 2))
}
