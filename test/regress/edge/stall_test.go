//go:build regress

package edge

import (
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

func TestAnEdgeThatHasStalledWaitsForTheLeaderBeforeItClosesAnyone(t *testing.T) {
	harness.NeedsSimulation(t)
	w := &world{t: t, directory: harness.NewDirectory(t)}
	nodes := harness.StartRelay(t, w.directory.URL, 3)
	w.relay = nodes[2]
	a := w.author()
	_, input := w.dial("/subscribe")
	resume := w.relay.Pause()
	time.Sleep(1100 * time.Millisecond)
	// The leader's answers wait behind all that has piled up.
	harness.SetLinks(t, kernel.Link{Delay: 150 * time.Millisecond}, harness.Addresses(w.relay), harness.Addresses(nodes[:2]...))
	resume()
	time.Sleep(300 * time.Millisecond)
	harness.Mend(t)
	a.send(a.commit(10))
	header, err := ws.ReadHeader(input)
	require.NoError(t, err)
	require.Equal(t, ws.OpText, header.OpCode)
}
