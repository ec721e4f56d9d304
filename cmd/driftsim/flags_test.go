package main

import (
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRelayURLs(t *testing.T) {
	urls, err := relayURLs([]string{"localhost:2470", " HTTP://edge1:2470/", "wss://relay.test/xrpc/com.atproto.sync.subscribeRepos"})
	require.NoError(t, err)
	assert.Equal(t, []string{"http://localhost:2470", "http://edge1:2470", "https://relay.test"}, urls)
	_, err = relayURLs([]string{"ftp://relay.test"})
	assert.ErrorContains(t, err, "not a relay's address")
}

func TestALaunchedPartReadsTheCoordinatorsScenario(t *testing.T) {
	parse := func(args ...string) (cli commands) {
		_, err := kong.Must(&cli).Parse(args)
		require.NoError(t, err)
		return cli
	}
	run := parse("run", "../../scenarios/bench.yaml", "--relay", "localhost:1", "--rate", "0.5", "--duration", "90s", "--seed", "9").Run
	want, err := run.read()
	require.NoError(t, err)
	assert.InDelta(t, 0.5, want.Load.Rate, 0)
	got, err := parse(append([]string{"network", "--parts", "localhost:1"}, run.args(want)...)...).Network.read()
	require.NoError(t, err)
	assert.Equal(t, want, got)
}
