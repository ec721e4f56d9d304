//go:build regress

package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestLiftingATakedownRevivesNoAccountThatWasDeletedMeanwhile(t *testing.T) {
	for name, moved := range map[string]time.Duration{"moved an hour ago": time.Hour, "moved long ago": 300 * 24 * time.Hour, "never moved": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, a := &world{directory: newDirectory(t), t: t, home: harness.NewHost(t), other: harness.NewHost(t)}, atptest.NewAccount("deleted")
			if moved != 0 {
				w.publishAgo(a, w.other, 400*24*time.Hour)
			}
			w.publishAgo(a, w.home, moved)
			w.nodes = harness.StartRelay(t, w.url, 1, "--keep-records", "all")
			n := w.nodes[0]
			n.Do(t, "hosts", "add", w.home.Name)
			w.awaitHead(a, w.post(a, w.home))
			time.Sleep(5 * time.Second)
			n.Do(t, "accounts", "takedown", a.DID)
			w.home.Send(t, a.AccountFrame(2, false, "deleted"), nil)
			time.Sleep(40 * time.Second)

			n.Do(t, "accounts", "restore", a.DID)
			lifted := time.Now()
			var records struct{ Records []any }
			lookup := harness.Call(t, n.URL, "", "com.atproto.repo.listRecords?collection=app.bsky.feed.post&repo="+a.DID, nil, &records)
			history := harness.Follow(t, n.URL, 0).AwaitStatus(t, a.DID, "deleted")
			t.Logf("the deletion was told after %v; listRecords gave %v, %v", time.Since(lifted), records, lookup)
			for _, e := range history.Of(a.DID, harness.Account) {
				require.False(t, e.Active, "seq %d calls the deleted account active", e.Seq)
			}
			require.Empty(t, records.Records)
		})
	}
}
