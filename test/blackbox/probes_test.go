package blackbox

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func awaitAnswer(t *testing.T, url string, want int) {
	t.Helper()
	harness.Await(t, func() error {
		response, err := http.Get(url)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != want {
			return fmt.Errorf("%s gives %d, not %d", url, response.StatusCode, want)
		}
		return nil
	})
}

func TestARelayWhoseFeedStandsIsNotReadyThoughItsNodesAre(t *testing.T) {
	t.Parallel()
	private := harness.FreeAddress(t)
	n := harness.StartRelay(t, "http://"+harness.FreeAddress(t), 1, "--metrics-listen", private)[0]
	for _, base := range []string{n.URL, "http://" + private} {
		awaitAnswer(t, base+"/readyz", http.StatusServiceUnavailable)
		awaitAnswer(t, base+"/readyz?exclude=feed", http.StatusOK)
		awaitAnswer(t, base+"/readyz?exclude=disk", http.StatusBadRequest)
		awaitAnswer(t, base+"/livez", http.StatusOK)
	}
	awaitAnswer(t, "http://"+private+"/metrics", http.StatusOK)
	awaitAnswer(t, "http://"+private+"/admin/cluster", http.StatusNotFound)
	awaitAnswer(t, n.URL+"/metrics", http.StatusNotFound)
}

func TestANodeLingersOnlyIfItsReadinessIsChecked(t *testing.T) {
	harness.NeedsReal(t, "a signal")
	t.Parallel()
	n, _, _ := harness.RelaySample(t)
	n.Stop(t)
	n.Start(t, "--linger", "1h")
	n.Stop(t)

	n.Start(t, "--linger", "1h")
	awaitAnswer(t, n.URL+"/readyz", http.StatusOK)
	require.NoError(t, syscall.Kill(n.Pid(), syscall.SIGTERM))
	awaitAnswer(t, n.URL+"/readyz?exclude=feed", http.StatusServiceUnavailable)
	awaitAnswer(t, n.URL+"/livez", http.StatusOK)
	harness.Subscribe(t, n.URL, 0).Await(t, "a replay", func(h harness.History) bool { return len(h) > 0 })
}
