package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	period = 100 * time.Millisecond
	wide   = 1 << 20 // bytes in a period
)

// client is a consumer that passes the feed at a speed, of which the feed's own is 1.
type client struct {
	Timing
	speed   float64
	behind  time.Duration
	bytes   int
	blocked bool // its writes wait for its socket, and otherwise for the edge
	onLink  bool
	history bool
}

func prompt(bytes int) *client  { return &client{speed: 10, bytes: bytes} }
func starved(bytes int) *client { return &client{speed: 0.5, bytes: bytes} }
func slow(bytes int) *client    { return &client{speed: 0.5, bytes: bytes, blocked: true} }
func onFullLink() *client       { return &client{speed: 0.5, bytes: wide, blocked: true, onLink: true} }
func replay(behind time.Duration, speed float64) *client {
	return &client{speed: speed, behind: behind, bytes: wide, history: true}
}

// after returns the census once the clients have read for a time.
func after(length time.Duration, clients ...*client) (all *Census) {
	start := time.Unix(1e9, 0)
	for _, c := range clients {
		if c.behind == 0 {
			c.AtHead()
			new(Census).Count(&c.Timing, Progress{}, start)
		}
	}
	for elapsed := period; elapsed <= length; elapsed += period {
		all = new(Census)
		for _, c := range clients {
			c.read(start.Add(elapsed))
			head := time.Hour + elapsed
			place := Progress{Weight: 1, At: (head - c.behind).Truncate(logStep), Head: head.Truncate(logStep), Unsent: min(c.behind, notLiveAfter), OnLink: func() bool { return c.onLink }}
			all.Count(&c.Timing, place, start.Add(elapsed))
		}
	}
	return all
}

func (c *client) read(now time.Time) {
	passed := time.Duration(c.speed * float64(period))
	c.behind = max(c.behind+period-passed, 0)
	var seen time.Time
	if !c.history {
		seen = now.Add(-c.behind)
	}
	c.Writing(now, seen)
	c.Sent(c.bytes, now)
	c.Wrote(now, seen, 0)
	if c.blocked {
		c.Slipped(period, passed)
	}
	if c.behind == 0 {
		c.AtHead()
	}
}

func TestAnyConsumerThatWaitsForTheEdgeCountsHoweverLateItIs(t *testing.T) {
	for _, length := range []time.Duration{2 * time.Second, time.Minute} {
		all := after(length, prompt(wide), prompt(wide), starved(100))
		require.Equal(t, length/2, all.Worst())
		require.Zero(t, all.Delay())
		require.Equal(t, length/2, after(length, prompt(wide), starved(100), starved(100)).Delay())
	}
}

func TestNoCrowdOfSlowClientsIsTheEdgesFault(t *testing.T) {
	clients := []*client{prompt(0)}
	for range 100 {
		clients = append(clients, slow(wide))
	}
	all := after(2*time.Second, clients...)
	require.Zero(t, all.Delay())
	require.Zero(t, all.Worst())
	require.Less(t, all.Least(), time.Millisecond)
	require.Equal(t, time.Second, all.Slip())
	require.Equal(t, time.Second, after(2*time.Second, slow(wide), slow(wide)).Least())
}

func TestSlowClientsGetNoPromptOneMoved(t *testing.T) {
	require.Less(t, after(2*time.Second, slow(wide), slow(wide), prompt(wide)).Lateness(), lateEdge)
	require.Less(t, after(2*time.Second, onFullLink(), onFullLink(), prompt(wide)).Lateness(), lateEdge, "their own links are poor")
	require.Equal(t, time.Second, after(2*time.Second, starved(100), prompt(wide)).Lateness(), "one waits for the edge")
	require.Equal(t, time.Second, after(2*time.Second, slow(wide), slow(wide), prompt(10)).Lateness(), "a trickle fits the buffers")
}

func TestAFullLinkIsLateForAllOfSeveralWideConsumers(t *testing.T) {
	require.Equal(t, time.Second, after(2*time.Second, onFullLink(), onFullLink(), prompt(wide/18)).Worst())
	require.Zero(t, after(2*time.Second, onFullLink(), onFullLink(), prompt(wide)).Worst(), "their own links are poor")
	require.Zero(t, after(2*time.Second, onFullLink(), prompt(wide/18)).Worst(), "its own link may be poor")
}

