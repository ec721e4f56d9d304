package check_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

func TestBrokenHistories(t *testing.T) {
	gap := func(w *world) { w.feed[1] = w.sync(w.feed[1]) }
	mayResync := func(w *world) {
		w.ledger.Faults = []record.Fault{{Kind: "host/restart_seq", Resync: true, Forfeit: math.MaxUint64}}
	}
	for name, c := range map[string]struct {
		change func(*world)
		want   []check.Rule
	}{
		"nothing wrong":      {func(*world) {}, nil},
		"nothing delivered":  {func(w *world) { w.feed = nil }, []check.Rule{check.Lost, check.Stuck, check.Timely, check.InvalidRun}},
		"a commit lost":      {func(w *world) { w.feed = slices.Delete(w.feed, 1, 2) }, []check.Rule{check.Lost, check.Chain, check.Timely}},
		"the first one lost": {func(w *world) { w.feed = w.feed[1:] }, []check.Rule{check.Lost, check.Timely}},
		"the last one lost":  {func(w *world) { w.feed = w.feed[:commits-1] }, []check.Rule{check.Lost, check.Stuck, check.Timely}},
		"a commit twice":     {func(w *world) { w.feed = slices.Insert(w.feed, 2, w.feed[1]) }, []check.Rule{check.Duplicate}},
		"two swapped":        {func(w *world) { w.feed[1], w.feed[2] = w.feed[2], w.feed[1] }, []check.Rule{check.Chain}},
		"a wrong since":      {func(w *world) { w.feed[1].since-- }, []check.Rule{check.Chain}},
		"a wrong prevData":   {func(w *world) { w.feed[1].prevData++ }, []check.Rule{check.Chain}},
		"changed blocks":     {func(w *world) { w.feed[1].padding = "x" }, []check.Rule{check.Chain, check.Lost, check.Timely}},
		"a forgery":          {func(w *world) { w.ledger.Events[1].Verdict = record.Forged }, []check.Rule{check.Chain}},
		"the old host":       {func(w *world) { w.ledger.Events[1].Verdict = record.WrongHost }, []check.Rule{check.RightHost}},
		"a copy from the old host too": {func(w *world) {
			w.ledger.Events = slices.Insert(w.ledger.Events, 0, w.ledger.Events[0])
			w.ledger.Events[0].Verdict = record.WrongHost
		}, nil},
		"an unknown account":   {func(w *world) { w.feed = append(w.feed, event{kind: "#identity", did: "did:web:nobody.test"}) }, []check.Rule{check.Chain}},
		"a needless #sync":     {func(w *world) { w.feed = append(w.feed, w.sync(w.feed[commits-1])) }, []check.Rule{check.Resync}},
		"a #sync of the start": {func(w *world) { w.feed = slices.Insert(w.feed, 0, event{kind: "#sync", did: w.feed[0].did, rev: 1024}) }, []check.Rule{check.Resync}},
		"the same, in trouble": {func(w *world) {
			mayResync(w)
			w.feed = slices.Insert(w.feed, 0, event{kind: "#sync", did: w.feed[0].did, rev: 1024})
		}, []check.Rule{check.Resync}},
		"a #sync for a commit": {gap, []check.Rule{check.Resync, check.Lost, check.Timely}},
		"a #sync for a gap":    {func(w *world) { gap(w); mayResync(w) }, nil},
		"a #sync behind a gap": {func(w *world) {
			w.ledger.Faults = []record.Fault{{Kind: "chain/gap", Resync: true}}
			w.feed = slices.Replace(w.feed, 1, 3, w.sync(w.feed[2]))
		}, []check.Rule{check.ThrownAway}},
		"a #sync past what its fault cost": {func(w *world) {
			w.ledger.Faults = []record.Fault{{Kind: "host/restart_seq", Resync: true, Forfeit: w.feed[1].rev}}
			w.feed = slices.Replace(w.feed, 1, 4, w.sync(w.feed[3]))
		}, []check.Rule{check.ThrownAway}},
		"a #sync backwards":    {func(w *world) { mayResync(w); w.feed = append(w.feed, w.sync(w.feed[1])) }, []check.Rule{check.Chain}},
		"a #sync of a forgery": {func(w *world) { gap(w); mayResync(w); w.ledger.Events[1].Verdict = record.Forged }, []check.Rule{check.Chain}},
		"an invented #account": {func(w *world) { w.feed = append(w.feed, event{kind: "#account", did: w.feed[0].did, active: true}) }, []check.Rule{check.Chain}},
		"left inactive":        {func(w *world) { mayResync(w); w.feed = append(w.feed, event{kind: "#account", did: w.feed[0].did}) }, []check.Rule{check.Stuck}},
		"an #identity lost": {func(w *world) {
			w.ledger.Events = append(w.ledger.Events, record.Event{Kind: record.Identity, Verdict: record.Must, Scheduled: start})
		}, []check.Rule{check.Lost}},
		"too late":              {func(w *world) { w.delay = func(int) time.Duration { return 3 * time.Second } }, []check.Rule{check.Timely}},
		"a small replay window": {func(w *world) { w.ledger.Stats.Outdated = 1 }, []check.Rule{check.InvalidRun}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			c.change(w)
			rules, _ := w.judge()
			assert.ElementsMatch(t, c.want, rules)
		})
	}
}

