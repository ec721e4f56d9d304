package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheCommittedAssemblyIsWhatIsGenerated(t *testing.T) {
	files, err := generate()
	require.NoError(t, err)
	for name, want := range files {
		committed, err := os.ReadFile("../" + name)
		require.NoError(t, err)
		require.True(t, string(want) == string(committed), "%s is out of date: run go generate", name)
	}
}
