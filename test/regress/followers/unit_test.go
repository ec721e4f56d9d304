//go:build regress

package followers

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestAFollowerRunsWithTheFlagsOfTheShippedUnit(t *testing.T) {
	w := newWorld(t, 1)
	f := harness.NewFollower(t, w.origin)
	f.GetKey(t, w.origin, "partner")
	folders := map[string]string{"STATE_DIRECTORY": f.Data, "RUNTIME_DIRECTORY": t.TempDir(), "CREDENTIALS_DIRECTORY": t.TempDir()}
	for _, name := range []string{"admin-password", "cluster-secret"} {
		require.NoError(t, os.WriteFile(filepath.Join(folders["CREDENTIALS_DIRECTORY"], name), []byte(strings.Repeat("x", 32)), 0o600))
	}
	unit, err := os.ReadFile("../../../deploy/driftwood.service")
	require.NoError(t, err)
	command := regexp.MustCompile(`(?m)^ExecStart=\S+ serve (.+)$`).FindStringSubmatch(strings.ReplaceAll(string(unit), "\\\n", ""))
	require.NotNil(t, command)

	f.Start(t, strings.Fields(os.Expand(command[1], func(name string) string { return folders[name] }))...)
	require.FileExists(t, filepath.Join(f.Data, "follower.json"))
}
