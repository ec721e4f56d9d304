package launch_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/launch"
	"driftwood.example/driftwood/internal/sim/scenario"
)

func options(t *testing.T, text string) launch.Options {
	s, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	self, err := os.Executable()
	require.NoError(t, err)
	return launch.Options{Binary: self, Scenario: s, Data: t.TempDir(), Logs: t.TempDir(), Died: func(err error) { t.Error(err) }}
}

func startThree(t *testing.T, fault string) (*launch.Cluster, launch.Options) {
	opts := options(t, "relay: {nodes: [{count: 3}]}\nfaults: ["+fault+"]")
	cluster, err := launch.Start(t.Context(), opts)
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return cluster, opts
}

func TestFaultsLeaveTheirMarkOnTheDisk(t *testing.T) {
	const two, one = "intact intact", "intact"
	for fault, want := range map[string][]string{
		"{kind: kill, target: leader}":            {one, two, one},
		"{kind: stop, target: all}":               {two, two, two},
		"{kind: rolling_restart}":                 {two, two, two},
		"{kind: pause, target: 0, for: 10ms}":     {one, one, one},
		"{kind: empty_disk, target: 2}":           {one, one, one},
		"{kind: old_disk, target: 0, for: 300ms}": {two, one, one},
	} {
		t.Run(fault, func(t *testing.T) {
			cluster, opts := startThree(t, fault)
			var strikes []launch.Strike
			require.NoError(t, cluster.RunFaults(t.Context(), opts.Scenario, time.Now(), func(launch.Strike) {}, func(s launch.Strike) { strikes = append(strikes, s) }))
			require.Len(t, strikes, 1)
			assert.Equal(t, strings.Contains(fault, "all"), strikes[0].Outage)
			for i := range want {
				assert.Equal(t, want[i], disk(t, opts, i))
			}
		})
	}
}

func TestASparedClusterEndsItsFaultAndBeginsNoOther(t *testing.T) {
	cluster, opts := startThree(t, "{kind: kill, target: 1, for: 100ms}, {kind: kill, target: 2, at: 9s}")
	var strikes []string
	require.NoError(t, cluster.RunFaults(t.Context(), opts.Scenario, time.Now(), func(launch.Strike) { cluster.Spare() }, func(s launch.Strike) { strikes = append(strikes, s.What) }))
	require.Equal(t, []string{"kill relay1"}, strikes)
	require.NoError(t, cluster.Members()[1].Health(t.Context()))
}

func TestAFlippedByteChangesAnExtentUntilItIsMended(t *testing.T) {
	cluster, opts := startThree(t, "{kind: flip_byte, target: 1}")
	struck, done := make(chan struct{}), make(chan error, 1)
	go func() {
		done <- cluster.RunFaults(t.Context(), opts.Scenario, time.Now(), func(launch.Strike) {}, func(launch.Strike) { close(struck) })
	}()
	<-struck
	assert.NotEqual(t, "intact", disk(t, opts, 1))
	assert.Len(t, disk(t, opts, 1), len("intact"))
	require.Never(t, func() bool { return len(done) > 0 }, 500*time.Millisecond, 20*time.Millisecond)

	paths, err := filepath.Glob(filepath.Join(opts.Data, "relay1", "extents", "*"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], []byte("intact"), 0o600))
	assert.NoError(t, <-done)
}

// The fake relay is always healthy, and its clock cannot be moved.
func TestAFaultThatDoesNotShowNeverPasses(t *testing.T) {
	for _, fault := range []string{"{kind: full_disk, target: 0}", "{kind: clock_jump, target: 0, by: -1h}"} {
		cluster, opts := startThree(t, fault)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		err := cluster.RunFaults(ctx, opts.Scenario, time.Now(), func(launch.Strike) {}, func(launch.Strike) {})
		cancel()
		assert.ErrorIs(t, err, context.DeadlineExceeded, fault)
	}
}

func disk(t *testing.T, opts launch.Options, node int) string {
	folder := filepath.Join(opts.Data, fmt.Sprint("relay", node), "extents")
	entries, err := os.ReadDir(folder)
	require.NoError(t, err)
	var contents []string
	for _, entry := range entries {
		text, err := os.ReadFile(filepath.Join(folder, entry.Name()))
		require.NoError(t, err)
		contents = append(contents, string(text))
	}
	return strings.Join(contents, " ")
}

func TestPartitionsCutOnlyTheirOwnDirections(t *testing.T) {
	for kind, want := range map[string]struct{ in, out bool }{"partition": {}, "partition_in": {out: true}, "partition_out": {in: true}} {
		t.Run(kind, func(t *testing.T) {
			cluster, opts := startThree(t, "{kind: "+kind+", target: 0, for: 1h}")
			// reach reports whether the links are as given, judging by the calls of the last half second.
			reach := func(in, out bool) func() bool {
				return func() bool {
					zero, one := heard(cluster.Members()[0].URL), heard(cluster.Members()[1].URL)
					return zero["relay1"] == in && one["relay0"] == out && one["relay2"]
				}
			}
			require.Eventually(t, reach(true, true), 30*time.Second, 20*time.Millisecond)
			ctx, heal := context.WithCancel(t.Context())
			defer heal()
			go func() {
				_ = cluster.RunFaults(ctx, opts.Scenario, time.Now(), func(launch.Strike) {}, func(launch.Strike) {})
			}()
			time.Sleep(time.Second)
			require.Eventually(t, reach(want.in, want.out), 30*time.Second, 20*time.Millisecond)
			heal()
			require.Eventually(t, reach(true, true), 30*time.Second, 20*time.Millisecond)
		})
	}
}

func heard(url string) map[string]bool {
	response, err := http.Get(url + "/heard")
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var times map[string]time.Time
	_ = json.NewDecoder(response.Body).Decode(&times)
	recent := map[string]bool{}
	for name, moment := range times {
		recent[name] = time.Since(moment) < 500*time.Millisecond
	}
	return recent
}

func TestANodeThatExitsIsReportedWithItsLog(t *testing.T) {
	opts := options(t, "relay: {flags: [--no-such-flag]}")
	ctx, abort := context.WithCancelCause(t.Context())
	defer abort(nil)
	opts.Died = abort
	_, err := launch.Start(ctx, opts)
	assert.ErrorContains(t, err, "relay0 ended unexpectedly (exit status 2)")
	assert.ErrorContains(t, err, "no-such-flag")
}

func TestTheDemoOutlivesANodeThatIsKilled(t *testing.T) {
	demo, err := os.ReadFile("../../../scenarios/demo.yaml")
	require.NoError(t, err)
	require.Positive(t, options(t, string(demo)).Scenario.Relay.ReviveAfter)

	opts, told := options(t, "relay: {nodes: [{count: 3}], revive_after: 1h}"), make(chan launch.Strike, 1)
	opts.Reviving = func(s launch.Strike) { told <- s }
	cluster, err := launch.Start(t.Context(), opts)
	require.NoError(t, err)
	defer cluster.Close()
	victim := cluster.Members()[1]
	require.NoError(t, syscall.Kill(victim.Pid, syscall.SIGKILL))
	assert.Equal(t, "relay1 ended unexpectedly (signal: killed), and starts again in 1h0m0s", (<-told).What)
	require.NoError(t, cluster.Members()[0].Health(t.Context()))
	cluster.Spare()
	require.Eventually(t, func() bool { return victim.Health(t.Context()) == nil }, time.Minute, 10*time.Millisecond)
}
