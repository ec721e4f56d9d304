//go:build interop

package interop

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// awaitTrueCopy waits until an application that runs copy.js has just the records of an account that the hosts have.
func (n *network) awaitTrueCopy(t *testing.T, app *harness.Process, did string) {
	t.Helper()
	want := map[string]string{}
	for _, h := range n.hosts {
		maps.Copy(want, h.records(t, did))
	}
	harness.Await(t, func() error {
		var copied map[string]map[string]string
		copies := printed(app)
		if len(copies) == 0 {
			return errors.New("the application has nothing")
		}
		require.NoError(t, json.Unmarshal([]byte(copies[len(copies)-1]), &copied))
		if !maps.Equal(want, copied[did]) {
			return fmt.Errorf("the application has %v of %s, and its host %v", copied[did], did, want)
		}
		return nil
	})
}

// records gives each path's CID, if the account is active at the host.
func (h *host) records(t *testing.T, did string) map[string]string {
	var status struct{ Active bool }
	if err := harness.Call(t, h.url, "", "com.atproto.sync.getRepoStatus?did="+did, nil, &status); err != nil || !status.Active {
		return nil
	}
	records := map[string]string{}
	for _, collection := range []string{"test.driftwood.note", "test.driftwood.file"} {
		for cursor, more := "", true; more; {
			var page struct {
				Cursor  string
				Records []struct{ URI, CID string }
			}
			method := fmt.Sprintf("com.atproto.repo.listRecords?limit=100&repo=%s&collection=%s&cursor=%s", did, collection, cursor)
			require.NoError(t, harness.Call(t, h.url, "", strings.TrimSuffix(method, "&cursor="), nil, &page))
			for _, r := range page.Records {
				records[strings.TrimPrefix(r.URI, "at://"+did+"/")] = r.CID
			}
			cursor, more = page.Cursor, page.Cursor != ""
		}
	}
	return records
}
