package check_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// reader returns a consumer that connected once, and got each frame from first until end at the moment that arrives gives.
func (w *world) reader(group scenario.ConsumerGroup, first, end int, arrives func(i int) int64) *consumer.Record {
	r := consumer.NewRecord(consumer.Spec{ConsumerGroup: group, Group: "reader"})
	r.Connections = 1
	for i, data := range w.frames()[first:end] {
		_, err := r.Add(data, arrives(first+i))
		require.NoError(w.t, err)
		r.Wire += int64(len(data))
	}
	return r
}

func promptly(i int) int64 { return start + int64(i)*1e6 + 10_000 }

func TestAConsumerThatNeverConnectedFailsTheRun(t *testing.T) {
	for name, group := range map[string]scenario.ConsumerGroup{
		"late":          {Join: 30 * time.Second, Behind: 20 * time.Second},
		"late, records": {Join: 30 * time.Second, Behind: 20 * time.Second, Records: true},
		"owed nothing":  {DIDs: 1, UnknownDIDs: true},
		"never reads":   {NeverReads: true},
		"slow":          {ReadRate: 1000},
	} {
		r := consumer.NewRecord(consumer.Spec{ConsumerGroup: group, Accounts: 1, Seed: 1})
		r.FirstJoined, r.Joined = start+10e6, afterTheRun // it looked for its cursor again and again
		rules, _ := newWorld(t).judge(r)
		assert.Equal(t, []check.Rule{check.Absent}, rules, name)

		if group.NeverReads || group.UnknownDIDs {
			r.Connections = 1
			rules, _ = newWorld(t).judge(r)
			assert.Empty(t, rules, name)
		}
	}
}

func TestConnectingAgainWithNoCursorExcusesOnlyWhatAFaultCost(t *testing.T) {
	for name, c := range map[string]struct {
		disturbed bool
		first     int
		want      check.Rule
	}{
		"after a fault":            {true, 20, ""},
		"with no fault":            {false, 20, check.NoSkip},
		"until the end of the run": {true, commits, check.NoSkip},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.disturbed = c.disturbed
			r := w.reader(scenario.ConsumerGroup{Join: 10 * time.Second}, c.first, commits, promptly)
			r.FirstJoined, r.Joined, r.Connections = start+9.5e6, promptly(c.first)-0.5e6, 2
			rules, _ := w.judge(r)
			assertRules(t, c.want, rules)
		})
	}
}

func TestASlowReaderEndsWholeOrWithAnError(t *testing.T) {
	expired := func(r *consumer.Record) {
		r.Ended, r.EndedAt = consumer.OutdatedCursor, start+100*time.Hour.Microseconds()
	}
	for name, c := range map[string]struct {
		end    int
		change func(*consumer.Record)
		want   check.Rule
	}{
		"whole":                 {commits, func(*consumer.Record) {}, ""},
		"whole, after an error": {commits, func(r *consumer.Record) { r.Connections, r.TooSlow = 2, 1 }, ""},
		"its cursor expired":    {20, expired, ""},
		"left behind":           {20, func(*consumer.Record) {}, check.NoSkip},
		"cut off in silence":    {commits, func(r *consumer.Record) { r.Connections = 2 }, check.NoSkip},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			r := w.reader(scenario.ConsumerGroup{ReadRate: 100}, 0, c.end, func(i int) int64 { return promptly(2 * i) })
			c.change(r)
			rules, _ := w.judge(r)
			assertRules(t, c.want, rules)
		})
	}
}

func TestProgressDoesNotStandInForTheRecordsThatAWitnessIsOwed(t *testing.T) {
	progress := fmt.Appendf(nil, `{"time_us":%d,"cursor":%d,"kind":"progress"}`, lineTime(commits+1), commits)
	for kept, want := range map[int]check.Rule{2 * commits: "", 10: check.Records, 0: check.Records} {
		w := newWorld(t)
		r := heard(recordsWitness, append(w.withOps()[:kept], progress))
		require.EqualValues(t, commits, r.Passed)
		rules, _ := w.judge(r)
		assertRules(t, want, rules)
	}
}

