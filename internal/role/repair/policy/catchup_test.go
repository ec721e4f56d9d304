package policy

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/test/atptest"
)

// scene is a host that writes at a steady pace. At the epoch it names a commit that it has just made.
type scene struct {
	gap, late, skew time.Duration
	// backlog is how far behind the reader begins, just before the answer. It reads ten times as fast as the host wrote.
	backlog time.Duration
	// The first connection stalls just before the answer. A later one takes slowStart to begin.
	stalls    bool
	slowStart time.Duration
	lost      bool // the commit is left out, and the stream has nothing after it
	nodeSlow  time.Duration
	noEcho    bool
	// Each connection from the answer on pauses after the event that it repeats. Before that the relay was away.
	pause, away  time.Duration
	futureFrom   time.Time     // if set, the revs of later commits are a year ahead
	noticesFor   time.Duration // the host makes no commit for so long before the one that it names
	zone         time.Duration // of the events' times, against their revs
	stampsAtSend bool
	notices      int64         // one event in so many is no commit
	cutAfter     time.Duration // the host ends each connection
	noRev        bool          // the answer is a status
	listed       bool          // the host has lately named another rev
}

// play returns when the stream counts as caught up, and whether it has brought what the host had made by the answer.
func (s scene) play(t *testing.T) (after time.Duration, brought bool, dials int) {
	const step = 100 * time.Millisecond
	var (
		c    CatchUp
		pace stream.Pace
		q    Question
	)
	now := epoch.Add(-s.late - time.Minute - 2*s.gap)
	if s.backlog > 0 || s.away > 0 {
		now = epoch.Add(-step)
	}
	next := epoch.Add(-(s.late + s.backlog + s.away + time.Minute + 2*s.gap).Truncate(s.gap))
	read, idleSince, begins := int64(1), now, now
	pace.Open(now, s.away > 0)
	pace.Slow = s.nodeSlow
	for ; now.Before(epoch.Add(s.late + time.Hour)); now = now.Add(step) {
		stalled := s.stalls && dials == 0 && now.After(epoch.Add(-time.Second)) || now.Before(begins)
		if !stalled && pace.Echoes && !pace.Begun {
			pace.Event(s.event(read, next.Add(-s.gap), now), false, now.Sub(idleSince), now)
			idleSince = now
		}
		reach := now.Add(-max(s.late, s.backlog-9*max(0, now.Sub(epoch))))
		for ; !stalled && now.Sub(pace.Opened) >= s.pause && !next.After(reach) && (!s.lost || next.Before(epoch)); next = next.Add(s.gap) {
			read++
			pace.Event(s.event(read, next, now), true, now.Sub(idleSince), now)
			idleSince = now
		}
		c.Observe(model.StreamProgress{Read: read, Connected: true, IdleSince: idleSince, StreamPace: pace.StreamPace}, now)
		switch {
		case now.Before(epoch):
		case now.Equal(epoch):
			q = s.ask(&c)
		case c.Since(q) == CaughtUp:
			return now.Sub(epoch), next.After(epoch), dials
		case s.cutAfter > 0 && now.Sub(pace.Opened) >= s.cutAfter:
			idleSince = now
			pace.Open(now, true)
		case c.WantsDial(q):
			dials, idleSince, begins = dials+1, now, now.Add(s.slowStart)
			pace.Open(now, !s.noEcho)
		}
	}
	require.Fail(t, "the wait has no end")
	return
}

func (s scene) event(seq int64, made, now time.Time) *event.Event {
	ev := &event.Event{Kind: event.Commit, Seq: seq, Rev: atptest.RevAt(made.Add(s.skew)), Time: made.Add(s.skew + s.zone)}
	if !s.futureFrom.IsZero() && made.After(s.futureFrom) {
		ev.Rev = atptest.RevAt(made.AddDate(1, 0, 0))
	}
	if s.stampsAtSend {
		ev.Time = now
	}
	if s.notices > 0 && seq%s.notices == 0 || made.Before(epoch) && epoch.Sub(made) < s.noticesFor {
		ev.Kind, ev.Rev = event.Identity, 0
	}
	return ev
}

func (s scene) ask(c *CatchUp) Question {
	rev := atptest.RevAt(epoch.Add(s.skew - s.away/2))
	if s.listed {
		c.Named(rev, epoch)
	}
	if s.noRev {
		rev = tid.TID(0)
	}
	return c.Ask(rev)
}

