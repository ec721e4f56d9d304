//go:build regress

package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestAHostsTakedownThatIsImportedCanBeReversed(t *testing.T) {
	w := newWorld(t)
	a, spam, old := w.known("first"), w.account("spam"), w.relay
	old.Do(t, "hosts", "takedown", w.host.Name, "--yes")
	w.host.awaitHangUp(t)
	spam.post(5)

	w.relay = harness.StartRelay(t, w.directory.URL, 1)[0]
	w.relay.Env = append(w.relay.Env, "DRIFTWOOD_OLD_ADMIN_PASSWORD="+old.Password)
	w.relay.Do(t, "hosts", "import", old.URL, "--yes")
	require.Equal(t, a.DID+"\n", w.relay.Do(t, "accounts", "takedowns"))
	require.Contains(t, w.relay.Do(t, "hosts", "restore", w.host.Name), "1 of its accounts")
	a.post(1)
	history := harness.Subscribe(t, w.relay.URL, 0).AwaitHead(t, a.DID, a.Head.Commit.String())
	require.Empty(t, history.Of(spam.DID, harness.Commit))
}
