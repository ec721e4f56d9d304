//go:build regress

// Package record writes down what hosts send and what clients get while nodes fail, and has test/record judge that.
package record

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/record"
)

func TestMain(m *testing.M) { harness.Main(m) }

var (
	everyFault = slices.Sorted(maps.Keys(faults))

	long       settings
	longFaults = flag.String("faults", strings.Join(everyFault, ","), "the long run's faults, each as often as it is named")
)

func init() {
	flag.IntVar(&long.Rate, "rate", 0, "commits a second of the long run, which is skipped without it")
	flag.IntVar(&long.Hosts, "hosts", 40, "its hosts")
	flag.IntVar(&long.Accounts, "accounts", 10_000, "its accounts")
	flag.IntVar(&long.RecordBytes, "record-bytes", 2000, "the mean size of its records")
	flag.IntVar(&long.TroubleOneIn, "trouble-one-in", 100, "how rare an account's troubles are among its commits")
	flag.DurationVar(&long.Calm, "calm", 15*time.Second, "the least time between an account's troubles")
	flag.StringVar(&long.From, "from", "", "an earlier program, from which it first upgrades the nodes")
}

func TestAShortRunKeepsEveryPromiseAndPlantedFaultsAreCaught(t *testing.T) {
	harness.NeedsSimulation(t)
	r := perform(t, settings{Hosts: 8, Accounts: 150, Rate: 40, RecordBytes: 200, TroubleOneIn: 10, Calm: 15 * time.Second, Faults: everyFault})
	verdict := r.judge()
	for _, count := range []string{
		"frames from a follower", "frames within a rate", "ended by QuotaExceeded", "ended by OutdatedCursor", "ended by InvalidKey", "lookups", "timed commits",
		"writes " + string(record.Forged), "writes " + string(record.Stray), "writes " + string(record.Omitted), "rows of backfills",
	} {
		assert.Positive(t, verdict.Counts[count], count)
	}
	if !t.Failed() {
		r.plantFaults(5)
	}
}

func TestALongRun(t *testing.T) {
	if long.Rate == 0 {
		t.Skip("make record runs it")
	}
	long.Faults = strings.Split(*longFaults, ",")
	require.Subset(t, everyFault, long.Faults)
	perform(t, long).judge()
}

// judge shows the first findings of each promise, and keeps the stories of their accounts in files.
func (r *run) judge() record.Verdict {
	const shown = 8
	verdict, found := record.Judge(&r.Record), map[record.Promise]int{}
	r.t.Logf("p99 %v, at most %v; lookups that failed: %v", verdict.P99, verdict.Slowest, r.failedLookups)
	for _, name := range slices.Sorted(maps.Keys(verdict.Counts)) {
		r.t.Logf("%9d %s", verdict.Counts[name], name)
	}
	for _, f := range verdict.Findings {
		if found[f.Promise]++; found[f.Promise] > shown {
			continue
		}
		r.t.Errorf("%s: %s %.600s", f.Promise, f.DID, f.Text)
		if r.Record.Accounts[f.DID] != nil {
			path := filepath.Join(*stories, fmt.Sprintf("%d-%s.story", harness.Seed(), strings.TrimPrefix(f.DID, "did:plc:")))
			assert.NoError(r.t, os.WriteFile(path, []byte(r.Story(f.DID)+r.logsOf(f.DID)), 0o644))
		}
	}
	assert.Empty(r.t, found)
	return verdict
}

// logsOf is for whoever reads a story. The judge never sees it.
func (r *run) logsOf(did string) string {
	lines := []string{"the run began at " + r.began.Format(time.RFC3339Nano) + "\n"}
	for _, p := range r.processes {
		lines = append(lines, slices.DeleteFunc(slices.Collect(strings.Lines(p.Output())), func(line string) bool { return !strings.Contains(line, did) })...)
	}
	return strings.Join(lines, "")
}

var stories = flag.String("stories", os.TempDir(), "the folder for the stories of accounts with findings")