func TestCatchUp(t *testing.T) {
	const second, minute, hour = time.Second, time.Minute, time.Hour
	for name, test := range map[string]struct {
		scene
		within time.Duration
	}{
		"busy":                               {scene{gap: second}, 4 * second},
		"late":                               {scene{gap: second, late: 40 * second}, 45 * second},
		"late, with revs in the future":      {scene{gap: second, late: 40 * second, futureFrom: epoch}, 45 * second},
		"hours late":                         {scene{gap: second, late: 3 * hour}, 3*hour + 5*second},
		"quiet and hours late":               {scene{gap: 10 * minute, late: 3 * hour}, 3*hour + 20*second},
		"late, with a fast clock":            {scene{gap: second, late: minute, skew: 3 * minute}, minute + 5*second},
		"late, with a slow clock":            {scene{gap: second, late: minute, skew: -24 * hour}, minute + 5*second},
		"a status on a late stream":          {scene{gap: second, late: hour, noRev: true, listed: true}, hour + 5*second},
		"a status, with a slow clock":        {scene{gap: second, skew: -24 * hour, noRev: true, listed: true}, 20 * second},
		"a status behind a backlog":          {scene{gap: second, backlog: hour, noRev: true}, 7 * minute},
		"a backlog, with a slow clock":       {scene{gap: second, backlog: hour, skew: -24 * hour, noRev: true}, 8 * minute},
		"late, and stamped as sent":          {scene{gap: second, late: minute, stampsAtSend: true, notices: 3}, minute + 5*second},
		"times of another zone":              {scene{gap: second, zone: -5 * hour}, 4 * second},
		"behind a run of notices":            {scene{gap: second, late: 2 * minute, noticesFor: hour}, 2*minute + 5*second},
		"a status behind a run of notices":   {scene{gap: second, late: 2 * minute, noticesFor: hour, noRev: true}, 2*minute + 5*second},
		"a replay that pauses":               {scene{gap: second, away: 5 * minute, pause: 25 * second}, 30 * second},
		"a status, and a replay that pauses": {scene{gap: second, away: 5 * minute, pause: 14 * second, noRev: true}, 20 * second},
		"lost, on short connections":         {scene{gap: minute, lost: true, cutAfter: 1500 * time.Millisecond}, overdue + 3*second},
		"busy, with a slow clock":            {scene{gap: second, skew: -24 * hour}, patience + 5*second},
		"busy, with a clock an hour slow":    {scene{gap: second, skew: -hour}, patience + 5*second},
		"late, on a node with a slow clock":  {scene{gap: second, late: minute, skew: hour, nodeSlow: hour}, minute + 5*second},
		"quiet and late, with a fast clock":  {scene{gap: 2 * minute, late: 50 * second, skew: minute}, 70 * second},
		"stalled, and very slow to begin":    {scene{gap: second, stalls: true, slowStart: minute}, minute + 6*second},
		"stalled":                            {scene{gap: second, stalls: true}, 6 * second},
		"stalled, and slow to begin":         {scene{gap: second, stalls: true, slowStart: 25 * second}, 30 * second},
		"lost":                               {scene{gap: minute, lost: true}, overdue + second},
		"lost, with a slow clock":            {scene{gap: minute, lost: true, skew: -24 * hour}, overdue + second},
		"lost on a late stream":              {scene{gap: minute, lost: true, late: hour}, hour + overdue + second},
		"lost, and a dial brings none":       {scene{gap: minute, lost: true, slowStart: 2 * hour}, model.ReplayPatience + 5*second},
		"lost, with no event to repeat":      {scene{gap: minute, lost: true, noEcho: true}, overdue + second},
	} {
		t.Run(name, func(t *testing.T) {
			after, brought, dials := test.play(t)
			require.Equal(t, !test.lost, brought, "after %v", after)
			require.LessOrEqual(t, after, test.within)
			if test.lost && test.cutAfter == 0 || test.stalls {
				require.NotZero(t, dials)
			}
			require.LessOrEqual(t, dials, 1+int(math.Ceil(test.late.Seconds()/max(test.gap, patience).Seconds())))
		})
	}
}

func TestAnOutageIsNotTheHostsLateness(t *testing.T) {
	var pace stream.Pace
	pace.Open(epoch, false)
	pace.Event(scene{}.event(1, epoch, epoch), true, time.Second, epoch)
	pace.Open(at(200), true)
	pace.Event(scene{}.event(1, epoch, at(200)), false, 5*time.Millisecond, at(200))
	pace.Event(scene{}.event(2, at(1), at(200)), true, 5*time.Millisecond, at(200))
	require.Zero(t, pace.Lag)
}

func TestTheLastEventIsNoNewsUnderANewEpoch(t *testing.T) {
	var pace stream.Pace
	for second := range 2 {
		pace.Open(at(float64(second)), false)
		pace.Event(scene{}.event(1, epoch, epoch), true, 0, at(float64(second)))
	}
	require.Equal(t, epoch, pace.Advanced)
}

func TestAHostWithoutOurLastEventIsWaitedForOnce(t *testing.T) {
	var c CatchUp
	p := model.StreamProgress{Connected: true, IdleSince: epoch, StreamPace: model.StreamPace{Opened: epoch, Echoes: true}}
	c.Observe(p, at(1))
	q := c.Ask(head(0).Rev)
	c.Observe(p, at(90))
	require.True(t, c.WantsDial(q))
	p.Opened, p.IdleSince = at(91), at(91)
	c.Observe(p, at(91))
	require.Equal(t, Behind, c.Since(q))
	c.Observe(p, at(106))
	require.Equal(t, CaughtUp, c.Since(q))
}

