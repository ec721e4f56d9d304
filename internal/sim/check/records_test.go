package check_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

const (
	like, post  = "app.bsky.feed.like", "app.bsky.feed.post"
	afterTheRun = start + 100e6
)

// withOps gives each commit a like and a post, and returns the right records feed.
func (w *world) withOps() (lines [][]byte) {
	for i := range w.feed {
		e := &w.feed[i]
		for j, collection := range []string{like, post} {
			digest := sha256.Sum256(w.encode(map[string]any{"$type": collection, "n": i}))
			id, path := append([]byte{1, 0x71, 0x12, 0x20}, digest[:]...), fmt.Sprint(collection, "/k", i)
			e.ops = append(e.ops, map[string]any{"action": "create", "path": path, "cid": cbor.Tag{Number: 42, Content: append([]byte{0}, id...)}})
			w.ledger.Events[i].Ops = record.AddOp(w.ledger.Events[i].Ops, record.HashOp("create", []byte(path), record.ShortCID(id)))
			lines = append(lines, fmt.Appendf(nil,
				`{"did":%q,"time_us":%d,"cursor":%d,"kind":"commit","commit":{"rev":%q,"operation":"create","collection":%q,"rkey":"k%d","record":{"$type":%[5]q,"n":%[6]d},"cid":"b%s"}}`,
				e.did, lineTime(i+1)+int64(j), i+1, syntax.NewTIDFromInteger(e.rev), collection, i,
				strings.ToLower(base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(id))))
		}
	}
	return lines
}

func lineTime(seq int) int64 { return start + int64(seq)*1000 }

func takedownLine(did string, seq int) []byte {
	return fmt.Appendf(nil, `{"did":%q,"time_us":%d,"cursor":%d,"kind":"account","account":{"active":false,"did":%[1]q,"seq":%[3]d,"status":"takendown"}}`, did, lineTime(seq), seq)
}

// heard returns the record of a consumer that is not timed.
func heard(spec consumer.Spec, messages [][]byte) *consumer.Record {
	spec.Cursor = new(int64)
	r := consumer.NewRecord(spec)
	r.Connections, r.Dialled = 1, afterTheRun
	for _, message := range messages {
		_, _ = r.Add(message, afterTheRun)
	}
	return r
}

type doctor = func([][]byte) [][]byte

func unchanged(messages [][]byte) [][]byte { return messages }

func without(from, to int) doctor {
	return func(messages [][]byte) [][]byte { return slices.Delete(messages, from, to) }
}

// swapped replaces text in the messages from one position to another.
func swapped(from, to int, oldAndNew ...string) doctor {
	return func(messages [][]byte) [][]byte {
		for i := from; i < to; i++ {
			messages[i] = []byte(strings.NewReplacer(oldAndNew...).Replace(string(messages[i])))
		}
		return messages
	}
}

var (
	records        = scenario.ConsumerGroup{Records: true}
	recordsWitness = consumer.Spec{ConsumerGroup: records, RecordsWitness: true}
)

func assertRules(t *testing.T, want check.Rule, rules []check.Rule) {
	t.Helper()
	if want == "" {
		assert.Empty(t, rules)
	} else {
		assert.Contains(t, rules, want)
	}
}

func TestTheRecordsFeedIsJudgedAgainstTheWholeFeed(t *testing.T) {
	first, second := fmt.Sprint(lineTime(3)), fmt.Sprint(lineTime(3)+1)
	for name, c := range map[string]struct {
		doctor doctor
		want   check.Rule
	}{
		"right":               {unchanged, ""},
		"an op missing":       {without(5, 6), check.Records},
		"a commit missing":    {without(4, 6), check.Records},
		"a late start":        {without(0, 2), check.Records},
		"the last op missing": {without(2*commits-1, 2*commits), check.Records},
		"a silent stop":       {without(10, 2*commits), check.NoSkip},
		"another record":      {swapped(4, 5, `"n":2`, `"n":3`), check.Records},
		"a note":              {swapped(4, 5, `"record"`, `"note":"none","record"`), check.Records},
		"no record":           {swapped(4, 5, `"record"`, `"other"`), check.Records},
		"another rkey":        {swapped(4, 5, `"k2"`, `"k9"`), check.Records},
		"another operation":   {swapped(4, 5, "create", "update"), check.Records},
		"another account":     {swapped(4, 5, "did:plc:", "did:plc:a"), check.Records},
		"a time twice":        {swapped(5, 6, second, first), check.SameBytes},
		"a seq going back":    {swapped(6, 7, `"cursor":4`, `"cursor":2`), check.SameBytes},
		"a seq from nowhere":  {swapped(2*commits-1, 2*commits, `"cursor":40`, `"cursor":41`), check.Records},
		"not JSON":            {swapped(4, 5, "}}", "}"), check.SameBytes},
		"ops out of order": {func(lines [][]byte) [][]byte {
			lines[4], lines[5] = lines[5], lines[4]
			return swapped(4, 6, first, second, second, first)(lines)
		}, check.Records},
		"an op twice": {func(lines [][]byte) [][]byte {
			return swapped(6, 7, second, fmt.Sprint(lineTime(3)+2))(slices.Insert(lines, 6, lines[5]))
		}, check.Records},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			rules, _ := w.judge(heard(recordsWitness, c.doctor(w.withOps())))
			assertRules(t, c.want, rules)
		})
	}
}

