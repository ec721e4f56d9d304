//go:build regress

package record

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/test/record"
)

// plants are faults in a record that has none. Each must be found as a breach of its own promise, whatever else it upsets.
var plants = []struct {
	name    string
	promise record.Promise
	plant   func(p planter)
}{
	{"a dropped commit", record.EveryCommit, func(p planter) { p.dropEvent(p.event(record.Commit, p.isChained)) }},
	{"a #sync in place of a commit", record.EveryCommit, func(p planter) { p.Feed[p.event(record.Commit, p.isChained)].Kind = record.Sync }},
	{"a needless #sync", record.NeededSync, func(p planter) { p.Feed[p.repeat(p.event(record.Commit, p.isSettled))].Kind = record.Sync }},
	{"a dropped #identity", record.EveryNotice, func(p planter) {
		p.dropEvent(p.event(record.Identity, func(e record.Event) bool { return e.Handle != "" && p.isSettled(e) }))
	}},
	{"a dropped #account", record.EveryNotice, func(p planter) {
		p.dropEvent(p.event(record.Status, func(e record.Event) bool { return !e.Active && p.isSettled(e) }))
	}},
	{"an unannounced change", record.Announced, func(p planter) {
		p.Feed = slices.DeleteFunc(p.Feed, func(e record.Event) bool { return e.Kind == record.Identity })
	}},
	{"a repeated commit", record.Chain, func(p planter) { p.repeat(p.event(record.Commit, anyEvent)) }},
	{"changed blocks", record.Genuine, func(p planter) { p.Feed[p.event(record.Commit, anyEvent)].Blocks++ }},
	{"dropped ops", record.Genuine, func(p planter) { p.Feed[p.event(record.Commit, anyEvent)].Ops = nil }},
	{"a forged commit", record.Genuine, func(p planter) { p.relay(record.Forged, record.Commit) }},
	{"a former host's commit", record.OwnHost, func(p planter) { p.relay(record.Stray, record.Commit) }},
	{"a former host's #identity", record.OwnHost, func(p planter) { p.relay(record.Stray, record.Identity) }},
	{"a false status", record.TrueStatus, func(p planter) {
		e := &p.Feed[p.event(record.Commit, func(e record.Event) bool { return p.Accounts[e.DID].Sound })]
		e.Content = record.Content{Kind: record.Status, DID: e.DID, Status: "deleted"}
	}},
	{"a commit during a takedown", record.Ruling, func(p planter) {
		did := p.Feed[p.event(record.Commit, anyEvent)].DID
		p.Accounts[did] = new(*p.Accounts[did])
		p.Accounts[did].Takedowns = []record.Takedown{{Lift: record.Span{From: record.Never}}}
	}},
	{"an account short of its head", record.AtHead, func(p planter) {
		did := p.Feed[p.event(record.Commit, func(e record.Event) bool { return p.Accounts[e.DID].Sound })].DID
		writes := p.Accounts[did].Writes
		p.Feed = slices.DeleteFunc(p.Feed, func(e record.Event) bool { return e.CID == writes[len(writes)-1].CID })
	}},
	{"an old head in listRepos", record.AtHead, func(p planter) {
		did := p.Feed[p.event(record.Commit, func(e record.Event) bool { return p.Accounts[e.DID].Sound })].DID
		p.Listed[did] = record.Event{Content: record.Content{Active: true, CID: "an older one"}}
	}},
	{"a late feed", record.Prompt, func(p planter) {
		p.Readers = nil
		for i := range p.Feed {
			p.Feed[i].At += time.Duration(p.random.Int64N(int64(2500 * time.Millisecond)))
		}
	}},

	{"a seq that falls", record.SeqsRise, func(p planter) { p.Feed[p.event(record.Commit, anyEvent)].Seq = 1 }},
	{"a seq that a restore uses again", record.SeqsRise, func(p planter) {
		p.Feed[slices.IndexFunc(p.Feed, func(e record.Event) bool { return e.Seq > p.Restores[0].Seq && e.History == 1 })].Seq = p.Restores[0].Seq + 1
	}},
	{"a changed seq", record.NoSkip, func(p planter) { c, i := p.frame("replay"); c.Frames[i].Seq++ }},
	{"changed bytes in a replay", record.SameReplay, func(p planter) { c, i := p.frame("replay"); c.Frames[i].Hash++ }},
	{"a skip at a follower", record.NoSkip, func(p planter) { p.dropFrame("follower") }},
	{"a feed that a rate thins", record.NoSkip, func(p planter) { p.dropFrame("slowed") }},
	{"a skip at a quota's cursor", record.NoSkip, func(p planter) {
		c, i := p.frame("metered")
		c.Cursor, c.Frames = c.Frames[i].Seq, c.Frames[i+1:]
	}},
	{"a lost cursor that is served", record.NoSkip, func(p planter) {
		c, _ := p.frame("replay")
		p.Readers = append(p.Readers, record.Reader{Connections: []record.Connection{
			{Frames: framesOf(p.Feed, 0)}, {History: 1, Cursor: 1 << 60, Frames: c.Frames[len(c.Frames)-1:]},
		}})
	}},
	{"a kept cursor that is refused", record.KeptCursor, func(p planter) { c, _ := p.frame("replay"); c.Error = "OutdatedCursor" }},
	{"a reader that stays behind", record.ReadersEnd, func(p planter) { p.reader("replay").Connections = nil }},
	{"a rate that is ignored", record.Quota, func(p planter) { r := p.reader("replay"); r.Rate, r.RateLifted = p.reader("slowed").Rate, record.Never }},
	{"a revoked key that is served", record.Quota, func(p planter) { p.reader("roaming").Revoked = p.reader("revoked").Revoked }},

	{"a dropped create in version 1", record.SameRecords, func(p planter) { p.dropCreate(record.Version1, func([]record.Row, int) bool { return true }) }},
	{"a dropped create in version 2", record.SameRecords, func(p planter) {
		p.dropCreate(record.Version2, func(rows []record.Row, i int) bool { return !hasSync(rows, rows[i].DID) })
	}},
	{"a dropped create after a sync", record.TrueCopy, func(p planter) {
		p.dropCreate(record.Version2, func(rows []record.Row, i int) bool {
			row, a := rows[i], p.Accounts[rows[i].DID]
			follows := i > 0 && rows[i-1].Action == "create" && rows[i-1].DID == row.DID && rows[i-1].Rev == row.Rev
			return follows && a.WroteAt(rows[i-1]) < a.WroteAt(row) && isRestated(a, row) && hasSync(rows[:i], row.DID) && !hasSync(rows[i:], row.DID) && p.Listed[row.DID].Active
		})
	}},
	{"a dropped create in a backfill", record.TrueCopy, func(p planter) {
		p.dropCreate(record.Backfill, func(rows []record.Row, i int) bool {
			return p.Accounts[rows[i].DID].Sound && !slices.ContainsFunc(slices.Concat(rows[:i], rows[i+1:]), func(r record.Row) bool { return r.Path == rows[i].Path })
		})
	}},
	{"a changed record", record.Genuine, func(p planter) {
		rows := p.rows(record.Version2)
		(*rows)[p.choose(len(*rows), func(i int) bool { return (*rows)[i].CID != "" })].CID = "another"
	}},
	{"a stale lookup", record.FreshLookups, func(p planter) {
		l := p.lookup(func(l record.Lookup) bool { return len(l.Seen.Ops) > 0 && l.Seen.Ops[0].Action == "create" })
		delete(l.Records, l.Seen.Ops[0].Path)
	}},
	{"a lookup of an inactive account", record.FreshLookups, func(p planter) { p.lookup(func(l record.Lookup) bool { return l.Status != "" }).Status = "" }},
}

