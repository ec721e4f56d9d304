package blackbox

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// The systemd unit and the container image set a node up in this way.
func TestSettingsFromEnvironmentAndSecretFiles(t *testing.T) {
	harness.NeedsReal(t, "the program's own variables")
	t.Parallel()
	w := newWorld(t)
	n := harness.NewNode(t, w.directory.URL)
	passwordFile := filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(passwordFile, []byte("\ufeff"+n.Password+"\r\n"), 0o600))
	n.Env = []string{"DRIFTWOOD_ADMIN_PASSWORD_FILE=" + passwordFile, "DRIFTWOOD_FIRST_SEQ=1000", "DRIFTWOOD_LOG_FORMAT=json"}
	n.Start(t)
	harness.AwaitHealth(t, n)
	w.announce(n)
	require.EqualValues(t, 1000, w.flow(n)[0].Seq)
	require.Contains(t, n.Output(), `"msg":"listening"`)
}

func TestAdminAPIIsOffWithoutAPassword(t *testing.T) {
	t.Parallel()
	n := harness.NewNode(t, harness.NewDirectory(t).URL)
	n.Env, n.Password = nil, ""
	n.Start(t)
	harness.AwaitHealth(t, n)
	require.ErrorContains(t, n.RequestCrawl(t.Context(), harness.NewHost(t).Name), "DRIFTWOOD_ADMIN_PASSWORD")
}
