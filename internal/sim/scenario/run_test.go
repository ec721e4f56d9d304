package scenario_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/scenario"
)

func TestShippedScenariosAreValid(t *testing.T) {
	for _, pattern := range []string{"../../../scenarios/*.yaml", "../../../scenarios/*/*.yaml"} {
		paths, err := filepath.Glob(pattern)
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			_, err := scenario.ReadFile(path)
			assert.NoError(t, err)
		}
	}
}

func TestRunMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"relay: {nodes: [{roles: [edge]}]}":        "no node with the role store",
		"relay: {nodes: [{roles: [egde]}]}":        `"egde"`,
		"consumers: [{cursor: 0}]":                 "one live group",
		"consumers: [{count: 2, shards: 3}]":       "consumers[0].shards",
		"consumers: [{}, {cursor: 0, behind: 1s}]": "keep one",
		"faults: [{kind: explode}]":                "faults[0].kind",
		"faults: [{kind: kill, target: 1}]":        "faults[0].target",
		"faults: [{kind: kill, at: 1h}]":           "faults[0].at",
		"faults: [{kind: empty_disk}]":             "three nodes",
		"random_faults: {gap: 1s}":                 "three nodes",
	} {
		_, err := scenario.Parse([]byte(text))
		assert.ErrorContains(t, err, want, text)
	}
}
