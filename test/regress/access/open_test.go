//go:build regress

package access

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// resumes returns nil if a feed admits a cursor, and its refusal for want of history otherwise.
func (w *world) resumes(target string, cursor int64) error {
	got := w.get(w.nodes[0], fmt.Sprint(target, "&cursor=", cursor), "")
	if got.status == http.StatusUpgradeRequired {
		return nil
	}
	require.Equal(w.t, http.StatusTooManyRequests, got.status, got.body)
	return fmt.Errorf("it is refused: %s", got.body)
}

func TestAQuietStreamWithKindsResumesWithoutHistory(t *testing.T) {
	w := simulated(t, 1)
	query := "kinds=commit&collections=com.example.rare&key=" + w.key("live", "--history", "0")
	quiet := harness.NewMirror(t, query, w.nodes[0])
	time.Sleep(time.Second)
	rare := w.account.Commit(atptest.Write{Path: "com.example.rare/1", Record: atptest.Record("rare")})
	w.host.Send(t, rare.Frame(1), w.account.Export(0))
	resume := func() error {
		w.chatter(20 * time.Second)
		require.Len(t, quiet.Messages(), 1)
		return w.resumes("/xrpc/network.bsky.jetstream.subscribeEvents?"+query, quiet.Messages()[0].Seq)
	}
	require.NoError(t, resume())
	testkit.OpenBug(t, "kinds without history", resume())
}

func TestAQuietFilterResumesAfterACrashWithoutHistory(t *testing.T) {
	w := simulated(t, 1)
	n, query := w.nodes[0], "wantedCollections=com.example.rare&key="+w.key("live", "--history", "0")
	quiet := w.save(n, query)
	w.chatter(25 * time.Second)
	require.NoError(t, w.resumes("/subscribe?"+query, quiet.micros.Load()+1))
	n.Kill()
	time.Sleep(30 * time.Second)
	n.Start(t)
	harness.AwaitHealth(t, n)
	w.write(1)
	testkit.OpenBug(t, "crash without history", w.resumes("/subscribe?"+query, quiet.micros.Load()+1))
}

func TestTwoSlowReadersCostNoPromptConsumerItsConnection(t *testing.T) {
	require.Zero(t, closedBesideSlowReaders(t, 2, 50, false), "prompt consumers were closed with 1001")
}

func TestTwoSlowReadersThatReturnCostNoPromptConsumerItsConnection(t *testing.T) {
	var moved error
	if closed := closedBesideSlowReaders(t, 2, 50, true); closed > 0 {
		moved = fmt.Errorf("prompt consumers were closed %d times", closed)
	}
	testkit.OpenBug(t, "two slow readers", moved)
}
