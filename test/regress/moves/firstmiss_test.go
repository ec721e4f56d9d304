//go:build regress

package moves

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// The relay has never seen the account, and its new host's stream leaves out its first commit there.
func TestACommitThatIsMissedAfterAMoveGetsASync(t *testing.T) {
	for _, since := range []time.Duration{2 * time.Second, 10 * time.Minute} {
		t.Run(since.String(), func(t *testing.T) {
			harness.NeedsSimulation(t)
			w := newWorld(t)
			w.host.hold(w.account("resident", past{}))
			w.start()
			w.addHost()
			time.Sleep(20 * time.Second)
			a := w.account("arrives", past{moved: time.Nanosecond})
			time.Sleep(since)
			a.Post()
			a.post()
			a.post()
			time.Sleep(70 * time.Second)
			var untold error
			if story := strings.Join(a.story(), ", "); !strings.Contains(story, harness.Sync) {
				untold = fmt.Errorf("consumers have %s", story)
			}
			if since < time.Minute {
				testkit.OpenBug(t, "miss just after a move", untold)
			} else {
				require.NoError(t, untold)
			}
		})
	}
}
