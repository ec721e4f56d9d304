//go:build regress

package hosts

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestEveryNewHostGetsATurnBesideBusyOnes(t *testing.T) {
	harness.NeedsSimulation(t)
	const sockets, hosts, pause = 40, 70, 15 * time.Second
	shares, few := files.Shares, files.Shares()
	few.Hosts = sockets
	files.Shares = func() files.Budget { return few } // simulated nodes share it
	t.Cleanup(func() { files.Shares = shares })

	directory := harness.NewDirectory(t)
	relay := harness.StartRelay(t, directory.URL, 1)[0]
	feed := harness.Follow(t, relay.URL, 0)
	servers := map[*atptest.Account]*harness.Host{}
	var list []byte
	for i := range hosts {
		a, h := atptest.NewAccount(fmt.Sprint("writer", i)), harness.NewHost(t)
		directory.Publish(a.DID, a.Document(h.URL))
		servers[a], list = h, fmt.Appendln(list, h.URL)
	}
	relay.Do(t, "hosts", "import", writeList(t, list))
	for seq := range int64(200 * time.Second / pause) {
		for a, h := range servers {
			h.Send(t, a.Post().Frame(seq+1), a.Export(0))
		}
		time.Sleep(pause)
	}
	history, unread := feed.History(), 0
	for a := range servers {
		if len(history.Of(a.DID, harness.Commit)) == 0 {
			unread++
		}
	}
	require.Zero(t, unread)
	require.NoError(t, history.Check())
}