func TestOpsAreJudgedAgainstTheLedger(t *testing.T) {
	w := newWorld(t)
	w.withOps()
	slices.Reverse(w.feed[3].ops)
	rules, _ := w.judge()
	assert.Equal(t, []check.Rule{check.Chain}, rules)
}

func TestFiltersAreExact(t *testing.T) {
	posts := consumer.Spec{ConsumerGroup: scenario.ConsumerGroup{Records: true, Collections: []string{post}}}
	feeds := consumer.Spec{ConsumerGroup: scenario.ConsumerGroup{Records: true, Collections: []string{"app.bsky.feed.*"}}}
	ours := consumer.Spec{ConsumerGroup: scenario.ConsumerGroup{Records: true, DIDs: 1}, Seed: 1, Accounts: 1}
	theirs, wholeOurs := ours, ours
	theirs.Seed, wholeOurs.Records = 2, false
	wholeTheirs := wholeOurs
	wholeTheirs.Seed = 2
	onlyPosts := func(lines [][]byte) [][]byte {
		return slices.DeleteFunc(lines, func(line []byte) bool { return bytes.Contains(line, []byte(like)) })
	}
	progress := func([][]byte) [][]byte {
		return [][]byte{fmt.Appendf(nil, `{"did":"","time_us":%d,"cursor":%d,"kind":"progress"}`, lineTime(commits)+1, commits)}
	}
	for name, c := range map[string]struct {
		spec   consumer.Spec
		doctor doctor
		want   check.Rule
	}{
		"a collection":           {posts, onlyPosts, ""},
		"a prefix":               {feeds, unchanged, ""},
		"a collection too many":  {posts, unchanged, check.SameBytes},
		"a collection too few":   {feeds, onlyPosts, check.NoSkip},
		"no last op":             {feeds, without(2*commits-1, 2*commits), check.NoSkip},
		"a time of its own":      {feeds, swapped(5, 6, fmt.Sprint(lineTime(3)+1), fmt.Sprint(lineTime(3)+2)), check.SameBytes},
		"a DID":                  {ours, unchanged, ""},
		"a quiet DID":            {theirs, progress, ""},
		"a DID too many":         {theirs, unchanged, check.SameBytes},
		"progress over a match":  {ours, progress, check.NoSkip},
		"whole frames of a DID":  {wholeOurs, unchanged, ""},
		"a whole frame too few":  {wholeOurs, without(3, 4), check.NoSkip},
		"no frames of another":   {wholeTheirs, without(0, commits), ""},
		"whole frames, too many": {wholeTheirs, unchanged, check.SameBytes},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			lines := w.withOps()
			messages := slices.Clone(lines)
			if !c.spec.Records {
				messages = w.frames()
			}
			rules, _ := w.judge(heard(recordsWitness, lines), heard(c.spec, c.doctor(messages)))
			assertRules(t, c.want, rules)
		})
	}
}

