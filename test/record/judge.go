package record

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"
)

// Promise names a check.
type Promise string

// The first word is the promise's name in the manual.
const (
	SeqsRise     Promise = "P1 seqs only rise"
	SameReplay   Promise = "P1 every reader gets the same bytes at a seq"
	KeptCursor   Promise = "P1 a cursor in the window is served"
	Chain        Promise = "P2 commits chain"
	Genuine      Promise = "P2 nothing is forged or changed"
	OwnHost      Promise = "P3 only the named host is relayed"
	TrueStatus   Promise = "P3 statuses are true, and in order"
	Announced    Promise = "P3 a move or a new key has an #identity"
	Prompt       Promise = "P4 p99 is under 2 s"
	NoSkip       Promise = "P5 no reader is skipped"
	Quota        Promise = "P5 a plan's rate and a revocation hold"
	EveryCommit  Promise = "Completeness: a missing commit has a cause"
	EveryNotice  Promise = "Completeness: a missing #identity or #account has a cause"
	NeededSync   Promise = "Completeness: a #sync has a cause"
	AtHead       Promise = "Completeness: accounts end at their hosts' heads"
	ReadersEnd   Promise = "Completeness: readers reach the end"
	Ruling       Promise = "Completeness: a takedown holds"
	SameRecords  Promise = "Records: the JSON feeds have the feed's events"
	TrueCopy     Promise = "Records: a copy has what the hosts have"
	FreshLookups Promise = "Records: a lookup is true, and no older than the feed"
	WholePages   Promise = "Records: a page of listRecords is as of one moment"
)

// Finding is a broken promise. DID is empty unless it is about an account.
type Finding struct {
	Promise   Promise
	DID, Text string
}

// Verdict has the findings, and counts that show how much was judged.
type Verdict struct {
	Findings []Finding
	Counts   map[string]int
	// P99 and Slowest are of sound accounts' commits outside outages, from when each was due to its first receipt.
	P99, Slowest time.Duration
}

// history is the feed between two restores, with what it kept from before.
type history []Event

func (h history) after(seq int64) history {
	return h[sort.Search(len(h), func(i int) bool { return h[i].Seq > seq }):]
}

func (h history) byAccount() map[string][]Event {
	events := map[string][]Event{}
	for _, e := range h {
		events[e.DID] = append(events[e.DID], e)
	}
	return events
}

type judge struct {
	*Record
	Verdict
	histories []history
	// first is each seq's earliest receipt by any reader.
	first  map[int64]Frame
	passes passes
}

// Judge takes the record for complete, so whatever is still on its way is a finding.
func Judge(r *Record) Verdict {
	j := &judge{Record: r, Verdict: Verdict{Counts: map[string]int{}}}
	j.splitHistories()
	j.checkReaders()
	for i, h := range j.histories {
		got, last := h.byAccount(), i == len(r.Restores)
		j.passes = j.findPasses(h)
		for _, did := range slices.Sorted(maps.Keys(r.Accounts)) {
			a := j.newAccount(did, got[did])
			if a.checkDelivered(); last {
				a.checkMissing()
				a.checkEnd()
			}
			delete(got, did)
		}
		for did := range got {
			j.find(Genuine, did, "there is no such account")
		}
	}
	for _, s := range r.Streams {
		j.checkStream(s)
	}
	for _, l := range r.Lookups {
		j.checkLookup(l)
	}
	j.checkDelays()
	return j.Verdict
}

func (j *judge) find(p Promise, did, format string, args ...any) {
	j.Findings = append(j.Findings, Finding{p, did, fmt.Sprintf(format, args...)})
}

func (j *judge) splitHistories() {
	var h history
	for i := range len(j.Restores) + 1 {
		if i > 0 {
			lost := h.after(j.Restores[i-1].Seq)
			h = slices.Clone(h[:len(h)-len(lost)])
			j.Counts["events undone by a restore"] += len(lost)
		}
		for _, e := range j.Feed {
			if e.History == i {
				h = append(h, e)
				j.Counts["#"+e.Kind]++
			}
		}
		j.histories = append(j.histories, h)
	}
}

// received is when an event first reached any consumer.
func (j *judge) received(e Event) Time {
	if frame, ok := j.first[e.Seq]; ok {
		return min(frame.At, e.At)
	}
	return e.At
}

func (j *judge) checkDelays() {
	received := map[string]Time{}
	for _, e := range slices.Backward(j.Feed) {
		received[e.CID] = j.received(e)
	}
	var delays []time.Duration
	for _, a := range j.Accounts {
		for _, w := range a.Writes {
			at, came := received[w.CID]
			stopped := slices.ContainsFunc(j.Outages, func(s Span) bool { return w.Due <= s.To && at >= s.From })
			if a.Sound && w.Kind == Commit && w.Fate == Streamed && came && !stopped {
				delays = append(delays, at-w.Due)
			}
		}
	}
	if j.Counts["timed commits"] = len(delays); len(delays) > 0 {
		slices.Sort(delays)
		j.P99, j.Slowest = delays[len(delays)*99/100], delays[len(delays)-1]
	}
	if j.P99 >= 2*time.Second {
		j.find(Prompt, "", "it is %v", j.P99)
	}
}

func (e Event) String() string {
	return fmt.Sprintf("#%s %s%s%s at seq %d (%v)", e.Kind, e.Rev, e.Handle, e.Status, e.Seq, e.At.Round(time.Millisecond))
}
