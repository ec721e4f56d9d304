package plan

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestNoCopyOfAnyEarlierStateJumpsToASeqThatWasUsed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
		copies, used := []model.Seq{random.Int64N(1e10) + random.Int64N(2)*5e14}, model.Seq(0)
		for range 20 {
			now = now.Add(time.Millisecond << random.IntN(30))
			head := copies[random.IntN(len(copies))]
			next := SafeSeq(head, now)
			require.Greater(t, next, max(used, head))
			require.Less(t, next, model.Seq(1e15), "/subscribe takes a cursor from here on for a time")
			ran := time.Millisecond << random.IntN(30)
			now, used = now.Add(ran), next+random.Int64N(ran.Microseconds()/2)
			copies = append(copies, used)
		}
	}
}

func TestAJumpStaysAtTheUnixTimeAndSurvivesASlowClock(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	require.Equal(t, now.UnixMicro(), SafeSeq(now.UnixMicro()-5, now))
	require.EqualValues(t, seqStride, SafeSeq(7, time.Unix(0, 0)))
}
