package check_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/record"
)

// bystander adds an account whose one commit is due at a second of the run, and arrives at another.
func (w *world) bystander(host uint32, due, arrives float64) *record.Event {
	number, micros := uint32(len(w.ledger.Heads)), start+int64(due*1e6)
	e := event{kind: "#commit", did: record.PLCDID(w.scenario.Seed, number), rev: uint64(micros)<<10 + 1, since: 1024, root: 1, arrives: start + int64(arrives*1e6)}
	w.feed = append(w.feed, e)
	w.ledger.Heads = append(w.ledger.Heads, record.Head{Account: number, Host: host, Rev: e.rev, CID: e.rev, Active: true, Reachable: true})
	w.ledger.Events = append(w.ledger.Events, record.Event{
		Account: number, Host: host, Scheduled: micros, Rev: e.rev, CID: e.rev, Blocks: record.Checksum(w.blocks(e)), Kind: record.Commit, Verdict: record.Must,
	})
	return &w.ledger.Events[len(w.ledger.Events)-1]
}

func byArrival(a, b event) int {
	return cmp.Compare(cmp.Or(a.arrives, int64(a.rev>>10)), cmp.Or(b.arrives, int64(b.rev>>10)))
}

// The account commits at second 10, and moves at second 15.5. The relay knows of no outage.
func TestAMoveExcusesACommitOnlyIfTheRelayWasBehindAndTellsOfIt(t *testing.T) {
	const missing, own, other = 10, 0, 1
	withSync := func(w *world) { w.feed = slices.Replace(w.feed, missing, missing+2, w.sync(w.feed[missing+1])) }
	startAfter := func(w *world) { w.feed = w.feed[missing+1:] }
	syncAt := func(at ...int) func(*world) {
		return func(w *world) {
			startAfter(w)
			for _, i := range at {
				w.feed[i].kind = "#sync"
			}
		}
	}
	// crowd has three events of another host wait in each second from one to the move.
	crowd := func(w *world, from float64) {
		for due := from; due < 12; due += 0.3 {
			w.bystander(other, due, 16)
		}
	}
	behind := func(w *world) { crowd(w, -0.5) }
	prompt := func(w *world, count int) {
		for i := range count {
			due := 10.01 + 0.9*float64(i)/float64(count)
			w.bystander(other, due, due+0.01)
		}
	}
	passOver := func(from, to int, then func(*world)) func(*world) {
		return func(w *world) {
			w.feed = slices.Replace(w.feed, from, to+1, w.sync(w.feed[to]))
			then(w)
		}
	}
	// subscribed takes when a fault of 1 s began, and each subscription's start, end and first event. All are seconds, and zero is no end.
	type times = [3]float64
	subscribed := func(fault float64, all ...times) func(*world) {
		at := func(seconds float64) int64 { return start + int64(seconds*1e6) }
		return func(w *world) {
			w.disturbed, w.strikes = true, []consumer.Span{{From: at(fault), To: at(fault + 1)}}
			for _, s := range all {
				noted := record.Subscription{From: at(s[0]), First: at(s[2])}
				if s[1] != 0 {
					noted.To = at(s[1])
				}
				w.ledger.Hosts[own].Subscriptions = append(w.ledger.Hosts[own].Subscriptions, noted)
			}
		}
	}
	redialled := subscribed(9.5, times{1, 9.5, 0}, times{30, 0, 9})
	fromOutside := func(w *world) { redialled(w); w.strikes = nil }
	nothing, lost := func(*world) {}, []check.Rule{check.Lost}
	unexcused := []check.Rule{check.Lost, check.Resync}
	for name, c := range map[string]struct {
		feed, evidence func(*world)
		want           []check.Rule
	}{
		"other hosts waited as long":                   {withSync, func(w *world) { crowd(w, 9.9); prompt(w, 20) }, nil},
		"one straggler":                                {withSync, func(w *world) { w.bystander(other, 9.9, 16); prompt(w, 20) }, unexcused},
		"a few stragglers among many":                  {withSync, func(w *world) { crowd(w, 9.9); prompt(w, 100) }, unexcused},
		"its host's later event was slow, but in time": {withSync, func(w *world) { behind(w); w.bystander(own, 10.5, 14) }, unexcused},
		"the #sync passes over the new host's commits": {passOver(missing, 15, nothing), behind, lost},
		"a first #sync passes over them":               {func(w *world) { w.feed = w.feed[15:]; w.feed[0].kind = "#sync" }, behind, lost},
		"a late #sync passes over them":                {passOver(13, 20, startAfter), behind, lost},
		"its host's backlog was unread":                {withSync, func(w *world) { w.bystander(own, 9.9, 16).Untimed = true }, nil},
		"its host had no subscriber":                   {withSync, redialled, nil},
		"its subscriber hung, and was replaced":        {withSync, subscribed(9.5, times{1, 0, 0}, times{14, 0, 9}), nil},
		"the next was killed too":                      {withSync, subscribed(9.5, times{1, 9.5, 0}, times{11, 11.2, 9}, times{16, 0, 9}), nil},
		"a late event shows a fault from outside":      {withSync, func(w *world) { fromOutside(w); w.bystander(other, 9.6, 11.7) }, nil},
		"nothing shows one":                            {withSync, fromOutside, unexcused},
		"the fault was long before":                    {withSync, subscribed(-30, times{1, 9.5, 0}, times{30, 0, 9}), unexcused},
		"a new subscriber came in time":                {withSync, subscribed(9.5, times{1, 9.5, 0}, times{13, 0, 9}), unexcused},
		"its subscriber stayed long":                   {withSync, subscribed(9.5, times{1, 21, 0}, times{22, 0, 9}), unexcused},
		"its subscriber was healthy":                   {withSync, subscribed(5, times{1, 19.5, 0}, times{20, 0, 9}), unexcused},
		"the fault came after its time":                {withSync, subscribed(13, times{1, 13, 0}, times{20, 0, 9}), unexcused},
		"the last of many was healthy":                 {withSync, subscribed(9.5, times{1, 11, 0}, times{11, 13, 9}, times{13, 19, 9}, times{19, 0, 9}), unexcused},
		"the relay had passed over it":                 {withSync, subscribed(9.5, times{1, 12, 0}, times{16, 0, 10}), unexcused},
		"an earlier reader had":                        {withSync, subscribed(9.5, times{1, 11, 0}, times{12, 13, 10}, times{20, 0, 9}), unexcused},
		"it had expired, or there was no cursor":       {withSync, subscribed(9.5, times{1, 11, 0}, times{300, 0, 300}), unexcused},
		"another subscriber read its host on":          {withSync, func(w *world) { redialled(w); w.bystander(own, 11, 11.1) }, unexcused},
		"it was unread, and no #sync tells":            {startAfter, redialled, lost},
		"the record is silent":                         {withSync, nothing, unexcused},
		"the relay caught up in time":                  {withSync, func(w *world) { crowd(w, 9.9); w.ledger.Cutoffs[0].At = start + 16.1e6 }, unexcused},
		"the relay fell behind later":                  {withSync, func(w *world) { crowd(w, 10.1) }, unexcused},
		"another host was at fault":                    {withSync, func(w *world) { crowd(w, 10.1); w.bystander(other, 9.9, 16).Untimed = true }, unexcused},
		"another account was at fault":                 {withSync, func(w *world) { w.ledger.Faults = []record.Fault{{Account: w.bystander(own, 9.9, 16).Account}} }, unexcused},
		"the relay read its host on":                   {withSync, func(w *world) { behind(w); w.bystander(own, 11, 11.1) }, unexcused},
		"the host had erased it":                       {withSync, func(w *world) { behind(w); w.ledger.Cutoffs[0].Erased = true }, unexcused},
		"a commit of the new host":                     {withSync, func(w *world) { behind(w); w.ledger.Cutoffs[0].Through-- }, unexcused},
		"a break with no #sync":                        {func(w *world) { w.feed = slices.Delete(w.feed, missing, missing+1) }, behind, []check.Rule{check.Chain}},
		"the chain begins with no #sync":               {startAfter, behind, []check.Rule{check.Lost}},
		"the chain begins with a #sync":                {syncAt(0), behind, nil},
		"that #sync comes late":                        {syncAt(20), behind, nil},
		"it comes twice":                               {syncAt(0, 20), behind, unexcused},
		"the chain goes on without it": {func(w *world) {
			w.feed[missing+1].since, w.feed[missing+1].prevData = w.feed[missing-1].rev, w.feed[missing-1].root
			w.feed = slices.Delete(w.feed, missing, missing+1)
		}, behind, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.scenario.Expect.P99, w.scenario.Expect.WorstP99 = 0, 0
			w.ledger.Hosts = append(w.ledger.Hosts, record.Host{Index: other, Name: "localhost:2", Accounts: 1})
			through := w.feed[missing].rev
			w.ledger.Cutoffs = []record.Cutoff{{Through: through, At: start + 15.5e6}}
			c.feed(w)
			c.evidence(w)
			slices.SortStableFunc(w.feed, byArrival)
			w.announceAfter(through)
			rules, _ := w.judge()
			assert.ElementsMatch(t, c.want, rules)
		})
	}
}
