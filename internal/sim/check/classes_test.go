package check_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// absentFrom10To13 is a live consumer that gets nothing in those seconds, and then what it missed.
func (w *world) absentFrom10To13(group scenario.ConsumerGroup) *consumer.Record {
	r := consumer.NewRecord(consumer.Spec{ConsumerGroup: group, Group: "absent"})
	r.Return = consumer.Span{From: start + 12e6, To: start + 12.1e6}
	for i, data := range w.frames() {
		if i >= 10 {
			i = max(i, 13)
		}
		_, err := r.Add(data, start+int64(i)*1e6)
		require.NoError(w.t, err)
	}
	return r
}

func TestEachClassIsJudgedByItsOwnLimit(t *testing.T) {
	w := newWorld(t)
	w.scenario.Expect.P99 = 0
	rules, m := w.judge(w.absentFrom10To13(scenario.ConsumerGroup{WorstP99: 4 * time.Second}))
	require.Empty(t, rules)
	require.InEpsilon(t, 3*time.Second, time.Duration(m.Classes[0].WorstP99), 0.02)
	require.InEpsilon(t, 10*time.Millisecond, time.Duration(m.Classes[1].WorstP99), 0.02)
	require.Equal(t, m.Classes[0].WorstP99, m.All.WorstP99)

	rules, _ = w.judge(w.absentFrom10To13(scenario.ConsumerGroup{WorstP99: 2 * time.Second}))
	require.Equal(t, []check.Rule{check.Timely}, rules)
}

func TestAClassThatWasAwayIsTimedFromItsReturn(t *testing.T) {
	w := newWorld(t)
	away := w.absentFrom10To13(scenario.ConsumerGroup{Away: 2 * time.Second, LiveWithin: time.Second})
	rules, m := w.judge(away)
	require.Empty(t, rules)
	require.Equal(t, check.Latency(time.Second), m.Classes[0].LiveAfter)
	require.Less(t, time.Duration(m.All.WorstP99), 20*time.Millisecond)

	away.Return.To = 0
	rules, _ = w.judge(away)
	require.Equal(t, []check.Rule{check.Timely}, rules, "it never connected again")
}
