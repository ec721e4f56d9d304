package stream

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// keepAlive checks a connection each second, and returns how long it lasted and why it was closed.
func keepAlive(l *Liveness, answersFor, eventEvery time.Duration) (time.Duration, error) {
	began := time.Now()
	signs := Signs{Heard: began}
	l.Opened()
	for age := time.Second; age < time.Hour; age += time.Second {
		now := began.Add(age)
		if age%eventEvery == 0 {
			signs.Heard, signs.LastEvent = now, now
		}
		ping, dead := l.Check(signs, now)
		if dead != nil {
			return age, dead
		}
		if ping && age < answersFor {
			signs.Heard, signs.Ponged = now.Add(time.Millisecond), true
		}
	}
	return time.Hour, nil
}

func TestAHostThatAnswersNoPingsIsKept(t *testing.T) {
	_, dead := keepAlive(new(Liveness), 0, 9*time.Minute)
	require.NoError(t, dead)
	lasted, dead := keepAlive(new(Liveness), 0, time.Hour)
	require.Equal(t, ErrSilent, dead)
	require.Equal(t, unbegunSilence+time.Second, lasted)
}

func TestAHostThatStopsAnsweringIsCutOnce(t *testing.T) {
	var l Liveness
	_, dead := keepAlive(&l, time.Hour, time.Hour)
	require.NoError(t, dead)
	lasted, dead := keepAlive(&l, 2*time.Second, time.Hour)
	require.Equal(t, ErrNoPong, dead)
	require.Less(t, lasted, 30*time.Second)
	_, dead = keepAlive(&l, 0, time.Minute)
	require.NoError(t, dead)
}

func TestEvictionsInARowCostMore(t *testing.T) {
	var b Backoff
	for _, want := range []int{1, 2, 4, 8, 16, 32, 45, 45} {
		require.Equal(t, time.Duration(want)*time.Second, b.Next(Attempt{Evicted: true, Advanced: true, Lasted: time.Minute}, 0.5))
	}
	require.Less(t, b.Next(Attempt{Evicted: true, Lasted: time.Hour}, 0.5), time.Second)
}

func TestADeadConnectionToAHostThatAnswersNoPingsIsSoonFound(t *testing.T) {
	l, began := Liveness{deaf: true}, time.Unix(1000, 0)
	signs := Signs{Heard: began, LastEvent: began, Begun: true, Resumable: true}
	for silence, want := range []error{nil, nil, ErrSilent} {
		_, dead := l.Check(signs, began.Add(time.Second+time.Duration(silence)*time.Minute))
		require.Equal(t, want, dead)
	}
}

func TestAConnectionThatDiesBeforeItsFirstPongIsCutOnce(t *testing.T) {
	var l Liveness
	check := func(silence time.Duration) error {
		began := time.Unix(1000, 0)
		signs := Signs{Heard: began, Resumable: true}
		l.Opened()
		ping, _ := l.Check(signs, began.Add(time.Second))
		require.True(t, ping)
		_, dead := l.Check(signs, began.Add(silence))
		return dead
	}
	require.Equal(t, ErrNoPong, check(10*time.Second))
	require.NoError(t, check(9*time.Minute), "it may be a host that answers none")
}

func TestNoCheckAsksForAnythingBeforeItIsDue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		l, now := Liveness{Spread: time.Duration(random.IntN(5)) * time.Second}, time.Now()
		signs, due := Signs{Heard: now, Resumable: random.IntN(2) == 0}, time.Time{}
		for dead := error(nil); dead == nil; {
			var ping bool
			if now = now.Add(time.Second); random.IntN(30) == 0 {
				signs.Heard, signs.LastEvent, due = now, now, time.Time{}
			}
			ping, dead = l.Check(signs, now)
			require.True(t, now.After(due) || !ping && dead == nil)
			if now.After(due) {
				due = l.Due(signs)
			}
			if ping && random.IntN(5) > 0 {
				signs.Heard, signs.Ponged = now.Add(time.Millisecond), true
			}
			signs.Begun = true
		}
	}
}