// plantFaults tries each at so many places.
func (r *run) plantFaults(places int) {
	for _, fault := range plants {
		for range places {
			doctored := r.Record
			doctored.Accounts, doctored.Listed = maps.Clone(doctored.Accounts), maps.Clone(doctored.Listed)
			doctored.Feed, doctored.Lookups = slices.Clone(doctored.Feed), slices.Clone(doctored.Lookups)
			doctored.Readers, doctored.Streams = slices.Clone(doctored.Readers), slices.Clone(doctored.Streams)
			fault.plant(planter{&doctored, r.random, func() { r.t.Fatalf("the record has no place for %s", fault.name) }})
			findings := record.Judge(&doctored).Findings
			assert.True(r.t, slices.ContainsFunc(findings, func(f record.Finding) bool { return f.Promise == fault.promise }), "the judge misses %s, and finds %.500v", fault.name, findings)
		}
	}
}

// planter changes only the last history, in a record whose inner slices it must copy first.
type planter struct {
	*record.Record
	random  *rand.Rand
	noPlace func()
}

func (p planter) choose(count int, fits func(int) bool) int {
	for _, i := range p.random.Perm(count) {
		if fits(i) {
			return i
		}
	}
	p.noPlace()
	return -1
}

func anyEvent(record.Event) bool { return true }

// isSettled leaves out the accounts for which the promises may allow a loss.
func (p planter) isSettled(e record.Event) bool {
	return len(p.Accounts[e.DID].Changes)+len(p.Accounts[e.DID].Takedowns) == 0
}

