package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

var sweepStart = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// sweepTimes runs instant sweeps for a while, and returns when they were.
func sweepTimes(s *Sweeps, from, until time.Duration) (times []time.Duration) {
	for at := from; at < until; at += time.Second {
		if now := sweepStart.Add(at); s.Due(now) {
			s.Ended(now, now)
			times = append(times, at)
		}
	}
	return times
}

func TestSweepsAreSpreadOverTheInterval(t *testing.T) {
	perMinute := make([]int, 60)
	for i := range 30_000 {
		s := NewSweeps(model.Host{Name: fmt.Sprintf("pds%d.example.com", i), Swept: true}, time.Hour, sweepStart)
		perMinute[s.next.Minute()]++
		require.LessOrEqual(t, s.next.Sub(sweepStart), time.Hour)
	}
	for _, count := range perMinute {
		require.InDelta(t, 500, count, 100)
	}
}

func TestRestartsNeitherAddNorDelayASweep(t *testing.T) {
	host := model.Host{Name: "pds.example.com"}
	times := sweepTimes(new(NewSweeps(host, time.Hour, sweepStart)), 0, 3*time.Hour)
	require.Len(t, times, 4)
	require.Zero(t, times[0], "a new host is swept at once")

	host.Swept = true
	var restarted []time.Duration
	for at := time.Duration(0); at < 3*time.Hour; at += 10 * time.Minute {
		restarted = append(restarted, sweepTimes(new(NewSweeps(host, time.Hour, sweepStart.Add(at))), at, at+10*time.Minute)...)
	}
	require.Equal(t, times[1:], restarted)
	require.Empty(t, sweepTimes(new(NewSweeps(host, 0, sweepStart)), 0, 3*time.Hour))
	require.Equal(t, times[:1], sweepTimes(new(NewSweeps(model.Host{}, 0, sweepStart)), 0, 3*time.Hour))
}

func TestLostAccountsAreLookedForSoonAndThenSeldom(t *testing.T) {
	s := NewSweeps(model.Host{Swept: true}, time.Hour, sweepStart)
	s.Lost(sweepStart)
	require.Contains(t, sweepTimes(&s, 0, time.Minute), 20*time.Second)
	require.Less(t, len(sweepTimes(&s, time.Minute, 6*time.Hour)), 40)
	require.Len(t, sweepTimes(&s, 6*time.Hour, 8*time.Hour), 2)
}

func TestEmptyListIsBelievedOnlyIfItLasts(t *testing.T) {
	s := NewSweeps(model.Host{Swept: true}, time.Hour, sweepStart)
	require.False(t, s.Believes(true, sweepStart))
	s.Ended(sweepStart, sweepStart)
	require.True(t, s.Due(sweepStart.Add(leastFollowUp)))
	require.True(t, s.Believes(false, sweepStart.Add(20*time.Second)))
	require.False(t, s.Believes(true, sweepStart.Add(time.Hour)))
	require.True(t, s.Believes(true, sweepStart.Add(time.Hour+emptyPatience)))
}

func TestActiveAsAStatusSaysNothing(t *testing.T) {
	spelled := model.Status{Reason: "active"}
	require.True(t, spelled.AddsNothingTo(model.Status{}))
	require.True(t, model.Status{}.AddsNothingTo(spelled))
	require.False(t, spelled.AddsNothingTo(model.Deleted))
}

func TestAHostThatDoesNotRepeatOurLastEventIsSweptOnce(t *testing.T) {
	s := NewSweeps(model.Host{Swept: true}, 0, epoch)
	p := model.StreamProgress{Read: 1, Connected: true, StreamPace: model.StreamPace{Opened: epoch, Echoes: true}}
	for _, step := range []struct {
		seconds float64
		due     bool
	}{{1, false}, {60, true}, {120, false}} {
		s.Observe(p, at(step.seconds))
		require.Equal(t, step.due, s.Due(at(step.seconds)))
		s.Ended(at(step.seconds), at(step.seconds))
	}
}

func TestANewReaderEachHourStillComesToEveryShare(t *testing.T) {
	var starts []string
	for hour := range shares {
		now := sweepStart.Add(time.Duration(hour) * time.Hour)
		s := NewSweeps(model.Host{Swept: true}, time.Hour, now)
		share, due := s.BeginShare(240_000, now)
		require.True(t, due)
		require.Equal(t, 10_000, share.Size)
		starts = append(starts, share.After)
		_, due = s.BeginShare(240_000, now.Add(2*time.Hour))
		require.False(t, due, "the last has not ended")
	}
	require.IsIncreasing(t, starts)
	require.Equal(t, []string{"", "did:plc:k2", "did:plc:yp"}, []string{starts[0], starts[12], starts[23]})
}
