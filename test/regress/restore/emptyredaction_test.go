//go:build regress

package restore

import (
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestAQuestionNamesTheRedactionOfAHost(t *testing.T) {
	for name, empty := range map[string]bool{"with no accounts": true, "with accounts": false} {
		t.Run(name, func(t *testing.T) {
			w, n, _, _ := archivedWorld(t)
			host := w.host
			if empty {
				host = harness.NewHost(t)
				n.Do(t, "hosts", "add", host.Name)
			}
			backup, moved := w.backup(), w.snapshot(n).Data
			w.stop(n)
			n.Data = moved
			w.with(slowRewrite).start(n)
			w.awaitHealth(n, http.StatusOK, movedWarning)
			n.Do(t, "hosts", "redact", host.Name, "--yes", "--no-wait")
			w.lose(n, backup)
			w.start(n)
			w.awaitQuestion(n, http.StatusServiceUnavailable)
			listed := n.Do(t, "cluster", "rulings")
			require.Len(t, regexp.MustCompile(`redact host +`+host.Name).FindAllString(listed, -1), 1, listed)
		})
	}
}
