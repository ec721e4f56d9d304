package machine

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] != "serve" {
		os.Exit(m.Run())
	}
	SlackenTimers()
	name, _ := os.ReadFile("/proc/self/comm")
	fmt.Print(string(name), isSlack())
}

func serve(t *testing.T, program string, files ...*os.File) string {
	command := exec.CommandContext(t.Context(), program, "serve")
	command.Env, command.ExtraFiles = []string{"GOMAXPROCS=1"}, files
	said, err := command.Output()
	require.NoError(t, err)
	return string(said)
}

func TestAProgramThatIsStartedByALinkKeepsItsName(t *testing.T) {
	self, err := os.Executable()
	require.NoError(t, err)
	link := filepath.Join(t.TempDir(), "driftwood")
	require.NoError(t, os.Symlink(self, link))
	require.Equal(t, "driftwood\ntrue", serve(t, link))
}

func TestAProgramThatHasBeenReplacedGoesOnAsItself(t *testing.T) {
	code, err := os.ReadFile("/proc/self/exe")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "driftwood")
	require.NoError(t, os.WriteFile(path, code, 0o700))
	opened, err := os.Open(path)
	require.NoError(t, err)
	defer opened.Close()
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\necho another\n"), 0o700))
	require.NotContains(t, serve(t, "/proc/self/fd/3", opened), "another")
}
