//go:build interop

package interop

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestTheReferenceHostsOlderRecordsAreBackfilled(t *testing.T) {
	t.Parallel()
	const notes = "test.driftwood.note"
	n := startNetwork(t, 1)
	relay, h := n.nodes[0], n.hosts[0]
	writer := n.createAccount(t, h, "writer")
	n.createAccount(t, h, "idle")
	var creates []object
	for i := range 150 {
		creates = append(creates, write("create", fmt.Sprint("old", i), 20))
	}
	writer.commit(creates...)
	writer.commit(write("create", "large", 900_000))
	writer.settle()
	relay.Stop(t)
	relay.Start(t, "--keep-records="+notes)
	relay.AwaitOutput(t, "the import of records is complete")

	var listed struct{ Repos []struct{ DID string } }
	require.NoError(t, harness.Call(t, relay.URL, "", "com.atproto.sync.listReposByCollection?collection="+notes, nil, &listed))
	require.Equal(t, []struct{ DID string }{{writer.DID}}, listed.Repos)

	app := harness.StartProgram(t, nil, "backfill", notes, "--follow", "--url", relay.URL)
	app.AwaitOutput(t, "printed 151 lines")
	writer.commit(write("delete", "old0", 0), write("update", "old1", 4), write("create", "new", 4))
	want := h.records(t, writer.DID)
	harness.Await(t, func() error {
		copied := map[string]string{}
		for text := range strings.Lines(app.Output()) {
			var line struct{ Collection, Rkey, CID string }
			_ = json.Unmarshal([]byte(text), &line) // a warning has no CID
			copied[line.Collection+"/"+line.Rkey] = line.CID
		}
		if maps.DeleteFunc(copied, func(_, cid string) bool { return cid == "" }); !maps.Equal(want, copied) {
			return fmt.Errorf("the application has %d records, and its host %d or others", len(copied), len(want))
		}
		return nil
	})
}
