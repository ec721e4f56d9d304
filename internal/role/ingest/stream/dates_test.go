package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

func TestOneWrongDateHidesNoReset(t *testing.T) {
	const day = 24 * time.Hour
	commit := func(seq int64, rev, stamp time.Duration) *event.Event {
		return &event.Event{Kind: event.Commit, Seq: seq, Rev: atptest.RevAt(start.Add(rev)), Time: start.Add(stamp)}
	}
	notice := func(seq int64, stamp time.Duration) *event.Event {
		return &event.Event{Kind: event.Identity, Seq: seq, Time: start.Add(stamp)}
	}
	newCommit, now := commit(1, time.Minute, time.Minute), start.Add(time.Minute)
	for name, c := range map[string]struct{ wrong, first *event.Event }{
		"a notice":                 {notice(10, day), newCommit},
		"a notice, a little ahead": {notice(10, 4*time.Minute), newCommit},
		"a commit's time":          {commit(10, 0, day), newCommit},
		"a commit's rev and time":  {commit(10, day, day), newCommit},
		"only notices":             {notice(10, day), notice(1, time.Minute)},
	} {
		t.Run(name, func(t *testing.T) {
			tracker := NewTracker(&model.Host{}, start)
			tracker.Dial()
			tracker.Frame(commit(9, 0, 0), start)
			tracker.Frame(c.wrong, start)
			tracker.Frame(commit(12, 0, 0), start)
			tracker.Frame(commit(100, 0, 0), start)
			tracker.Dial()
			require.Equal(t, Skip, tracker.Frame(c.wrong, now), "a replay of it is no reset")
			require.Equal(t, Redial, tracker.Frame(c.first, now))
			require.Equal(t, model.StreamPosition{Epoch: 1}, tracker.Position())
		})
	}
}