// drained is when the first consumer gets a commit, if the relay is down from 9.5 to 19.2 s and then drains ten commits in a second.
func drained(i int) int64 {
	if i >= 10 && i < 20 {
		return start + 19.3e6 + int64(i-10)*50_000
	}
	return promptly(i)
}

// worldWithADrain leaves the next commits after the drain untimed too, so that no latency shows a consumer that is behind.
func worldWithADrain(t *testing.T) *world {
	w := newWorld(t)
	w.outages = []consumer.Span{{From: start + 9.5e6, To: start + 19.2e6}}
	for i := range w.feed {
		w.feed[i].arrives, w.ledger.Events[i].Untimed = drained(i), i >= 20 && i < 26
	}
	return w
}

// buried gets nothing until 5 s after the drain's end.
func buried(i int) int64 {
	if i >= 10 {
		return max(drained(i), drained(19)+5e6)
	}
	return drained(i)
}

func TestOnlyAConsumerThatReadsSlowerThanADrainMayLagInIt(t *testing.T) {
	type group = scenario.ConsumerGroup
	frame := scenario.Bytes(len(newWorld(t).frames()[0]))
	afterTheDrain := func(i int) int64 { return max(drained(i), start+25e6) }
	for name, c := range map[string]struct {
		group   group
		arrives func(int) int64
		want    check.Rule
	}{
		"live, and level":             {group{}, drained, ""},
		"live":                        {group{}, buried, check.Timely},
		"within its group's limit":    {group{WorstP99: 6 * time.Second}, buried, ""},
		"slower than the drain":       {group{ReadRate: 2 * frame}, buried, ""},
		"quicker than the drain":      {group{ReadRate: 100 * frame}, buried, check.Timely},
		"a replay that had caught up": {group{Cursor: new(int64)}, buried, check.Timely},
		"a replay that began later":   {group{Cursor: new(int64), Join: 25 * time.Second}, afterTheDrain, ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithADrain(t)
			rules, m := w.judge(w.reader(c.group, 0, commits, c.arrives))
			assertRules(t, c.want, rules)
			assertLatency(t, 10*time.Millisecond, m.All.P99)
		})
	}
}

func TestOneBuriedConsumerAmongManyFailsTheRun(t *testing.T) {
	w := worldWithADrain(t)
	crowd := []*consumer.Record{w.reader(scenario.ConsumerGroup{}, 0, commits, buried)}
	for range 300 {
		crowd = append(crowd, w.reader(scenario.ConsumerGroup{}, 0, commits, drained))
	}
	rules, m := w.judge(crowd...)
	assert.Equal(t, []check.Rule{check.Timely}, rules)
	assert.Less(t, time.Duration(m.Drains[0].LagP99), time.Millisecond)
	assert.Greater(t, time.Duration(m.Drains[0].LagMax), 5*time.Second)
}

func TestTheNextOutageIsNoPartOfALag(t *testing.T) {
	for begins, want := range map[int64]check.Rule{20e6: "", 23e6: check.Timely} {
		w := worldWithADrain(t)
		w.outages = append(w.outages, consumer.Span{From: start + begins, To: start + 24.5e6})
		rules, _ := w.judge(w.reader(scenario.ConsumerGroup{}, 0, commits, buried))
		assertRules(t, want, rules)
	}
}

func TestTheBacklogThatARunBeginsWithIsADrainToo(t *testing.T) {
	for lag, want := range map[int64]check.Rule{1e6: "", 3e6: check.Timely} {
		w := newWorld(t)
		w.scenario.Load.Backlog, w.crawled = 10, start-5e6
		for i := range 10 {
			w.ledger.Events[i].Untimed, w.ledger.Events[i].Scheduled, w.feed[i].arrives = true, start-60e6, start-4e6
		}
		rules, _ := w.judge(w.reader(scenario.ConsumerGroup{}, 0, commits, func(i int) int64 {
			if i < 10 {
				return start - 4e6 + lag
			}
			return promptly(i)
		}))
		assertRules(t, want, rules)
	}
}
