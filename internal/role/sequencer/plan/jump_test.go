package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

var newYear = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func stateAt(version model.ClusterVersion, head model.Seq) (s state.Summary) {
	s.View, s.Bounds.Head = &model.View{ClusterVersion: version}, head
	return s
}

// resumed is the state once a term has begun.
func resumed(s state.Summary, first model.Seq, vouched bool, now time.Time) state.Summary {
	c := Resume(&s, first, vouched, now)
	s.Bounds.Jumps = append(slices.Clip(s.Bounds.Jumps), model.Jump{After: s.Bounds.Head, Next: c.FirstSeq, FromMicros: s.NextMicros, UntilMicros: now.UnixMicro()})
	s.Bounds.Head, s.Strides = c.FirstSeq-1, c.Strides
	return s
}

func TestNoCopyOfAnyEarlierStateJumpsToASeqThatWasUsed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 600 {
		now, version := newYear, model.Version4+model.ClusterVersion(i%2)
		// The clock soon overtakes the third of these.
		first := 2 + random.Int64N(1e10) + []model.Seq{0, 5e14, model.SeqAt(now)}[i%3]
		copies, used := []state.Summary{resumed(stateAt(version, 0), first, true, now)}, first
		for range 20 {
			now = now.Add(time.Millisecond << random.IntN(30))
			old := copies[random.IntN(len(copies))]
			s := resumed(old, 0, false, now)
			require.GreaterOrEqual(t, s.Bounds.Head, max(used, old.Bounds.Head))
			require.Less(t, s.Bounds.Head, model.Seq(1e15), "/subscribe takes a cursor from here on for a time")
			ran := time.Millisecond << random.IntN(30)
			now, used = now.Add(ran), s.Bounds.Head+1+random.Int64N(ran.Microseconds()/2)
			s.Bounds.Head, s.NextMicros = used, now.UnixMicro()
			if version == model.Version5 {
				s.Bounds.Jumps = nil // they expire
			} else {
				s.Strides = nil // which that release did not record
			}
			copies = append(copies, s)
		}
	}
}

func TestAJumpStaysAtTheUnixTime(t *testing.T) {
	require.Equal(t, newYear.UnixMicro(), Resume(new(stateAt(model.Version5, newYear.UnixMicro()-5)), 0, false, newYear).FirstSeq)
}

func TestOneCopyJumpsHigherEachTimeThoughTheClockIsBehindIt(t *testing.T) {
	ahead := resumed(stateAt(model.Version5, 7), 0, false, newYear.Add(time.Hour))
	require.True(t, Due(&ahead, 0, newYear).Equal(newYear.Add(time.Hour+time.Hour/8)))
	first := resumed(ahead, 0, false, newYear)
	require.Greater(t, first.Bounds.Head, ahead.Bounds.Head)
	require.Equal(t, first.Bounds.Head+1e6, resumed(ahead, 0, false, newYear.Add(time.Second)).Bounds.Head)
	require.Greater(t, resumed(first, 0, false, newYear.Add(2*time.Hour)).Bounds.Head, first.Bounds.Head)
}

// K22, N92. Each copy waits until it is due, and may have been made before any --first-seq.
func TestACopyThatKnowsOfNoFirstSeqJumpsAboveAllThatWereAllowed(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for i := range 2000 {
		now, strides := newYear, int64(i%2) // an earlier release may have added one
		origin := stateAt(model.Version6, 7)
		origin.Strides = &strides
		copies, used := []state.Summary{origin}, origin.Bounds.Head
		for range 10 {
			now = now.Add(time.Millisecond << random.IntN(30))
			old, first := copies[random.IntN(len(copies))], random.Int64N(model.SeqAt(now)+1)
			require.False(t, Due(&old, first, now).After(now))
			s := resumed(old, first, false, now)
			require.GreaterOrEqual(t, s.Bounds.Head, used)
			require.Equal(t, strides, *s.Strides)
			ran := time.Millisecond << random.IntN(30)
			now, used = now.Add(ran), s.Bounds.Head+1+random.Int64N(ran.Microseconds()/2)
			s.Bounds.Head = used
			copies = append(copies, s)
		}
	}
}