func TestATakedownReplacesAnEventOnlyAfterARedaction(t *testing.T) {
	for name, c := range map[string]struct {
		redaction consumer.Span
		replaced  int
		want      check.Rule
	}{
		"never redacted":       {replaced: commits, want: check.Redacted},
		"redacted later":       {consumer.Span{From: afterTheRun + 1, To: afterTheRun + 2}, commits, check.Redacted},
		"redacted":             {consumer.Span{From: afterTheRun - 2, To: afterTheRun - 1}, commits, ""},
		"redacted meanwhile":   {consumer.Span{From: afterTheRun - 1, To: afterTheRun + 1}, 5, ""},
		"one event left whole": {consumer.Span{From: afterTheRun - 2, To: afterTheRun - 1}, commits - 1, check.Redacted},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			lines, did := w.withOps(), w.feed[0].did
			if c.redaction.From > 0 {
				w.redactions = map[string]consumer.Span{did: c.redaction}
			}
			witness := heard(recordsWitness, lines)
			witness.Dialled = start
			frames := w.frames()
			lines = lines[:2*(commits-c.replaced)]
			for seq := commits - c.replaced + 1; seq <= commits; seq++ {
				lines = append(lines, takedownLine(did, seq))
				frames[seq-1] = w.encode(map[string]any{"op": 1, "t": "#account"},
					map[string]any{"seq": seq, "did": did, "time": "2027-01-01T00:00:00Z", "active": false, "status": "takendown"})
			}
			for _, r := range []*consumer.Record{heard(consumer.Spec{}, frames), heard(consumer.Spec{ConsumerGroup: records}, lines)} {
				rules, _ := w.judge(witness, r)
				assertRules(t, c.want, rules)
			}
		})
	}
}

func TestACatchUpEndsWithinASecondOfTheHead(t *testing.T) {
	w := newWorld(t)
	late := consumer.NewRecord(consumer.Spec{ConsumerGroup: scenario.ConsumerGroup{Join: 20 * time.Second, Cursor: new(int64)}})
	late.Dialled = start + 20e6
	// At three times the load's speed, it gains two seconds in each.
	for i, data := range w.frames() {
		_, _ = late.Add(data, max(late.Dialled+int64(i+1)*1e6/3, start+int64(i)*1e6+20_000))
	}
	rules, m := w.judge(late)
	assert.Empty(t, rules)
	assert.Equal(t, []check.CatchUp{{FirstEvent: check.Latency(333333 * time.Microsecond), Seconds: 10, Events: 30, Rate: 3, Reached: true}}, m.CatchUps)
}

func TestANarrowConsumerHasCaughtUpThoughItsNextEventComesMuchLater(t *testing.T) {
	const joins, next = 20, 35
	w := newWorld(t)
	for i := joins; i < next; i++ {
		w.feed[i].did = record.PLCDID(w.scenario.Seed, 1)
	}
	late := consumer.NewRecord(consumer.Spec{ConsumerGroup: scenario.ConsumerGroup{Join: joins * time.Second, Cursor: new(int64), DIDs: 1}, Accounts: 1, Seed: w.scenario.Seed})
	late.Dialled = start + joins*1e6
	for i, data := range w.frames() {
		if i < joins || i >= next {
			_, _ = late.Add(data, max(late.Dialled+2e6, promptly(i)))
		}
	}
	_, m := w.judge(late)
	assert.Equal(t, []check.CatchUp{{FirstEvent: check.Latency(2 * time.Second), Seconds: 2, Events: joins, Rate: joins / 2, Reached: true}}, m.CatchUps)
}

func TestTheSyncBehindAGapMustBringItsCommitsRecords(t *testing.T) {
	const at = 2
	for name, c := range map[string]struct {
		inFrame, inLines, fetched bool
		want                      check.Rule
	}{
		"both feeds":             {true, true, false, ""},
		"the frame alone":        {true, false, false, check.Records},
		"the records feed alone": {false, true, false, ""},
		"neither":                {false, false, false, check.ThrownAway},
		"read after the run":     {false, true, true, ""},
		"lacking after the run":  {false, false, true, check.ThrownAway},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			lines := w.withOps()
			w.ledger.Faults = []record.Fault{{Kind: "chain/gap", Resync: true}}
			e := &w.feed[at]
			e.kind = "#sync"
			lines = slices.Insert(lines, 2*at+2, fmt.Appendf(nil, `{"did":%q,"time_us":%d,"cursor":%d,"kind":"sync","sync":{"did":%[1]q,"rev":%[4]q,"seq":%[3]d}}`,
				e.did, lineTime(at+1)+2, at+1, syntax.NewTIDFromInteger(e.rev)))
			if !c.inFrame {
				e.ops = nil
			}
			if !c.inLines {
				lines = without(2*at, 2*at+2)(lines)
			}
			others := []*consumer.Record{heard(recordsWitness, lines)}
			if c.fetched {
				w.syncLines = map[int64][]frame.Line{at + 1: slices.DeleteFunc(others[0].Lines, func(line frame.Line) bool { return line.Seq != at+1 })}
				others = nil
			}
			rules, _ := w.judge(others...)
			assertRules(t, c.want, rules)
		})
	}
}