func TestOtherConsumers(t *testing.T) {
	const outdated, future = consumer.OutdatedCursor, consumer.FutureCursor
	all := func(w *world) [][]byte { return w.frames() }
	none := func(*world) [][]byte { return nil }
	trimmed := func(w *world) [][]byte { return append([][]byte{w.info(outdated)}, w.frames()[5:]...) }
	for name, c := range map[string]struct {
		cursor    int64
		frames    func(*world) [][]byte
		ended     string
		retention time.Duration
		want      check.Rule
	}{
		"the same":      {frames: all},
		"from a cursor": {cursor: 5, frames: func(w *world) [][]byte { return w.frames()[5:] }},
		"other bytes": {want: check.SameBytes, frames: func(w *world) [][]byte {
			other := *w
			other.feed = slices.Clone(w.feed)
			other.feed[3].padding = "x"
			return other.frames()
		}},
		"a seq again":           {frames: func(w *world) [][]byte { return append(w.frames(), w.frames()[3]) }, want: check.SameBytes},
		"the cursor's own":      {cursor: 1, frames: all, want: check.SameBytes},
		"garbage":               {frames: func(w *world) [][]byte { return append(w.frames(), []byte{0xff}) }, want: check.SameBytes},
		"a skip":                {frames: func(w *world) [][]byte { return slices.Delete(w.frames(), 3, 4) }, want: check.NoSkip},
		"a late start":          {frames: func(w *world) [][]byte { return w.frames()[1:] }, want: check.NoSkip},
		"a silent stop":         {frames: func(w *world) [][]byte { return w.frames()[:5] }, want: check.NoSkip},
		"trimmed in time":       {frames: trimmed, retention: time.Minute},
		"trimmed too soon":      {frames: trimmed, want: check.SameBytes},
		"moved, not refused":    {cursor: 2, frames: trimmed, retention: time.Minute, want: check.NoSkip},
		"refused in time":       {cursor: 2, frames: none, ended: outdated, retention: time.Minute},
		"refused too soon":      {cursor: 2, frames: none, ended: outdated, want: check.SameBytes},
		"a future cursor":       {cursor: 999, frames: none, ended: future},
		"a future one accepted": {cursor: 999, frames: none, want: check.NoSkip},
		"a seq forgotten":       {cursor: 5, frames: none, ended: future, want: check.SameBytes},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			if c.retention > 0 {
				w.scenario.Relay.Retention = c.retention
			}
			spec := consumer.Spec{}
			spec.Cursor = &c.cursor
			r, later := consumer.NewRecord(spec), start+time.Hour.Microseconds()
			for _, data := range c.frames(w) {
				_, _ = r.Add(data, later)
			}
			r.Connections, r.Dialled, r.Ended, r.EndedAt = 1, later, c.ended, later
			rules, _ := w.judge(r)
			if c.want == "" {
				assert.Empty(t, rules)
			} else {
				assert.Equal(t, []check.Rule{c.want}, rules)
			}
		})
	}
}

func assertLatency(t *testing.T, want time.Duration, got check.Latency) {
	t.Helper()
	assert.InEpsilon(t, want.Seconds(), time.Duration(got).Seconds(), 0.02)
}

func TestAShortStallShowsInTheWorstWindow(t *testing.T) {
	w := newWorld(t)
	w.delay = func(i int) time.Duration {
		if i == 25 {
			return 900 * time.Millisecond
		}
		return 10 * time.Millisecond
	}
	w.scenario.Expect.WorstP99 = 500 * time.Millisecond
	rules, m := w.judge()
	assert.Equal(t, []check.Rule{check.Timely}, rules)
	assertLatency(t, 10*time.Millisecond, m.All.P50)
	assertLatency(t, 900*time.Millisecond, m.All.WorstP99)
	assert.Equal(t, 16, m.All.WorstAt)
	assert.Equal(t, m.All, m.Small)
	assert.InDelta(t, 1, m.Delivered, 0.001)
}

