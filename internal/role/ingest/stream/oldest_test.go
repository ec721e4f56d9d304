package stream

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// strictHost refuses a cursor below its lowest.
type strictHost struct {
	lowest, newest int64
	neverFuture    bool
	silences       int
	perDial        int64 // so many events expire, and as many are added
}

// read returns the cursor of the connection that the tracker keeps.
func (h *strictHost) read(t *testing.T, tracker *Tracker) int64 {
	cursor := tracker.Dial()
	for range 2 * mostQuestions {
		tracker.Opened(0, start)
		h.lowest, h.newest = h.lowest+h.perDial, h.newest+h.perDial
		answer := old(cursor + 1)
		switch plan := tracker.Plan(); {
		case cursor != model.Live && cursor < h.lowest:
			answer = expired
		case cursor > h.newest && !h.neverFuture:
			answer = future
		case cursor != model.Live && cursor < h.newest:
		case plan.Doubt == Sure:
			return cursor
		default:
			cursor, h.silences = tracker.Dial(), h.silences+1
			continue
		}
		if tracker.Frame(answer, start) == Take {
			return cursor
		}
		require.True(t, tracker.Ended(start))
		cursor = tracker.Dial()
	}
	require.FailNow(t, "the search does not end")
	return 0
}

func TestTheOldestCursorIsFound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		h := strictHost{lowest: random.Int64N(1 << random.IntN(53)), neverFuture: random.IntN(2) == 0}
		h.newest = h.lowest + random.Int64N(1<<random.IntN(30))
		cursor, want := h.read(t, NewTracker(model.StreamPosition{}, start)), h.lowest
		if h.silences == mostUnanswered {
			want = model.Live
		}
		require.Equal(t, want, cursor, "%+v", h)
	}
}

func TestASearchEndsThoughEventsExpireMeanwhile(t *testing.T) {
	h := strictHost{lowest: 1e9, newest: 1e9 + 1e7, perDial: 20}
	cursor := h.read(t, NewTracker(model.StreamPosition{}, start))
	require.InDelta(t, h.lowest, cursor, float64(h.perDial*mostQuestions))
}

func TestAHostThatTakesNoCursorIsSweptAndSearchedAgain(t *testing.T) {
	tracker, h := NewTracker(model.StreamPosition{}, start), strictHost{lowest: 8, newest: 7}
	require.EqualValues(t, model.Live, h.read(t, tracker))
	require.Equal(t, model.StreamPosition{Epoch: 1}, tracker.Position())
	require.False(t, tracker.Ended(start))
	h.newest = 20
	require.EqualValues(t, 8, h.read(t, tracker))
}

func TestAResetIsSeenAfterTheCursorWasSetBack(t *testing.T) {
	setBack := func() *Tracker {
		tracker := NewTracker(model.StreamPosition{Cursor: 9}, start)
		tracker.Knowing(model.Landmarks{Next: model.Landmark{Seq: 10, Rev: old(10).Rev}})
		require.EqualValues(t, 9, tracker.Dial())
		require.Equal(t, Unanswered, tracker.Plan().Doubt)
		return tracker
	}
	same, reset, other := setBack(), setBack(), fresh(10)
	require.Equal(t, Take, same.Frame(old(10), start))
	require.Equal(t, Sure, same.Plan().Doubt)
	other.Rev++
	require.Equal(t, Redial, reset.Frame(other, start))
	require.Equal(t, model.StreamPosition{Epoch: 1}, reset.Position())
}

func TestNoOutageInTheMidstOfASearchEndsIt(t *testing.T) {
	for failures := range 20 {
		tracker, h := NewTracker(model.StreamPosition{}, start), strictHost{lowest: 1e6, newest: 2e6}
		for range 5 {
			tracker.Dial()
			tracker.Opened(0, start)
			tracker.Frame(expired, start)
			tracker.Ended(start)
		}
		for range failures {
			tracker.Dial()
		}
		require.Equal(t, h.lowest, h.read(t, tracker), failures)
	}
}

func TestASearchThatGetsNoAnswersIsFinishedBesideTheLiveConnection(t *testing.T) {
	random, finished := rand.New(rand.NewPCG(2, 2)), 0
	for range 2000 {
		h := strictHost{lowest: random.Int64N(1 << random.IntN(53)), neverFuture: true}
		h.newest = h.lowest + random.Int64N(1<<random.IntN(30))
		tracker := NewTracker(model.StreamPosition{}, start)
		if h.read(t, tracker) != model.Live {
			continue
		}
		search := tracker.Unfinished()
		for more := true; more; more = search.Next(false) {
			if cursor := search.Cursor(); cursor < h.lowest {
				search.Frame(expired)
			} else if cursor < h.newest {
				search.Frame(old(cursor + 1))
			}
		}
		require.Equal(t, h.newest > h.lowest, tracker.Finish(search), "%+v", h)
		if finished++; h.newest > h.lowest {
			require.Equal(t, h.lowest, h.read(t, tracker), "%+v", h)
		}
	}
	require.Greater(t, finished, 500)
}

func TestASearchWithNoLiveConnectionEndsAtTheLowestCursorOfAQuietHost(t *testing.T) {
	h := strictHost{lowest: 30_000, newest: 30_000, neverFuture: true}
	tracker := NewTracker(model.StreamPosition{}, start)
	require.EqualValues(t, model.Live, h.read(t, tracker))
	search := tracker.Unfinished()
	for more := true; more; more = search.Next(true) {
		if search.Cursor() < h.lowest {
			search.Frame(expired)
		}
	}
	require.True(t, tracker.Finish(search))
	require.Equal(t, h.lowest, tracker.Dial())
}