// isChained also leaves out the first commit, for which a #sync may stand in if the account is older than the feed.
func (p planter) isChained(e record.Event) bool {
	return p.isSettled(e) && slices.ContainsFunc(p.Feed, func(before record.Event) bool { return before.DID == e.DID && before.Root == e.PrevRoot })
}

// event is one that the last history has.
func (p planter) event(kind string, fits func(record.Event) bool) int {
	lost := p.Restores[len(p.Restores)-1].Seq
	return p.choose(len(p.Feed), func(i int) bool {
		e := p.Feed[i]
		return i > 0 && e.Kind == kind && (e.History == len(p.Restores) || e.Seq <= lost) && fits(e)
	})
}

func (p planter) dropEvent(i int) { p.Feed = slices.Delete(p.Feed, i, i+1) }

func (p planter) repeat(i int) int {
	p.Feed = slices.Insert(p.Feed, i, p.Feed[i])
	return i + 1
}

func (p planter) relay(fate record.Fate, kind string) {
	var writes []record.Write
	for _, did := range slices.Sorted(maps.Keys(p.Accounts)) {
		writes = append(writes, p.Accounts[did].Writes...)
	}
	p.Feed[p.event(record.Commit, anyEvent)].Content = writes[p.choose(len(writes), func(i int) bool {
		return writes[i].Fate == fate && writes[i].Kind == kind && len(p.Accounts[writes[i].DID].Changes) < 2
	})].Content
}

func (p planter) reader(name string) *record.Reader {
	return &p.Readers[p.choose(len(p.Readers), func(i int) bool { return strings.Contains(p.Readers[i].Name, name) })]
}

// frame is not its connection's last.
func (p planter) frame(reader string) (*record.Connection, int) {
	r := p.reader(reader)
	all := slices.Clone(r.Connections)
	c := &all[p.choose(len(all), func(i int) bool { return len(all[i].Frames) > 1 && all[i].History == len(p.Restores) })]
	r.Connections, c.Frames = all, slices.Clone(c.Frames)
	return c, p.random.IntN(len(c.Frames) - 1)
}

func (p planter) dropFrame(reader string) {
	c, i := p.frame(reader)
	c.Frames = slices.Delete(c.Frames, i, i+1)
}

func framesOf(feed []record.Event, history int) (frames []record.Frame) {
	for _, e := range feed {
		if e.History == history {
			frames = append(frames, record.Frame{At: e.At, Seq: e.Seq})
		}
	}
	return frames
}

func (p planter) rows(form record.Form) *[]record.Row {
	s := &p.Streams[p.choose(len(p.Streams), func(i int) bool { return p.Streams[i].Form == form && p.Streams[i].History == len(p.Restores) })]
	s.Rows = slices.Clone(s.Rows)
	return &s.Rows
}

// dropCreate spares the ops that come ahead of a sync, which are optional.
func (p planter) dropCreate(form record.Form, fits func(rows []record.Row, i int) bool) {
	rows := p.rows(form)
	i := p.choose(len(*rows), func(i int) bool {
		row := (*rows)[i]
		return row.Action == "create" && fits(*rows, i) && !slices.ContainsFunc((*rows)[i:], func(r record.Row) bool { return r.Kind == record.Sync && r.Rev == row.Rev && r.DID == row.DID })
	})
	*rows = slices.Delete(*rows, i, i+1)
}

func isRestated(a *record.Account, row record.Row) bool {
	return !slices.ContainsFunc(a.Writes, func(w record.Write) bool { return w.Rev == row.Rev && slices.Contains(w.Ops, row.Op) })
}

func hasSync(rows []record.Row, did string) bool {
	return slices.ContainsFunc(rows, func(row record.Row) bool { return row.DID == did && row.Kind == record.Sync })
}

// lookup is one whose account wrote nothing between the event that was seen and the answer, so that only one answer is right.
func (p planter) lookup(fits func(record.Lookup) bool) *record.Lookup {
	l := &p.Lookups[p.choose(len(p.Lookups), func(i int) bool {
		l := p.Lookups[i]
		if !fits(l) || l.Seen.History < len(p.Restores) && l.Answered >= p.Restores[l.Seen.History].At {
			return false
		}
		var last record.Write
		for _, w := range p.Accounts[l.Seen.DID].Writes {
			if w.At <= l.Answered {
				last = w
			}
		}
		return last.Kind == l.Seen.Kind && last.CID == l.Seen.CID && last.Status == l.Seen.Status
	})]
	l.Records = maps.Clone(l.Records)
	return l
}
