//go:build upgrade

package upgrade

import (
	"flag"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/test/testkit"
)

var recorded = flag.String("recorded", "go test -trimpath -count=1 ./internal/role/sequencer/state ./internal/role/sequencer/upkeep ./test/dst/accounts",
	"the last release's tests whose logs are replayed; `test/simulate ./test/regress/...` gives those of whole nodes")

// Old and new voters apply one log until the version rises. The logs are those of the last release's own tests.
func TestThisTreeAppliesTheLastReleasesLogsAsThatDid(t *testing.T) {
	t.Parallel()
	old, logs, programs := t.TempDir(), t.TempDir(), t.TempDir()
	const script = `set -e
		go build -trimpath -o "$4/new" ./test/upgrade/testdata/replay
		git archive "$1" | tar -x -C "$2"
		cp -r test/upgrade/testdata/replay "$2/test/"
		cp test/upgrade/testdata/record.go.txt "$2/"
		cd "$2"
		go build -trimpath -o "$4/old" ./test/replay
		mv record.go.txt internal/role/sequencer/state/record.go
		sed -i 's/^func (m \*Machine) Apply(/func (m *Machine) applyUnrecorded(/' internal/role/sequencer/state/machine.go
		RECORDED=$3 $5 || true # only their logs matter`
	record := exec.Command("sh", "-c", script, "sh", eighth.commit, old, logs, programs, *recorded)
	record.Dir = testkit.Root()
	output, err := record.CombinedOutput()
	require.NoError(t, err, "%s", output)
	names, err := filepath.Glob(filepath.Join(logs, "*"))
	require.NoError(t, err)
	require.Greater(t, len(names), 50, "%s", output)

	var states [2][]string
	var replays errgroup.Group
	for i, program := range []string{"old", "new"} {
		replays.Go(func() error {
			output, err := exec.Command(filepath.Join(programs, program), names...).Output()
			states[i] = strings.Split(string(output), "\n")
			return err
		})
	}
	require.NoError(t, replays.Wait())
	for i := range min(len(states[0]), len(states[1])) {
		require.Equal(t, states[0][i], states[1][i])
	}
	require.Len(t, states[1], len(states[0]))
	t.Logf("%d logs gave the same %d states", len(names), len(states[0]))
}
