package edge

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/stream"
	"driftwood.example/driftwood/test/atptest"
)

// narrowMember is a consumer with a filter, and the index of the first record that it has not dealt with.
type narrowMember struct {
	*listener
	jetstream.Options
	shard model.Shard
	next  int
}

func (m *narrowMember) wants(r record) bool {
	passes := func(wanted []string, test func(string) bool) bool {
		return len(wanted) == 0 || slices.ContainsFunc(wanted, test)
	}
	return m.shard.Has(model.ShardKey(r.DID)) && passes(m.WantedDIDs, func(did string) bool { return did == r.DID }) && (r.Kind != "commit" ||
		passes(m.WantedCollections, func(name string) bool { return strings.HasPrefix(r.Commit.Collection, strings.TrimSuffix(name, "*")) }) &&
			passes(m.WantedSubjects, func(did string) bool { return strings.Contains(r.text, `"at://`+did) }))
}

// catchUp also checks that no progress passes a message that is still to come.
func (m *narrowMember) catchUp(records []record) {
	for ; m.next < len(records); m.next++ {
		if want := records[m.next]; m.wants(want) {
			got := m.record()
			for ; got.Kind == "progress"; got = m.record() {
				require.Less(m.tb, got.Micros, want.Micros)
			}
			require.Equal(m.tb, want.text, got.text, "%+v in %v", m.Options, m.shard)
		}
	}
}

// change returns once the edge has read the options, as its pong shows. The member must be owed nothing.
func (m *narrowMember) change(options jetstream.Options) {
	m.Options = options
	m.send(ws.NewTextFrame(update(options)))
	m.send(ws.NewPingFrame(nil))
	for frame := m.frame(); frame.Header.OpCode != ws.OpPong; frame = m.frame() {
		require.Equal(m.tb, "progress", parseRecord(m.tb, frame.Payload).Kind)
	}
}

func TestARandomCrowdOfFiltersGetsWhatAPlainScanGives(t *testing.T) {
	t.Parallel()
	// With a long quiet time, nothing makes up for a missed wake-up.
	for seed, quiet := range []time.Duration{time.Hour, time.Hour, time.Millisecond, time.Hour} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runNarrowCrowd(t, startWorld(t, func(s *setup) { s.Quiet, s.Ping = quiet, time.Hour }), rand.New(rand.NewPCG(uint64(seed), 44)), seed == 3)
		})
	}
}

// In a crowd that is alike, many have equal filters, in different forms and at different places.
func runNarrowCrowd(t *testing.T, w *world, random *rand.Rand, alike bool) {
	collections := []string{"test.feed.post", "test.feed.like", "test.graph.follow", "test.feed.*"}
	someone := func() *atptest.Account { return w.accounts[random.IntN(len(w.accounts))] }
	maybe := func(entry string) []string { return []string{entry}[:random.IntN(2)] }
	options := func() jetstream.Options {
		if alike {
			return jetstream.Options{WantedCollections: maybe(collections[random.IntN(2)])}
		}
		return jetstream.Options{WantedDIDs: maybe(someone().DID), WantedSubjects: maybe(someone().DID), WantedCollections: maybe(collections[random.IntN(4)])}
	}
	var records []record
	grow := func() {
		before, writes := w.log.head(), make([]atptest.Write, random.IntN(3))
		for i := range writes {
			writes[i] = atptest.Write{Path: fmt.Sprintf("%s/%d-%d", collections[random.IntN(3)], before, i), Record: atptest.Record("at://" + someone().DID)}
		}
		w.emit(t, [][]byte{someone().Commit(writes...).Frame(1), someone().IdentityFrame(1, "name.test")}[:1+random.IntN(10)/9]...)
		records = append(records, w.records(t, before)...)
	}
	connect := func(m *narrowMember) {
		var cursor int64
		if m.next > 0 {
			cursor = records[m.next-1].Micros + 1
		}
		m.listener = w.listen(t, fmt.Sprintf("/subscribe?requireHello=true&cursor=%d&shard=%s", cursor, m.shard), []string{"", offerDeflate}[random.IntN(2)])
		m.send(ws.NewTextFrame(update(m.Options)))
	}
	crowd := make([]*narrowMember, 24)
	for i := range crowd {
		of := uint32(max(1, random.IntN(8)-4))
		crowd[i] = &narrowMember{Options: options(), shard: model.Shard{Index: random.Uint32N(of), Of: of}}
		connect(crowd[i])
	}
	settle := func() {
		for _, m := range crowd {
			m.catchUp(records)
		}
		require.Eventually(t, func() bool {
			listed := w.Consumers()
			return len(listed) == len(crowd) && !slices.ContainsFunc(listed, func(c stream.Description) bool { return c.Cursor < w.log.head() })
		}, deadline, time.Millisecond, "a sleeper's cursor follows the head")
	}
	for range 400 {
		switch m := crowd[random.IntN(len(crowd))]; random.IntN(16) {
		case 5:
			m.next = random.IntN(m.next + 1)
			fallthrough
		case 0:
			m.conn.Close()
			connect(m)
		case 1:
			settle()
			m.change(options())
		case 2:
			w.cache.Tend(time.Now().Add(time.Minute), 0)
		case 3:
			w.log.redact("did:web:absent.test")
		case 4:
			w.log.jump(random.Int64N(1000))
		default:
			m.catchUp(records)
		}
		grow()
	}
	settle()
}

// Each write is small, so it is a courier that finds the socket full.
func TestANarrowConsumerThatStopsReadingHoldsUpNoOther(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		w := startWorld(t, transport)
		stopped, reading := w.listen(t, "/subscribe?wantedCollections=test.*", ""), w.listen(t, "/subscribe?wantedCollections=test.*", "")
		payload := payloadOf(t, w.commit(w.accounts[0], 1, 8000))
		blocked := func(c stream.Description) bool { return c.Blocked > 100*time.Millisecond }
		for !slices.ContainsFunc(w.Consumers(), blocked) {
			w.log.sequence(payload, 0, 1)
			reading.expect(w.records(t, w.log.head()-1), nil)
		}
		stopped.expect(w.records(t, 0), nil)
	})
}

// It counts the process's goroutines, and so runs alone.
func TestAnIdleConsumerHasOneGoroutine(t *testing.T) {
	const idle = 200
	w := startWorld(t)
	w.listen(t, "/subscribe", "")
	before := runtime.NumGoroutine()
	for range idle {
		w.listen(t, "/subscribe?wantedCollections=test.never.seen", "")
	}
	require.Eventually(t, func() bool { return w.streams.Count() > idle && runtime.NumGoroutine() < before+idle*3/2 }, deadline, poll)
}
