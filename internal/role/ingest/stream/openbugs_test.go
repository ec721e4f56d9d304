package stream

import (
	"errors"
	"testing"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

// unsurveyed has dialled a host again whose backlog was dropped at the start.
func unsurveyed() *Tracker {
	tracker := NewTracker(model.StreamPosition{Epoch: 1, Cursor: model.Live}.StartingAt(start), start)
	tracker.Dial()
	return tracker
}

func TestASlowClockLosesNoCommitWithoutASurvey(t *testing.T) {
	var lost error
	tracker := unsurveyed()
	if tracker.Waited(time.Second); tracker.Frame(old(5), start.Add(time.Second)) == Skip {
		lost = errors.New("a live commit is passed over for its time")
	}
	testkit.OpenBug(t, "N07", lost)
}

func TestAPauseInAReplayRelaysNoDroppedBacklog(t *testing.T) {
	var relayed error
	tracker := unsurveyed()
	tracker.Frame(old(1), start)
	if tracker.Waited(time.Minute); tracker.Frame(old(2), start.Add(time.Minute)) == Take {
		relayed = errors.New("the rest of the backlog is taken")
	}
	testkit.OpenBug(t, "N02", relayed)
}
