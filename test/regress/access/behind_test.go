//go:build regress

package access

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

func TestHealthTellsOfConsumersThatAnEdgeHasLeftBehind(t *testing.T) {
	harness.NeedsSimulation(t)
	directory := harness.NewDirectory(t)
	core, edge := harness.NewNode(t, directory.URL), harness.NewNode(t, directory.URL)
	w := &world{t: t, host: harness.NewHost(t), account: atptest.NewAccount("author"), nodes: []*harness.Node{core, edge}}
	directory.Publish(w.account.DID, w.account.Document(w.host.URL))
	harness.Link(core, edge)
	core.Start(t, "--roles", "ingest,sequencer,store", "--plc-unlimited=false")
	edge.Start(t, "--roles", "edge")
	w.do("cluster", "init")
	harness.AwaitHealth(t, core, edge)
	w.do("hosts", "add", w.host.Name)
	harness.SetOneWay(t, kernel.Link{BytesPerSecond: 20_000}, harness.Addresses(core), harness.Addresses(edge))
	first := w.subscribe(edge, "")
	for ended := false; !ended; time.Sleep(100 * time.Millisecond) {
		require.Less(t, w.host.Sent().Last().Seq, int64(3000), "the edge must fall behind")
		w.write(3)
		first.mu.Lock()
		ended = first.ended
		first.mu.Unlock()
	}
	harness.AwaitHealth(t, edge)
	again := w.subscribe(edge, fmt.Sprint("cursor=", first.events.Last().Seq))
	harness.Await(t, func() error { return edge.HealthIs(t.Context(), http.StatusOK, "yet to catch up") })
	harness.Mend(t)
	again.awaitHead(w.account)
	harness.Await(t, func() error {
		if edge.HealthIs(t.Context(), http.StatusOK, "yet to catch up") == nil {
			return errors.New("the warning stays")
		}
		return nil
	})
}
