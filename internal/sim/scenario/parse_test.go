package scenario_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/scenario"
)

func TestParseTakesAFileSavedOnWindows(t *testing.T) {
	s, err := scenario.Parse([]byte("\ufeffnetwork:\r\n  hosts: 3\r\n  replay_disk: 2GiB\r\n\r\nload:\r\n  duration: 2m\r\n  frame_bytes: 4000\r\n"))
	require.NoError(t, err)
	assert.Equal(t, 3, s.Network.Hosts)
	assert.Equal(t, scenario.Bytes(2<<30), s.Network.ReplayDisk)
	assert.Equal(t, scenario.Bytes(4000), s.Load.FrameBytes)
	assert.Equal(t, 2*time.Minute, s.Load.Length())
	assert.Equal(t, 10_000, s.Network.Accounts, "a key that is left out keeps its default")
}

func TestParseNamesTheMistake(t *testing.T) {
	for text, want := range map[string]string{
		"":                                              "empty",
		"seed: 1\n---\nseed: 2":                         "more than one",
		"network: {host: 3}":                            "field host not found",
		"network: {hosts: 20, accounts: 10}":            "network.accounts is 10",
		"network: {replay_disk: lots}":                  "not a size",
		"load: {duration: 10}":                          "time.Duration",
		"load: {rate: .nan}":                            "load.rate is NaN",
		"load: {phases: [{rate: -1}]}":                  "load.phases[0].rate",
		"load: {ops: 200, record_bytes: 1MB}":           "protocol's limit",
		"misbehaviour: [{kind: gremlins}]":              "the kinds are chain,",
		"misbehaviour: [{kind: chain, variant: snap}]":  "the variants are gap,",
		"misbehaviour: [{kind: chain, at: 1h}]":         "at is 1h0m0s",
		"misbehaviour: [{kind: flood, rate: 99999999}]": "misbehaviour 1 (flood): rate",
	} {
		_, err := scenario.Parse([]byte(text))
		assert.ErrorContains(t, err, want, text)
	}
}