func TestASlowConsumerIsToldFromASlowRelay(t *testing.T) {
	w := newWorld(t)
	slow := consumer.NewRecord(consumer.Spec{ConsumerGroup: scenario.ConsumerGroup{Name: "slow"}})
	for i, data := range w.frames() {
		_, err := slow.Add(data, start+int64(i)*1e6+310_000)
		require.NoError(t, err)
	}
	_, m := w.judge(slow)
	assertLatency(t, 310*time.Millisecond, m.All.P99)
	assertLatency(t, 10*time.Millisecond, m.First.P99)
	assertLatency(t, 300*time.Millisecond, m.Timeline[3].LagP99)
	assert.Equal(t, "slow", m.Stragglers[0].Name)
	assertLatency(t, 300*time.Millisecond, m.Stragglers[0].P99)
	assert.Less(t, time.Duration(m.Stragglers[1].Max), time.Millisecond)
}

func TestClocksAreCorrected(t *testing.T) {
	w := newWorld(t)
	w.hostClock, w.consumerClock = 50_000, -30_000
	_, m := w.judge()
	assertLatency(t, 10*time.Millisecond, m.All.P99)
}

func TestALostCommitIsInfinitelyLate(t *testing.T) {
	w := newWorld(t)
	w.feed = w.feed[1:]
	_, m := w.judge()
	assert.Equal(t, check.Never, m.Timeline[0].P99)
	assertLatency(t, 10*time.Millisecond, m.Timeline[1].P99)
}

func TestCommitsErasedByABackupAreExcusedOnlyInAnOutage(t *testing.T) {
	w := newWorld(t)
	w.scenario.Expect.P99 = 0
	erased := record.Cutoff{After: w.feed[9].rev, Through: w.feed[11].rev, At: start + 11.5e6, Erased: true}
	fewer := erased
	fewer.After = w.feed[10].rev
	w.feed[12].since, w.feed[12].prevData = w.feed[9].rev, w.feed[9].root
	w.feed = slices.Delete(w.feed, 10, 12)
	outage, lost := consumer.Span{From: start + 9.5e6, To: start + 13e6}, []check.Rule{check.Lost}
	judge := func(cutoff record.Cutoff, outage consumer.Span) []check.Rule {
		w.ledger.Cutoffs, w.outages = []record.Cutoff{cutoff}, []consumer.Span{outage}
		rules, _ := w.judge()
		return rules
	}
	assert.Empty(t, judge(erased, outage))
	assert.Equal(t, lost, judge(fewer, outage), "a commit that was not erased")
	assert.Equal(t, lost, judge(erased, consumer.Span{From: start + 8e6, To: start + 9.4e6}), "the relay was back in time")
	assert.Equal(t, lost, judge(erased, consumer.Span{From: start + 12.1e6, To: start + 13e6}), "the relay had time before it stopped")
}

func TestAMoveExcusesOnlyWhatItOvertook(t *testing.T) {
	const last = 10 // under the old identity
	resync := func(from, to int) func(*world) {
		return func(w *world) { w.feed = slices.Replace(w.feed, from, to+1, w.sync(w.feed[to])) }
	}
	needless := []check.Rule{check.Resync, check.Lost}
	for name, c := range map[string]struct {
		change func(*world)
		want   []check.Rule
	}{
		"a commit in flight":         {resync(last, last+1), nil},
		"and one of the new host":    {resync(last, last+2), []check.Rule{check.Lost}},
		"a commit sent long before":  {resync(last-2, last), needless},
		"a commit of the new host":   {resync(last+1, last+2), needless},
		"a #sync that skips nothing": {func(w *world) { w.feed = slices.Insert(w.feed, last+1, w.sync(w.feed[last])) }, []check.Rule{check.Resync}},
		"a second #sync":             {func(w *world) { resync(last+5, last+5)(w); resync(last, last)(w) }, needless},
		"a break with no #sync":      {func(w *world) { w.feed = slices.Delete(w.feed, last, last+1) }, []check.Rule{check.Chain}},
		"the old host, unknowingly": {func(w *world) {
			w.ledger.Cutoffs[0].Blind, w.ledger.Events[last+1].Verdict = true, record.May
			resync(last+2, last+3)(w)
		}, nil},
		"the new host, the directory down": {func(w *world) { w.ledger.Cutoffs[0].Blind = true; resync(last+2, last+3)(w) }, needless},
		"a move during an outage": {func(w *world) {
			w.outages = []consumer.Span{{From: start + 5e6, To: start + 12e6}}
			resync(5, last)(w)
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.scenario.Expect.P99 = 0
			w.ledger.Cutoffs = []record.Cutoff{{Through: w.feed[last].rev, At: start + last*1e6 + 100}}
			c.change(w)
			w.announceAfter(w.ledger.Cutoffs[0].Through)
			rules, _ := w.judge()
			assert.ElementsMatch(t, c.want, rules)
		})
	}
}

