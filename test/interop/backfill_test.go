//go:build interop

package interop

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

const notes = "test.driftwood.note"

func TestTheReferenceHostsOlderRecordsAreBackfilled(t *testing.T) {
	t.Parallel()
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

// withoutHandles serves a directory's documents so that tap has no name to look up in the DNS.
func withoutHandles(t *testing.T, directoryURL string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var document object
		if response, err := http.Get(directoryURL + r.URL.Path); err == nil {
			defer response.Body.Close()
			_ = json.NewDecoder(response.Body).Decode(&document) // tap refuses an empty one
		}
		delete(document, "alsoKnownAs")
		_ = json.NewEncoder(w).Encode(document)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestTapFindsOlderRecordsByItsSignalCollection(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1)
	relay := n.nodes[0]
	writers := []*session{n.createAccount(t, n.hosts[0], "writer"), n.createAccount(t, n.hosts[1], "cowriter")}
	n.createAccount(t, n.hosts[0], "idle")
	for _, s := range writers {
		s.commit(write("create", "a", 20), write("create", "b", 20), write("create", "c", 20))
		s.settle()
	}
	relay.Stop(t)
	relay.Start(t, "--keep-records="+notes)
	relay.AwaitOutput(t, "the import of records is complete")

	var mu sync.Mutex
	copied := map[string]string{}
	app := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var event struct {
			Record struct{ DID, Collection, Rkey, CID string }
		}
		_ = json.NewDecoder(r.Body).Decode(&event) // any other event has no CID
		mu.Lock()
		defer mu.Unlock()
		copied[path.Join(event.Record.DID, event.Record.Collection, event.Record.Rkey)] = event.Record.CID
		maps.DeleteFunc(copied, func(_, cid string) bool { return cid == "" })
	}))
	t.Cleanup(app.Close)
	harness.StartProcess(t, "tap", exec.Command("testdata/bin/tap", "run", "--bind", harness.FreeAddress(t), "--db-url", "sqlite://"+t.TempDir()+"/tap.db",
		"--plc-url", withoutHandles(t, n.directoryURL), "--relay-url", relay.URL, "--signal-collection", notes, "--webhook-url", app.URL))
	awaitCopy := func(count int) {
		want := map[string]string{}
		for _, s := range writers {
			for name, cid := range s.host.records(t, s.DID) {
				want[s.DID+"/"+name] = cid
			}
		}
		require.Len(t, want, count)
		harness.Await(t, func() error {
			mu.Lock()
			defer mu.Unlock()
			if !maps.Equal(want, copied) {
				return fmt.Errorf("tap has given %v, and the hosts have %v", copied, want)
			}
			return nil
		})
	}
	awaitCopy(6)
	writers[0].commit(write("delete", "a", 0), write("update", "b", 4))
	awaitCopy(5)
}
