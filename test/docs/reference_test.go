package docs

import (
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestEveryFlagOfServeIsDocumented(t *testing.T) {
	help, err := harness.Run(t, nil, "serve", "--help")
	require.NoError(t, err)
	flags := captures(regexp.MustCompile(`(?m)^ {2,6}(--[a-z-]+)`), help)
	documented := captures(regexp.MustCompile("`(--[a-z-]+)`"), prose(t, root, "docs/configuration.md"))
	assert.Subset(t, documented, flags, "docs/configuration.md lacks a flag")
	assert.Subset(t, flags, documented, "docs/configuration.md has a flag that serve lacks")
}

var metricName = regexp.MustCompile("`(driftwood_\\w*[a-z])[`{]")

func scrape(t *testing.T, node *harness.Node) []string {
	return captures(regexp.MustCompile(`# TYPE (driftwood_\w+)`), node.Metrics(t))
}

// declaredCounters returns the ends of the counters' names, from the roles' source.
// A scrape would miss those with labels, which appear only once they have counted something.
func declaredCounters(t *testing.T) (names []string) {
	counter := regexp.MustCompile(`"(\w+_total)"`)
	for _, file := range glob(t, root, "internal/role/*/*.go") {
		source, err := fs.ReadFile(root, file)
		require.NoError(t, err)
		if !strings.HasSuffix(file, "_test.go") {
			names = append(names, captures(counter, string(source))...)
		}
	}
	return names
}

func TestEveryMetricIsDocumented(t *testing.T) {
	documented := captures(metricName, prose(t, root, "docs/metrics.md"))
	counters := declaredCounters(t)
	for _, end := range counters {
		assert.True(t, slices.ContainsFunc(documented, func(name string) bool { return strings.HasSuffix(name, end) }), "docs/metrics.md lacks %s", end)
	}

	relay, _, _ := harness.RelaySample(t, "--zone=a")
	var served []string
	harness.Await(t, func() error {
		served = scrape(t, relay)
		return lacking(served, documented, counters)
	})
	assert.Subset(t, documented, served, "docs/metrics.md lacks a metric")
}

// lacking names a documented metric that the relay does not have.
func lacking(served, documented, counters []string) error {
	for _, name := range documented {
		declared := slices.ContainsFunc(counters, func(end string) bool { return strings.HasSuffix(name, end) })
		if !declared && !slices.Contains(served, name) {
			return fmt.Errorf("the relay has no %s", name)
		}
	}
	return nil
}

func TestAlertsUseOnlyDocumentedMetrics(t *testing.T) {
	rules, err := fs.ReadFile(root, "deploy/alerts.yml")
	require.NoError(t, err)
	used := captures(regexp.MustCompile(`(driftwood_\w+?)(_bucket)?\b`), string(rules))
	require.NotEmpty(t, used)
	assert.Subset(t, captures(metricName, prose(t, root, "docs/metrics.md")), used)
}