func TestAChangeOfIdentityMustBeAnnouncedBeforeItsFirstCommit(t *testing.T) {
	const last = 10
	for after, want := range map[int][]check.Rule{last: nil, last - 1: {check.Unannounced}, last + 1: {check.Unannounced}} {
		w := newWorld(t)
		w.ledger.Cutoffs = []record.Cutoff{{Through: w.feed[last].rev, At: start + (last+0.5)*1e6}}
		w.announceAfter(w.feed[after].rev)
		rules, _ := w.judge()
		assert.Equal(t, want, rules, "after commit %d", after)
	}
}

func TestTheRelayAnnouncesEachChangeOfIdentityOnlyOnce(t *testing.T) {
	const last = 10
	w := newWorld(t)
	w.ledger.Faults = []record.Fault{{Kind: "migrate/unannounced"}}
	w.ledger.Cutoffs = []record.Cutoff{{Through: w.feed[last].rev, At: start + (last+0.5)*1e6}}
	w.announceAfter(w.feed[last].rev)
	w.announceAfter(w.feed[last+5].rev)
	rules, _ := w.judge()
	assert.Equal(t, []check.Rule{check.Duplicate}, rules)
}

func TestCaughtUpHostsAreJudgedByTheirWorstTenSeconds(t *testing.T) {
	w := newWorld(t)
	w.scenario.Expect.CaughtUpP99 = 2 * time.Second
	w.outages = []consumer.Span{{From: start - 2e6, To: start - 1e6}}
	w.ledger.Hosts = append(w.ledger.Hosts, record.Host{Index: 1, Name: "localhost:2"}, record.Host{Index: 2, Name: "localhost:3"})
	w.bystander(1, -1.5, 39.5) // the drain lasts until then
	for i := range 200 {
		w.bystander(2, 0.01*float64(i), 0.01*float64(i+1))
	}
	w.bystander(2, 30.5, 33.5)
	slices.SortStableFunc(w.feed, byArrival)
	rules, m := w.judge()
	assert.Equal(t, []check.Rule{check.Timely}, rules)
	assertLatency(t, 3*time.Second, m.Drains[0].MeanwhileP99)
}

func TestAnOutageIsMeasuredAsADrain(t *testing.T) {
	w := newWorld(t)
	w.outages = []consumer.Span{{From: start + 9.5e6, To: start + 19.2e6}}
	w.delay = func(i int) time.Duration {
		if i >= 10 && i < 20 {
			return time.Duration(19_500+10*(i-10)-1000*i) * time.Millisecond
		}
		return 10 * time.Millisecond
	}
	rules, m := w.judge()
	assert.Empty(t, rules)
	require.Len(t, m.Drains, 1)
	assert.Equal(t, 10, m.Drains[0].Commits)
	assert.InDelta(t, 0.3, m.Drains[0].FirstEvent, 0.001)
	assert.InDelta(t, 0.39, m.Drains[0].CaughtUp, 0.001)
	assertLatency(t, 10*time.Millisecond, m.All.WorstP99)
	assert.InDelta(t, -1, m.Drains[0].AllConnected, 0)

	// The connection from before the outage lingers at first, and the host moves to another node much later.
	w.ledger.Hosts[0].LastConnected = start + 35e6
	w.censuses = []check.Census{{At: start, Connected: 1, Connections: 1}, {At: start + 19.3e6, Connected: 1, Connections: 1}, {At: start + 20.2e6, Connected: 1, Connections: 2}}
	_, m = w.judge()
	assert.InDelta(t, 1, m.Drains[0].AllConnected, 0.001)
}

func TestAConsumerWithNoCursorIsOwedWhatComesAfterItJoins(t *testing.T) {
	for first, want := range map[int][]check.Rule{9: nil, 10: nil, 11: {check.NoSkip}, commits: {check.NoSkip}} {
		w := newWorld(t)
		r := consumer.NewRecord(consumer.Spec{ConsumerGroup: scenario.ConsumerGroup{Join: 9500 * time.Millisecond}})
		r.Joined = start + r.Spec.Join.Microseconds()
		r.FirstJoined, r.Connections = r.Joined, 1
		for _, data := range w.frames()[first:] {
			_, err := r.Add(data, r.Joined)
			require.NoError(t, err)
		}
		rules, _ := w.judge(r)
		require.Equal(t, want, rules, "from event %d", first)
	}
}
