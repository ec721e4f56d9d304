package check_test

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

const (
	commits       = 40
	start   int64 = 1_800_000_000e6
)

// event is one frame of a made-up feed. Its commit CID is its rev.
type event struct {
	kind, did, padding         string
	rev, since, root, prevData uint64
	active                     bool
	ops                        []any
	arrives                    int64 // if not 0, in place of the delay
}

// world is a correct run for tests to break: one account on one host commits once a second.
type world struct {
	syncLines map[int64][]frame.Line

	t          *testing.T
	scenario   *scenario.Scenario
	ledger     record.Ledger
	feed       []event
	delay      func(i int) time.Duration
	outages    []consumer.Span
	strikes    []consumer.Span
	disturbed  bool
	censuses   []check.Census
	memory     map[int64]int64
	redactions map[string]consumer.Span

	crawled, hostClock, consumerClock int64
}

func newWorld(t *testing.T) *world {
	s, err := scenario.Parse([]byte("load: {duration: 40s}"))
	require.NoError(t, err)
	w := &world{t: t, scenario: s, delay: func(int) time.Duration { return 10 * time.Millisecond }}
	e := event{kind: "#commit", did: record.PLCDID(s.Seed, 0), rev: 1024}
	for i := range int64(commits) {
		due := start + i*1e6
		e.since, e.prevData, e.rev, e.root = e.rev, e.root, uint64(due)<<10, e.root+1
		w.feed = append(w.feed, e)
		w.ledger.Events = append(w.ledger.Events, record.Event{
			Scheduled: due, Rev: e.rev, CID: e.rev, Blocks: record.Checksum(w.blocks(e)), Kind: record.Commit, Verdict: record.Must,
		})
	}
	w.ledger.Heads = []record.Head{{Rev: e.rev, CID: e.rev, Active: true, Reachable: true}}
	w.ledger.Hosts = []record.Host{{Name: "localhost:1", Accounts: 1}}
	return w
}

func (w *world) sync(e event) event {
	e.kind = "#sync"
	return e
}

// announceAfter puts an #identity of the relay's own before the first event above a rev.
func (w *world) announceAfter(rev uint64) {
	at := slices.IndexFunc(w.feed, func(e event) bool { return e.rev > rev })
	w.feed = slices.Insert(w.feed, at, event{kind: "#identity", did: w.feed[0].did})
}

func binaryCID(n uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{1, 0x71, 0x12, 0x20}, make([]byte, 24)...), n)
}

func link(n uint64) cbor.Tag {
	return cbor.Tag{Number: 42, Content: append([]byte{0}, binaryCID(n)...)}
}

func (w *world) encode(maps ...map[string]any) (data []byte) {
	mode, err := cbor.CanonicalEncOptions().EncMode()
	require.NoError(w.t, err)
	for _, m := range maps {
		part, err := mode.Marshal(m)
		require.NoError(w.t, err)
		data = append(data, part...)
	}
	return data
}

func (w *world) blocks(e event) (car []byte) {
	for _, section := range [][]byte{
		w.encode(map[string]any{"roots": []any{link(e.rev)}, "version": 1}),
		append(binaryCID(0), e.padding...),
		append(binaryCID(e.rev), w.encode(map[string]any{"did": e.did, "data": link(e.root)})...),
	} {
		car = append(binary.AppendUvarint(car, uint64(len(section))), section...)
	}
	return car
}

func (w *world) info(name string) []byte {
	return w.encode(map[string]any{"op": 1, "t": "#info"}, map[string]any{"name": name})
}

func (w *world) frames() (frames [][]byte) {
	for i, e := range w.feed {
		body := map[string]any{"seq": i + 1, "did": e.did, "time": "2027-01-01T00:00:00Z", "active": e.active, "ops": e.ops}
		if e.rev != 0 {
			body["rev"], body["blocks"] = syntax.NewTIDFromInteger(e.rev).String(), w.blocks(e)
		}
		if e.kind == "#commit" {
			body["commit"], body["since"], body["prevData"] = link(e.rev), syntax.NewTIDFromInteger(e.since).String(), link(e.prevData)
		}
		frames = append(frames, w.encode(map[string]any{"op": 1, "t": e.kind}, body))
	}
	return frames
}

func (w *world) judge(others ...*consumer.Record) (rules []check.Rule, m check.Measures) {
	witness := consumer.NewRecord(consumer.Spec{Witness: true})
	witness.Connections, witness.Clock = 1, w.consumerClock
	var now int64
	for i, data := range w.frames() {
		now = max(now, cmp.Or(w.feed[i].arrives, int64(w.feed[i].rev>>10)+w.delay(i).Microseconds()))
		_, err := witness.Add(data, now+w.consumerClock)
		require.NoError(w.t, err)
	}
	ledger := w.ledger
	ledger.Events = slices.Clone(ledger.Events)
	for i := range ledger.Events {
		ledger.Events[i].Scheduled += w.hostClock
	}
	for _, r := range others {
		if r.Frames > 0 { // what got a message had connected
			r.Connections = max(r.Connections, 1)
		}
	}
	var findings check.Findings
	m = check.Judge(check.Input{
		Ledger: &ledger, HostClocks: map[uint32]int64{0: w.hostClock}, Records: append(others, witness),
		Crawled: w.crawled, Start: start, Outages: w.outages, Strikes: w.strikes, Disturbed: w.disturbed, Censuses: w.censuses,
		Memory: w.memory, SyncLines: w.syncLines, Redactions: w.redactions, Scenario: w.scenario,
	}, &findings)
	for _, v := range findings.Violations() {
		rules = append(rules, v.Rule)
	}
	return rules, m
}
