//go:build regress

package hosts

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestHealthWarnsSteadilyWhileAQuarterOfTheAccountsAreCutOff(t *testing.T) {
	harness.NeedsSimulation(t)
	directory := harness.NewDirectory(t)
	relay := harness.StartRelay(t, directory.URL, 1)[0]
	hostOf := func(accounts int64) string {
		h := harness.NewHost(t)
		for i := range accounts {
			a := atptest.NewAccount(fmt.Sprint(h.Name, i))
			directory.Publish(a.DID, a.Document(h.URL))
			h.Send(t, a.Post().Frame(i+1), a.Export(0))
		}
		relay.Do(t, "hosts", "add", h.Name)
		relay.AwaitCursor(t, h.URL, accounts)
		return h.Name
	}
	small, large, _ := hostOf(1), hostOf(6), hostOf(3)
	holds := func(text string, cutOff int) {
		t.Helper()
		harness.Await(t, func() error {
			if want := fmt.Sprintf("driftwood_cluster_accounts_cut_off %d\n", cutOff); !strings.Contains(relay.Metrics(t), want) {
				return fmt.Errorf("the metrics lack %q", want)
			}
			return relay.HealthIs(t.Context(), http.StatusOK, text)
		})
		for range 40 {
			time.Sleep(time.Second)
			require.NoError(t, relay.HealthIs(t.Context(), http.StatusOK, text))
		}
	}
	harness.Cut(t, small, relay.Listen)
	holds(`"ok"`, 1)
	harness.Cut(t, large, relay.Listen)
	holds("the hosts of 70% of the accounts are offline", 7)
	require.Contains(t, relay.Do(t, "cluster", "status"), "the hosts of 70% of the accounts")
	relay.Do(t, "hosts", "ban", large)
	holds(`"ok"`, 1)
}

func TestHealthWarnsOfSequencersThatDifferOnOldHosts(t *testing.T) {
	nodes := harness.StartRelay(t, harness.NewDirectory(t).URL, 3)
	nodes[0].Do(t, "hosts", "add", harness.NewHost(t).Name)
	await := func(text string) {
		harness.Await(t, func() error { return nodes[0].HealthIs(t.Context(), http.StatusOK, text) })
	}
	nodes[2].Stop(t)
	nodes[2].Start(t, "--directory-outage=flow", "--directory-lag=1h")
	await("the sequencers differ")
	require.Contains(t, nodes[0].Do(t, "cluster", "status"), nodes[2].ClusterAddr+" leads, since it has --directory-lag=1h0m0s --directory-outage=flow")
	nodes[2].Stop(t)
	nodes[2].Start(t)
	await(`"ok"`)
}
