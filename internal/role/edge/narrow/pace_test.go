package narrow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// bucketRun is an edge of four cores that reads a bucket.
type bucketRun struct {
	tempo
	at     time.Time
	found  gauges
	others float64 // the share of the cores that all else takes
}

// read goes on for a time, and returns how many reads a second were answered.
func (b *bucketRun) read(span time.Duration, wanted, allowed float64) float64 {
	var answered, owed float64
	for end := b.at.Add(span); b.at.Before(end); {
		pace := min(b.now, wanted)
		if owed += max(0, 1-allowed/pace); owed >= 1 {
			owed, b.found.detours = owed-1, b.found.detours+1
		} else {
			answered++
		}
		step := float64(time.Second) / pace
		b.at, b.found.busy = b.at.Add(time.Duration(step)), b.found.busy+time.Duration(b.others*step)+100*time.Microsecond/4
		b.note(b.at, func() gauges { return b.found })
	}
	return answered / span.Seconds()
}

func TestThePaceFindsWhatABucketTakes(t *testing.T) {
	b := bucketRun{tempo: newTempo(4), at: time.Unix(1e9, 0)}
	require.Greater(t, b.read(time.Minute, 1e6, 1e6), 19_000.0)
	require.Equal(t, b.most, b.now)

	b.read(2*time.Second, 1e6, 5500)
	before := b.found.detours
	require.Greater(t, b.read(5*time.Minute, 1e6, 5500), 4400.0)
	require.Less(t, b.found.detours-before, uint64(5*60*5), "a thousandth of the reads")

	b.read(time.Minute, 1e6, 10)
	require.Equal(t, b.least, b.now)
}

func TestThePaceIsHighOnlyWhileItIsUsed(t *testing.T) {
	b := bucketRun{tempo: newTempo(4), at: time.Unix(1e9, 0)}
	b.read(time.Minute, 100, 1e6)
	require.Equal(t, b.least, b.now)
	b.read(time.Minute, 1e6, 1e6)
	b.read(time.Minute, 100, 1e6)
	require.Equal(t, b.least, b.now)
}

func TestThePaceLeavesTheCoresToOthers(t *testing.T) {
	b := bucketRun{tempo: newTempo(4), at: time.Unix(1e9, 0)}
	b.read(time.Minute, 1e6, 1e6)
	b.others = 0.5
	b.read(time.Second, 1e6, 1e6)
	require.InDelta(t, 10_000, b.read(time.Minute, 1e6, 1e6), 2000)
	b.others = 0.9
	b.read(time.Second, 1e6, 1e6)
	require.Equal(t, b.least, b.now)
}

func TestOnlyABurstGoesBeyondTheLeastPace(t *testing.T) {
	b := bucketRun{tempo: newTempo(4), at: time.Unix(1e9, 0)}
	require.Less(t, b.read(time.Hour, 1e6, 1e6), 4000*71.0/60)
	require.InDelta(t, 4000, b.read(10*time.Minute, 1e6, 1e6), 10)
	b.read(10*time.Minute, 1, 1e6)
	require.Greater(t, b.read(time.Minute, 1e6, 1e6), 19_000.0)
}