func TestAStallDoesNotShowThatTheStreamHasMovedOn(t *testing.T) {
	var c CatchUp
	p := model.StreamProgress{Read: 10, Connected: true, IdleSince: epoch, StreamPace: model.StreamPace{Advanced: epoch, Clock: epoch}}
	c.Observe(p, epoch)
	q := c.Ask(head(9).Rev)
	c.Observe(p, at(3600))
	require.Equal(t, Behind, c.Since(q))
	require.True(t, c.WantsDial(q))

	p.Read, p.Advanced, p.Clock, p.IdleSince = 11, at(3600), at(1), time.Time{}
	c.Observe(p, at(3600))
	require.Equal(t, Behind, c.Since(q), "a commit may follow its successor by that much")
	p.Read, p.Clock = 12, at(3)
	c.Observe(p, at(3600))
	require.Equal(t, MovedOn, c.Since(q))
}

// The two scenes show the relay the same until the first is over, and it is promised to end within two minutes.
func TestAHostThatPausesForMinutesLooksLikeOneThatLostACommit(t *testing.T) {
	lostAfter, _, _ := scene{gap: time.Second, lost: true, slowStart: 2 * time.Hour}.play(t)
	pausedAfter, brought, _ := scene{gap: time.Second, stalls: true, slowStart: 2 * time.Minute}.play(t)
	require.False(t, brought)
	require.InDelta(t, lostAfter.Seconds(), pausedAfter.Seconds(), 1)
	require.Less(t, lostAfter, 2*time.Minute)
}

func TestATimeOfSendingStandsInForNoRev(t *testing.T) {
	var pace stream.Pace
	late := scene{stampsAtSend: true, futureFrom: epoch}
	pace.Event(late.event(1, epoch, at(60)), true, time.Second, at(60))
	pace.Event(late.event(2, at(1), at(61)), true, time.Second, at(61))
	require.WithinDuration(t, epoch, pace.Clock, time.Millisecond)
}

func TestAStreamOfOnlyNoticesCountsAsStalled(t *testing.T) {
	var (
		c    CatchUp
		pace stream.Pace
		q    Question
	)
	for seq := range int64(1000) {
		now := at(10 * float64(seq))
		pace.Event(&event.Event{Kind: event.Identity, Seq: seq + 1, Time: now}, true, 10*time.Second, now)
		c.Observe(model.StreamProgress{Read: seq + 1, Connected: true, IdleSince: now, StreamPace: pace.StreamPace}, now.Add(9*time.Second))
		if seq == 0 {
			q = c.Ask(head(0).Rev)
		}
		require.Equal(t, seq >= 12, c.Since(q) == Stalled, seq)
	}
}

func TestAStreamCountsAsDownOnlyWhileItIs(t *testing.T) {
	var c CatchUp
	c.Observe(model.StreamProgress{}, epoch)
	q := c.Ask(head(0).Rev)
	c.Observe(model.StreamProgress{}, epoch.Add(StallAfter-1))
	require.Equal(t, Behind, c.Since(q))
	c.Observe(model.StreamProgress{}, epoch.Add(StallAfter))
	require.Equal(t, Down, c.Since(q))
	c.Observe(model.StreamProgress{Connected: true}, epoch.Add(StallAfter))
	require.Equal(t, Behind, c.Since(q))
}

func TestSeqsShowThatAStreamHasMovedOnOnlyWithinAnEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		epoch uint32
		read  int64
		want  Evidence
	}{"too few": {0, 9 + farEnough, Behind}, "enough": {0, 10 + farEnough, MovedOn}, "of another epoch": {1, 10 + farEnough, Behind}} {
		var c CatchUp
		p := model.StreamProgress{Read: 10, Connected: true}
		c.Observe(p, epoch)
		q := c.Ask(head(0).Rev)
		p.Epoch, p.Read, p.Advanced = test.epoch, test.read, at(3)
		c.Observe(p, at(3))
		require.Equal(t, test.want, c.Since(q), name)
	}
}

func TestAConnectionIsNotReplacedJustBeforeItsFirstEvent(t *testing.T) {
	var c CatchUp
	p := model.StreamProgress{Connected: true, IdleSince: epoch, StreamPace: model.StreamPace{Opened: epoch}}
	c.Observe(p, at(1))
	q := c.Ask(head(0).Rev)
	c.Observe(p, at(20))
	require.False(t, c.WantsDial(q))
	c.Observe(p, at(30))
	require.True(t, c.WantsDial(q))
}

func TestAConnectionCountsIfItIsNewerThanTheListThatShowedTheHead(t *testing.T) {
	for shownAt, want := range map[time.Time]Evidence{at(-5): CaughtUp, at(5): Behind} {
		var c CatchUp
		p := model.StreamProgress{Connected: true, IdleSince: epoch, StreamPace: model.StreamPace{Opened: epoch}}
		c.Observe(p, at(9))
		q := c.Ask(head(-9).Rev).About(&Case{Basis: model.Account{Shown: head(-9).Rev, ShownAt: shownAt}, Answer: hostAt(-9)}, at(9))
		c.Observe(p, at(30))
		require.Equal(t, want, c.Since(q))
	}
}