func TestAConsumerThatComesLateCountsOnlyIfItFailsToGain(t *testing.T) {
	require.Zero(t, after(2*time.Second, replay(3*time.Second, 1.6)).Worst())
	require.InDelta(t, time.Second, after(2*time.Second, replay(3*time.Second, 1)).Worst(), float64(period))
	lazy := replay(3*time.Second, 1)
	lazy.blocked = true
	require.Zero(t, after(2*time.Second, lazy).Worst())
}

func TestAReplayIsInNoQueue(t *testing.T) {
	for _, behind := range []time.Duration{10 * time.Second, 50 * time.Minute} {
		all := after(4*time.Second, replay(behind, 0.5))
		require.Equal(t, []int{0, 1}, []int{all.Reading(), all.Laggards})
		require.Equal(t, behind < notLiveAfter, all.Live == 1)
	}
}

func TestAStalledConsumerCountsForNothingAlsoOnceItReadsAgain(t *testing.T) {
	now := time.Unix(1e9, 0)
	var stalled Timing
	stalled.AtHead()
	stalled.Writing(now, now)
	began := now
	count := func() (all Census) {
		now = now.Add(period)
		all.Count(&stalled, Progress{}, now)
		return all
	}
	for range 100 {
		all := count()
		require.Zero(t, all.Worst())
		require.Equal(t, now.Sub(began) > stalledAfter, all.Stalled == 1)
	}
	stalled.Wrote(now, began, 0)
	stalled.Slipped(now.Sub(began), 0)
	for range 100 {
		all := count()
		require.Zero(t, all.Worst())
	}
}

func TestSlowClientsSlipOnlyIfSeveralTakeATenthOfTheBytes(t *testing.T) {
	slip := func(length time.Duration, weights ...int) time.Duration {
		var clients []*client
		for _, weight := range weights {
			clients = append(clients, slow(1000*weight))
		}
		for range 30 {
			clients = append(clients, prompt(1000))
		}
		for range 200 {
			clients = append(clients, prompt(0))
		}
		return after(length, clients...).Slip()
	}
	require.Zero(t, slip(2*time.Second, 18))
	require.Zero(t, slip(2*time.Second, 1, 1, 1))
	require.Equal(t, time.Second, slip(2*time.Second, 18, 12))
	require.Zero(t, slip(12*time.Second, 18, 12), "they cannot follow at all")
}

func TestHeadsTellHowLongAnEventHasBeenThere(t *testing.T) {
	var h Heads
	start := time.Unix(1e9, 0)
	for second := range int64(100) {
		h.Note(100+10*second, start.Add(time.Duration(second)*time.Second))
	}
	now := start.Add(100 * time.Second)
	require.Zero(t, h.Unsent(1090, now))
	require.Equal(t, time.Second, h.Unsent(1089, now))
	require.Equal(t, 2*time.Second, h.Unsent(1079, now))
	require.InDelta(t, notLiveAfter, h.Unsent(1, now), float64(2*time.Second))
	h.Note(0, now)
	require.Zero(t, h.Unsent(1, now), "the feed is idle")
}

func TestPromptConsumersMoveForSlowOnesOnlyAsACrowd(t *testing.T) {
	busy, narrow := slow(wide), prompt(10)
	movable := after(2*time.Second, busy, narrow).Movable()
	require.True(t, movable(&busy.Timing))
	require.False(t, movable(&narrow.Timing))
	require.True(t, after(2*time.Second, starved(100), narrow).Movable()(&narrow.Timing), "the edge is late")
	crowd := []*client{busy, narrow, prompt(10), prompt(10)}
	require.False(t, after(2*time.Second, crowd...).Movable()(&narrow.Timing), "one is no evidence")
	require.True(t, after(2*time.Second, append(crowd, slow(wide))...).Movable()(&narrow.Timing))
	require.False(t, after(2*time.Second, busy, slow(wide), narrow).Movable()(&narrow.Timing), "it is no crowd")
}
