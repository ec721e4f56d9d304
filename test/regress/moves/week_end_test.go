//go:build regress

package moves

import (
	"slices"
	"strings"
	"testing"
	"time"

	"driftwood.example/driftwood/test/harness"
)

// Each backlog has one commit from within the week of its move, and then later ones and a pause.
func TestNoPauseOvertakesCommitsFromAfterTheWeek(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t)
	endings := slices.Repeat([]string{"deleted", "takendown", "deactivated", "deactivated active"}, 10)
	accounts := w.accounts(len(endings), past{moved: 8 * day})
	for i, a := range accounts {
		w.host.hold(a)
		w.ago = 2 * day
		a.post()
		w.ago = time.Hour
		a.play("post post post " + endings[i])
		if strings.HasSuffix(endings[i], " active") { // a head leads back to all
			a.sent = withinTheWeek(a.sent)
		} else {
			a.sent = a.sent[1:]
			a.sent[0] = strings.Replace(a.sent[0], harness.Commit, harness.Sync, 1)
		}
	}
	w.start()
	w.addHost()
	w.requireAsSent(2*time.Minute, accounts...)
}
