package drive_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/drive"
	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/worker"
)

const twoWorkers = small + `
consumers: [{count: 2}]
expect: {p99: 0s, replay_readers: 2, settle: 5s}
`

func servePart(t *testing.T, opts drive.Options) (address string) {
	part, err := worker.StartPart(t.Context(), opts.Scenario, network.Options{Dir: t.TempDir()}, func() {})
	require.NoError(t, err)
	t.Cleanup(func() { part.Close() })
	return strings.TrimPrefix(part.DirectoryURL(), "http://")
}

// meddle stands in front of a worker. Its function gets the name of each call, and the means to pass it on.
func meddle(t *testing.T, address string, serve func(call string, w http.ResponseWriter, pass func(http.ResponseWriter))) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		serve(path.Base(r.URL.Path), w, func(w http.ResponseWriter) { proxy.ServeHTTP(w, r) })
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestTheFirstAnswerToEveryCallMayBeLost(t *testing.T) {
	t.Parallel()
	forgetful := func(address string) string {
		var seen sync.Map
		return meddle(t, address, func(call string, w http.ResponseWriter, pass func(http.ResponseWriter)) {
			if _, again := seen.LoadOrStore(call, true); !again && !strings.HasPrefix(call, "did:") {
				pass(httptest.NewRecorder())
				panic(http.ErrAbortHandler)
			}
			pass(w)
		})
	}
	opts := options(t, &fakeRelay{}, twoWorkers)
	opts.Parts = []string{forgetful(servePart(t, opts))}
	opts.Consumers = []string{forgetful(serveConsumers(t, opts)), forgetful(serveConsumers(t, opts))}
	result, err := drive.Run(t.Context(), opts)
	require.NoError(t, err)
	assert.Empty(t, result.Violations)
	assert.Equal(t, 130, result.Commits)
	require.Len(t, result.Replays, 1)
	assert.EqualValues(t, result.Events, result.Replays[0].Events)
}

func TestALostWorkerIsNamed(t *testing.T) {
	t.Parallel()
	runWithout := func(lost int) (drive.Options, []check.Violation, error) {
		opts := options(t, &fakeRelay{}, twoWorkers)
		opts.Consumers = []string{serveConsumers(t, opts), serveConsumers(t, opts)}
		opts.Consumers[lost] = meddle(t, opts.Consumers[lost], func(call string, w http.ResponseWriter, pass func(http.ResponseWriter)) {
			if call == "finish" {
				http.Error(w, "no consumers are open", http.StatusConflict)
				return
			}
			pass(w)
		})
		result, err := drive.Run(t.Context(), opts)
		if err != nil {
			return opts, nil, err
		}
		assert.Equal(t, 130, result.Commits)
		return opts, result.Violations, nil
	}
	opts, _, err := runWithout(0)
	assert.ErrorContains(t, err, opts.Consumers[0], "there is no verdict without the witness")

	opts, violations, err := runWithout(1)
	require.NoError(t, err)
	require.Len(t, violations, 1)
	assert.Equal(t, check.InvalidRun, violations[0].Rule)
	assert.Contains(t, violations[0].Examples[0], opts.Consumers[1])
}

func TestWorkersOutliveAFailedSetUp(t *testing.T) {
	t.Parallel()
	opts := options(t, &fakeRelay{}, twoWorkers)
	opts.Parts, opts.Consumers = []string{servePart(t, opts)}, []string{serveConsumers(t, opts)}
	mistaken := opts
	mistaken.Password = "wrong"
	_, err := drive.Run(t.Context(), mistaken)
	require.ErrorContains(t, err, "DRIFTWOOD_ADMIN_PASSWORD")

	result, err := drive.Run(t.Context(), opts)
	require.NoError(t, err)
	assert.Empty(t, result.Violations)
}

func TestASharedReplayCatchesASkip(t *testing.T) {
	t.Parallel()
	for _, skipped := range []int{1, 120} {
		opts := options(t, &fakeRelay{serve: func(r *http.Request, seq int) bool { return !r.URL.Query().Has("cursor") || seq != skipped }}, twoWorkers)
		opts.Consumers = []string{serveConsumers(t, opts), serveConsumers(t, opts)}
		result, err := drive.Run(t.Context(), opts)
		require.NoError(t, err)
		require.Len(t, result.Violations, 1)
		assert.Equal(t, check.NoSkip, result.Violations[0].Rule)
		assert.Contains(t, result.Violations[0].Examples[0], "the replay at ")
	}
}
