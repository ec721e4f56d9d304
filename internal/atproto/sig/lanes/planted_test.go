package lanes

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var plant = flag.Int("plant", 0, "plant this many bugs of each kind in the assembly, one at a time")

// TestPlantedBugsAreCaught builds the package again for each bug, and requires that the test of the routines fails.
func TestPlantedBugsAreCaught(t *testing.T) {
	if *plant == 0 || !supported {
		t.Skip("skipped: it needs -plant N, and AVX-512 IFMA")
	}
	path, err := filepath.Abs("ifma_amd64.s")
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	for kind, bug := range map[string]struct{ find, put string }{
		"a lost carry":     {`VPSRAQ +\$0x34`, "VPSRLQ $0x40"},
		"a lost high half": {`VPMADD52HUQ [^\n]*`, ""},
	} {
		places := regexp.MustCompile(bug.find).FindAllIndex(source, -1)
		require.NotEmpty(t, places, kind)
		for _, i := range rand.New(rand.NewPCG(uint64(len(kind)), 5)).Perm(len(places))[:min(*plant, len(places))] {
			t.Run(fmt.Sprint(kind, " ", i), func(t *testing.T) {
				t.Parallel()
				planted, overlay := filepath.Join(t.TempDir(), "ifma_amd64.s"), filepath.Join(t.TempDir(), "overlay.json")
				replacements, err := json.Marshal(map[string]any{"Replace": map[string]string{path: planted}})
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(overlay, replacements, 0o600))
				require.NoError(t, os.WriteFile(planted, slices.Concat(source[:places[i][0]], []byte(bug.put), source[places[i][1]:]), 0o600))
				output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-run", "AtEveryBound", ".").CombinedOutput()
				require.Contains(t, string(output), "--- FAIL: TestRoutinesAgree")
			})
		}
	}
}
