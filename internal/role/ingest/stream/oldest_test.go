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
		case plan.Certainty == Sure:
			return cursor
		default:
			cursor = tracker.Dial()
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
		require.Equal(t, h.lowest, h.read(t, NewTracker(&model.Host{}, start)), "%+v", h)
	}
}

func TestASearchEndsThoughEventsExpireMeanwhile(t *testing.T) {
	h := strictHost{lowest: 1e9, newest: 1e9 + 1e7, perDial: 20}
	cursor := h.read(t, NewTracker(&model.Host{}, start))
	require.InDelta(t, h.lowest, cursor, float64(h.perDial*mostQuestions))
}

func TestAHostThatTakesNoCursorIsSweptAndSearchedAgain(t *testing.T) {
	tracker, h := NewTracker(&model.Host{}, start), strictHost{lowest: 8, newest: 7}
	require.EqualValues(t, model.Live, h.read(t, tracker))
	require.Equal(t, model.StreamPosition{Epoch: 1}, tracker.Position())
	require.False(t, tracker.Ended(start))
	h.newest = 20
	require.EqualValues(t, 8, h.read(t, tracker))
}

func TestAResetIsSeenAfterTheCursorWasSetBack(t *testing.T) {
	setBack := func() *Tracker {
		landmarks := model.Landmarks{Next: model.Landmark{Seq: 10, Rev: old(10).Rev}}
		tracker := NewTracker(&model.Host{Position: model.StreamPosition{Cursor: 9}, Landmarks: landmarks}, start)
		require.EqualValues(t, 6, tracker.Dial())
		require.Equal(t, Skip, tracker.Frame(old(9), start))
		require.Equal(t, Unanswered, tracker.Plan().Certainty)
		return tracker
	}
	same, reset, other := setBack(), setBack(), fresh(10)
	require.Equal(t, Take, same.Frame(old(10), start))
	require.Equal(t, Sure, same.Plan().Certainty)
	other.Rev++
	require.Equal(t, Redial, reset.Frame(other, start))
	require.Equal(t, model.StreamPosition{Epoch: 1}, reset.Position())
}

func TestNoOutageInTheMidstOfASearchEndsIt(t *testing.T) {
	for failures := range 20 {
		tracker, h := NewTracker(&model.Host{}, start), strictHost{lowest: 1e6, newest: 2e6}
		for range 5 {
			tracker.Dial()
			tracker.Opened(0, start)
			tracker.Frame(expired, start)
			tracker.Ended(start)
		}
		for range failures {
			tracker.Dial()
			tracker.Failed(Unexplained)
		}
		require.Equal(t, h.lowest, h.read(t, tracker), failures)
	}
}
