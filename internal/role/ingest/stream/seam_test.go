package stream

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

func TestASurveyAfterADroppedBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		resumed bool
		events  []*event.Event
		next    Next
		// dial is the cursor of the next connection, and from that of its survey.
		dial, from int64
	}{
		"the host says that it ends":   {events: []*event.Event{old(4)}, next: End, dial: 3},
		"a pause is no end":            {events: []*event.Event{old(4)}, next: Nothing, dial: model.Live, from: 4},
		"nor is a slow beginning":      {next: Nothing, dial: model.Live},
		"a fast clock leaves no other": {events: []*event.Event{old(3), fresh(4)}, next: Nothing, dial: 3},
		"unless the host has more":     {events: []*event.Event{old(3), fresh(4)}, next: More, dial: model.Live, from: 3},
		"it wrote during a break":      {resumed: true, events: []*event.Event{old(3), fresh(4)}, dial: 2},
	} {
		t.Run(name, func(t *testing.T) {
			tracker := NewTracker(model.StreamPosition{Epoch: 1, Cursor: model.Live}, start)
			connect := func(now time.Time) int64 {
				defer tracker.Opened(0, now)
				return tracker.Dial()
			}
			if connect(start); c.resumed {
				connect(start.Add(time.Hour))
			}
			s := tracker.Survey(start)
			for _, ev := range c.events {
				s.Event(ev)
			}
			if !s.Found {
				s.Silence(func(cursor int64) Next {
					require.Equal(t, s.Last.Cursor+1, cursor)
					return c.next
				})
			}
			tracker.Surveyed(s)
			require.Equal(t, c.dial, connect(start.Add(time.Hour)))
			require.Equal(t, c.from, tracker.Survey(start).Last.Cursor)
		})
	}
}

// unsurveyed is the action for an event that lies before the first live one, after a dropped backlog and a break.
func unsurveyed(ev *event.Event) Action {
	tracker := NewTracker(model.StreamPosition{Epoch: 1, Cursor: model.Live}.DroppedAt(start), start)
	tracker.Dial()
	tracker.Frame(fresh(ev.Seq+1), start)
	tracker.Dial()
	return tracker.Frame(ev, start)
}

func TestASlowClockLosesNoCommitFromABreak(t *testing.T) {
	var lost error
	if unsurveyed(old(5)) == Skip {
		lost = errors.New("it is passed over for its date")
	}
	testkit.OpenBug(t, "N07", lost)
}

func TestAFastClockRelaysNoDroppedBacklogAfterABreak(t *testing.T) {
	var relayed error
	if unsurveyed(fresh(5)) == Take {
		relayed = errors.New("it is taken for its date")
	}
	testkit.OpenBug(t, "N02", relayed)
}

func TestAnImportedHostMayBeSlowToBeginItsReplay(t *testing.T) {
	tracker := NewTracker(model.StreamPosition{Cursor: model.Live}, start)
	tracker.Dial()
	tracker.Opened(0, start)
	slow, empty, nothing := tracker.Survey(start), tracker.Survey(start), func(int64) Next { return Nothing }
	slow.Silence(nothing)
	require.False(t, slow.Found)
	slow.Event(old(50))
	slow.Silence(nothing)
	require.True(t, slow.Found)
	require.EqualValues(t, 50, slow.Last.Cursor)

	for range model.ReplayPatience / model.StreamPatience {
		require.False(t, empty.Found)
		empty.Silence(nothing)
	}
	require.True(t, empty.Found)
}
