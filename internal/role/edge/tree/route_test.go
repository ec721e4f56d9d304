package tree

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	ms   = time.Millisecond
	tick = 10 * ms
	mute = time.Hour // as a lag: the source sends nothing at all
)

// outcome is what a route did with a feed of one event a millisecond.
type outcome struct {
	sources  []Source      // in the order chosen
	worst    time.Duration // the most that the edge was behind
	doubling time.Duration // how long two sources were open
}

func play(length time.Duration, lag func(at time.Duration, source Source) time.Duration) outcome {
	route, start := Route{Patience: Patience}, time.Unix(1000, 0)
	route.Move(Upstream{Depth: 1, Sources: []Source{"a", "b", "c"}}, start)
	out, streams, ring := outcome{sources: []Source{"a"}}, map[Source]Stream{}, model.Seq(0)
	for at := time.Duration(0); at < length; at += tick {
		now, open := start.Add(at), map[Source]Stream{}
		for _, source := range route.Open() {
			s, known := streams[source]
			if !known {
				s = Stream{Heard: now, Sent: ring}
			} else if lag := lag(at, source); lag != mute {
				s = Stream{Heard: now, Sent: max(s.Sent, model.Seq((at-lag)/ms)), Alive: true}
			}
			open[source], ring = s, max(ring, s.Sent)
		}
		streams, out.worst = open, max(out.worst, at-time.Duration(ring)*ms)
		out.doubling += tick * time.Duration(len(open)-1)
		route.Observe(now, at-time.Duration(streams[route.Source()].Sent)*ms, 0, func(source Source) Stream { return streams[source] })
		if route.Source() != out.sources[len(out.sources)-1] {
			out.sources = append(out.sources, route.Source())
		}
	}
	return out
}

// during gives the sources a lag between two moments.
func during(from, to, lag time.Duration, sources ...Source) func(time.Duration, Source) time.Duration {
	return func(at time.Duration, source Source) time.Duration {
		for _, slow := range sources {
			if source == slow && at >= from && at < to {
				return lag
			}
		}
		return 5 * ms
	}
}

func TestAPromptSourceIsNeverRaced(t *testing.T) {
	require.Zero(t, play(time.Minute, during(0, time.Minute, 60*ms, "a")).doubling)
}

func TestAShortStallIsBridgedWithoutAChangeOfSource(t *testing.T) {
	out := play(5*time.Second, during(time.Second, 1250*ms, mute, "a"))
	require.Equal(t, []Source{"a"}, out.sources)
	require.Less(t, out.worst, 2*Patience)
	require.Less(t, out.doubling, 300*ms)
}

func TestASourceThatLagsIsDroppedUntilItKeepsUp(t *testing.T) {
	for _, lag := range []time.Duration{mute, 200 * ms, 10 * time.Second} {
		out := play(3*time.Minute, during(time.Second, 2*time.Minute, lag, "a"))
		require.Equal(t, []Source{"a", "b", "a"}, out.sources)
		require.Less(t, out.worst, 4*Patience)
		require.Less(t, out.doubling, 4*time.Second)
	}
}

func TestARivalThatIsNoBetterIsPassedOver(t *testing.T) {
	out := play(time.Minute, during(time.Second, time.Minute, mute, "a", "b"))
	require.Equal(t, []Source{"a", "c"}, out.sources)
	require.Less(t, out.worst, 500*ms)
}

func TestAnEdgeWhoseOwnLinkIsSlowRacesSeldom(t *testing.T) {
	out := play(time.Minute, func(at time.Duration, _ Source) time.Duration { return at / 2 })
	require.Equal(t, []Source{"a"}, out.sources)
	require.Less(t, out.doubling, 7*time.Second)
}

func TestARootThatGetsNothingFromAPeerGoesBackToStoresThatAreSlowToBegin(t *testing.T) {
	route, now := Route{Patience: Patience}, time.Unix(1000, 0)
	route.Move(Upstream{Sources: []Source{Stores, "peer"}}, now)
	route.Fail(Stores, now)
	for range time.Second / tick {
		now = now.Add(tick)
		route.Observe(now, time.Second, time.Second, func(source Source) Stream { return Stream{Heard: now, Sent: 7, Alive: source != Stores} })
	}
	require.Equal(t, Stores, route.Source())
}

func TestAnEdgeThatAssemblesAPartRacesOnlyStoresThatGiveNothing(t *testing.T) {
	route, now := Route{Patience: Patience}, time.Unix(1000, 0)
	route.Move(UpstreamOf(1, edges(3), 0.4), now)
	stream := func(Source) Stream { return Stream{Heard: now, Alive: true} }
	route.Observe(now, 5*time.Second, 300*ms, stream)
	require.Equal(t, []Source{Stores}, route.Open())
	route.Observe(now, 500*ms, 500*ms, stream)
	require.Equal(t, []Source{Stores, "2"}, route.Open())
}
