package drive_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/drive"
	"driftwood.example/driftwood/internal/sim/scenario"
	"driftwood.example/driftwood/internal/sim/worker"
)

const small = `
network: {hosts: 8, accounts: 60, repo_records: 20, replay_disk: 0}
load: {backlog: 30, rate: 100, duration: 1s, other_events: 0.1}
`

func options(t *testing.T, relay *fakeRelay, text string) drive.Options {
	s, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	return drive.Options{
		Scenario: s, Edges: []string{relay.edge(t), relay.edge(t)}, Password: "secret", Data: t.TempDir(), Progress: io.Discard,
	}
}

func serveConsumers(t *testing.T, opts drive.Options) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = worker.ServeConsumers(t.Context(), listener, opts.Edges) }()
	return listener.Addr().String()
}

func TestACorrectRelayIsClean(t *testing.T) {
	t.Parallel()
	opts := options(t, &fakeRelay{}, small+`
expect: {p99: 0s}
consumers:
  - {count: 3, shards: 2, reconnect_at: [500ms]}
  - {count: 2, join: 800ms, behind: 600ms, spread: true}
  - {cursor: 0, stall: 300ms}
  - {cursor: 0, never_reads: true}
  - {cursor: 0, read_rate: 50kB}
`)
	opts.Consumers = []string{serveConsumers(t, opts), serveConsumers(t, opts)}
	result, err := drive.Run(t.Context(), opts)
	require.NoError(t, err)
	assert.Empty(t, result.Violations)
	assert.InDelta(t, 130, result.Commits, 30)
	assert.Equal(t, result.Commits, result.Verified)
	assert.Equal(t, 30, result.Untimed)
	assert.Equal(t, 30, result.Drains[0].Commits)
	assert.GreaterOrEqual(t, result.Consumers.Reconnects, 3)
	require.Len(t, result.Replays, 2)
	assert.EqualValues(t, result.Events, result.Replays[1].Events)
	assert.Equal(t, []int64{7e6, 7e6}, result.Usage.PeakMemory)

	var text bytes.Buffer
	require.NoError(t, result.WriteText(&text))
	assert.Regexp(t, `checker: clean\ncapacity: [1-9]\d* commits/s at [\d.]+ us/commit\n$`, text.String())
	_, err = json.Marshal(result)
	assert.NoError(t, err)
}

func TestABrokenRelayIsCaught(t *testing.T) {
	t.Parallel()
	commits := 0
	for name, c := range map[string]struct {
		relay *fakeRelay
		want  check.Rule
	}{
		"drops a commit": {&fakeRelay{accept: func(event body) bool {
			if _, isCommit := event["ops"]; !isCommit {
				return true
			}
			commits++
			return commits != 5
		}}, check.Lost},
		"skips in replays": {&fakeRelay{serve: func(r *http.Request, seq int) bool {
			return r.FormValue("cursor") != "0" || seq != 5
		}}, check.NoSkip},
		"changes the ops": {&fakeRelay{accept: func(event body) bool {
			event["ops"] = []any{}
			return true
		}}, check.Chain},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, err := drive.Run(t.Context(), options(t, c.relay, small+"expect: {settle: 1s}"))
			require.NoError(t, err)
			var rules []check.Rule
			for _, v := range result.Violations {
				rules = append(rules, v.Rule)
			}
			assert.Contains(t, rules, c.want)
		})
	}
}

func TestAConsumerThatTheRelayTurnsAwayFailsTheRun(t *testing.T) {
	t.Parallel()
	relay := &fakeRelay{refuse: func(r *http.Request) bool { return r.FormValue("cursor") == "3" }}
	const consumers = "consumers: [{name: live}, {name: deaf, cursor: 3, never_reads: true}]\n"
	result, err := drive.Run(t.Context(), options(t, relay, small+consumers+"expect: {p99: 0s, settle: 5s, replays: 0}"))
	require.NoError(t, err)
	require.Len(t, result.Violations, 1)
	assert.Equal(t, check.Absent, result.Violations[0].Rule)
	assert.Contains(t, result.Violations[0].Examples[0], "deaf-0 never connected to its feed: unexpected HTTP response status: 503")
}

func TestALoadThatIsEndedEarlyLeavesOutConsumersWhoseTimeHadNotCome(t *testing.T) {
	t.Parallel()
	opts := options(t, &fakeRelay{}, small+"consumers: [{name: live}, {name: late, join: 1h, behind: 1m}]\nexpect: {p99: 0s}")
	ended := make(chan struct{})
	close(ended)
	opts.EndEarly = ended
	result, err := drive.Run(t.Context(), opts)
	require.NoError(t, err)
	assert.Empty(t, result.Violations)
	assert.Equal(t, 1, result.Consumers.Count)
}

func TestTheLoadWaitsForARelayThatTurnsUnhealthy(t *testing.T) {
	t.Parallel()
	const edges, failures = 2, 10
	var checks atomic.Int64
	relay := &fakeRelay{healthy: func() bool { n := checks.Add(1); return n <= edges || n > edges+failures }}
	relay.accept = func(body) bool {
		if afterBacklog := len(relay.log) > 60; afterBacklog {
			assert.Greater(t, checks.Load(), int64(edges+failures))
		}
		return true
	}
	result, err := drive.Run(t.Context(), options(t, relay, small))
	require.NoError(t, err)
	assert.Equal(t, 130, result.Commits)
}

func TestTheLoadWaitsUntilEveryLiveConsumerHasTheBacklog(t *testing.T) {
	t.Parallel()
	relay := &fakeRelay{}
	opts := options(t, relay, small+"consumers: [{count: 2}]\nexpect: {p99: 0s, replays: 0}")
	hold := sync.OnceFunc(func() {
		time.Sleep(500 * time.Millisecond)
		before := len(relay.snapshot())
		time.Sleep(time.Second)
		assert.Zero(t, len(relay.snapshot())-before, "events were sent while a consumer lacked the backlog")
	})
	relay.serve = func(r *http.Request, seq int) bool {
		// The second consumer is held on its own edge, and on the one that it moves to.
		if seq == 30 && ("http://"+r.Host == opts.Edges[1] || r.URL.Query().Has("cursor")) {
			hold()
		}
		return true
	}
	result, err := drive.Run(t.Context(), opts)
	require.NoError(t, err)
	assert.Empty(t, result.Violations)
}

func TestMistakesAreNamed(t *testing.T) {
	t.Parallel()
	opts := options(t, &fakeRelay{}, small)
	opts.Password = "wrong"
	_, err := drive.Run(t.Context(), opts)
	assert.ErrorContains(t, err, "DRIFTWOOD_ADMIN_PASSWORD")

	_, err = drive.Run(t.Context(), options(t, &fakeRelay{}, small+"faults: [{kind: kill}]"))
	assert.ErrorContains(t, err, "--relay-bin")

	other := options(t, &fakeRelay{}, small+"seed: 2")
	opts.Parts = []string{servePart(t, other)}
	_, err = drive.Run(t.Context(), opts)
	assert.ErrorContains(t, err, "runs another network")
}
